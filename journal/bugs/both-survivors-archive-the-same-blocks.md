# After a holder fails, both survivors send the fragments of the same new blocks

- **Status:** open
- **Rank:** 3
- **Found by:** a developer (a model), in [loads beside failures](../next-limits.md#5-of-the-peers-fail)
- **Test:** `TestSurvivorsSendEachFragmentOnce` in internal/archive

Each survivor surveys the fragment holders once, and then sends all that they lacked at the full `repair_rate`. The peers sent 490 to 660 MiB where about 260 were needed. No data is at risk.

Dividing the buckets between the survivors would halve that. But each must take over the other's half if that one fails too, which is the case that the round exists for. That half would wait for
another survey, and [the time to a loss](../durability.md) falls with the square of the exposure. Sending in opposite orders gains nothing by itself, because a sender learns of the other's
fragments only from the answer to a batch that it has already sent. Neither was built.
