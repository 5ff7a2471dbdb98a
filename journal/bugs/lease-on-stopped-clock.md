# A virtual machine whose clock stops while it is paused can read an outdated version under an expired lease

- **Status:** no fix exists
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestPeerWhoseClockHasStoppedReadsTheCurrentVersion` in internal/ring (expected failure)

Found by reading. After such a pause a peer can use its leased pointers for up to 300 ms, although the ring has changed them. A leased read sends no message, so only the machine's own
state could reveal the pause, and the hypervisor has stopped all of that.

| Way to notice it | Why it fails |
|---|---|
| A step of the wall clock | The guest agent or NTP sets it some time after the resume, usually later than the lease lasts. And the same clock times how long the kernel may cache a name, where a forward step would end the wait early |
| The hardware clock | It counts whole seconds, needs root, and can stop with the guest |
| The host's clock through `/dev/ptp0`, or the kernel's "guest stopped" flag | Only on KVM, and the first needs a module; the second is not visible to programs |
| No leases under any hypervisor | It would make loads about six times as slow on every virtual workstation and cloud render node, paused or not |

`disable_read_leases` removes the risk on a machine that can be paused in this way.

The 800 ms leases of a standby rest on the same assumption, and that setting does not cover them. While the ring has no leader, a member whose clock stops can answer after its lease has ended, and a witness that is restored
with its memory has forgotten the members that it excluded. No test shows these two.
