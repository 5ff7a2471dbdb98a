# A ring member that was removed while it fetched the state added itself again

- **Status:** fixed
- **Rank:** 3
- **Found by:** a developer (a model), in seed 179 of the simulation
- **Test:** `TestMemberThatIsRemovedWhileItFetchesTheStateStaysOut` in internal/ring

`ring remove` succeeded, and the operator stopped and revoked the machine. The ring was left with a voter that would never return, and tolerated one failure less.

A member without a state asked for admission before every attempt to download it, also after its state was found damaged.

A process now asks only if it has never been a member of that ring. Afterwards it downloads from the leader while the membership lists it, and otherwise logs that it was removed.

A process that starts empty and first reaches the ring after its removal is still admitted: it sends exactly what a member sends that is added again as the manual says.
For that case alone, the simulator repeats the removal after it has stopped the machine.

Cost: adding a removed member again always takes a restart.
