# Shrinking the ring to one voter could hang `ring backup`

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestConfirmationsContinueAfterTheLastFollowerIsRemoved` in internal/ring

The Raft library ends a confirmation of leadership only on a heartbeat response, and refuses a removed member's. Every later confirmation queued behind that one.

The leader now repeats the active confirmation after each membership change. Confirmations are numbered, so that a late answer to one cannot end the next. No cost.
