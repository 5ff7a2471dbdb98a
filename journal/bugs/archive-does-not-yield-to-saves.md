# The archive does not yield to saves

- **Status:** open
- **Rank:** 3
- **Found by:** a developer (a model), in [saves above their capacity](../ring-overload.md#whole-saves-above-their-capacity)
- **Test:** none, because the fake clock has no processor time

Ordinary rounds send 6.25 MiB/s, which takes a fifth of a core, and slow down only for reads. Twelve peers on two cores ran `pumalo bench overwrites --save-rate 3750 --duration 60s --operation-timeout 30s`.
Each row is one run, on a machine with a load average of 50 to 150. None had a wrong answer. The first and third rows precede the [changes to late probes](../archive-policy.md#late-probes-on-full-links), and the others have some of them.

| `archive_delay` | Saves a second, first 15 s | From 30 to 60 s | Fragments sent |
|---|---|---|---|
| 1 hour | 2,580 | 2,660 | 1 MiB |
| 1 hour | 2,030 | 2,490 | 1 MiB |
| 30 s | 2,870 | 2,330 | About 48 MiB/s in all |
| 30 s | 2,520 | 1,770 | About the same |

So the rate falls by 19 to 30% once the archive sends, and not without it. Urgent rounds have no part in that.
The earlier fall to 170-970 a second is not explained. The last run fell to 130-600 after 65 s, but its saves had reached their timeout by then, and other tests had started on the machine.

A lower rate during saves was not built. The throttle's floor of 3.1 MiB/s is below the 3.9 that the studio's peak of saves needs, so the backlog would grow throughout the peak. An urgent round must send that backlog,
and the [durability model](../durability.md) allows it 0.5 s. A fix needs a signal that the processors are saturated, and a bound on the backlog.
