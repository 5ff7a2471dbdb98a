# How often data is lost, and how that was checked

## Problem

With three copies, the studio (600 peers, 40 TB, 1 Gbit/s, 5% leaving for good each hour) lost a bucket every 3 hours to
2 days by a formula. The goal is 1,000 years. No run can observe that, so the figure needs a model, and the model needs
checks. The model, the trials and the simulation's scenarios were written apart from the archive, without changing it.

## Estimators

| Option | Outcome |
|---|---|
| Direct simulation of every bucket | Kept for what it can see: a bucket without a whole copy every 34 hours, the repair traffic, and the repair times. 100 days take seconds |
| A Markov chain | Not built. Exponential repair times have a long tail, which a loss that needs 29 departures in one repair amplifies by many orders of magnitude |
| A binomial bound over the longest repair | Not built. It is too loose for narrow codes, so it cannot compare layouts |
| Fixed-effort splitting of one bucket, with the recorded repair times | Chosen for archived data |
| Drawing only the exposure, with the exact probability of two more departures | Chosen for new blocks. 429 losses estimated and 388 simulated directly, at a raised rate |

The first splitting was too optimistic by up to a factor of 2: 17, 60 and 91 lost buckets where a direct simulation of an
unstable cluster had 34, 126 and 146. A departure interrupts a long repair more often than a short one, so the recorded
times were too short. They are now weighted by the inverse of that probability. With that, and a test cluster twice as
large with one bucket in each holder set (the two were not tried apart), the estimates are 4,211, 130, 479 and 504 for
4,340, 158, 563 and 633. With an hour before repair the estimate is 2.6 times too pessimistic, because the one-bucket
model does not overlap two waits.

## The window decides, not the code

The wrong guess was that the code's width would be the question. Almost any code suffices for archived data, while a new
block that has only three copies for five minutes is lost every 19 days, whatever the code. Mean years to a loss:

| Copies while a block waits | 1 s | 2 s | 10 s | 30 s | 60 s | 300 s |
|---|---|---|---|---|---|---|
| 3 | 8,600 | 1,600 | 49 | 5.2 | 1.3 | 0.05 |
| 4 | 6e8 | 5e7 | 270,000 | 9,500 | 1,200 | 9.2 |
| 5 | 4e13 | 2e12 | 2e9 | 2e7 | 1e6 | 1,800 |

Keeping three copies and archiving at once when a holder misses a probe gives 130 years with a probe every 5 s, 1,500 with
one every second, and 5,000 with two a second. That costs a save nothing, and was built ([policy](archive-policy.md)).
Extra copies have far more margin, and would cost each save a third or two thirds more bytes. They were not built.

## Layouts

`go test ./test/durability -v -run CompareLayouts -layouts -days 100 -trajectories 20000`. Repair starts a minute after the
given number of fragments is missing, and in the last row an hour after. The link share includes the whole copies.

| Layout | Repair at | Stored | Share of a link | Years to a lost archived bucket |
|---|---|---|---|---|
| Three copies alone | | 3x | 3.3% | 0.0012 (several at once, every 34 hours) |
| 4 of 8, within a block | 1 | 5x | 4.7% | 2e5 |
| 8 of 12 | 2 | 4.5x | 4.3% | 1e3 |
| 8 of 16 | 4 | 5x | 4.6% | 3e6 |
| 16 of 32 | 2; 8; 12 | 5x | 4.5-4.7% | 5e16; 1e11; 2e5 |
| 16 of 32, regenerated from fragments | 4 | 5x | 10.4% | 3e14 |
| 22 of 40 | 4 | 4.8x | 4.6% | 3e16 |
| 4 parities across 16 blocks | 1 | 3.25x | 6.5% | 2e5 |
| 8 parities across 16 blocks | 3 | 3.5x | 5.3% | 2e9 |
| 32 of 60, as built | 7 | 4.88x | 4.5% | 3.5e6 |

An earlier version, with 128 groups, a 5-minute restoration and unweighted repair times, gave up to 10 times more years for
the narrow codes, and 1e21 for the widest. Figures above 1e12 say only "never". Parity across blocks would meet the goal
with less space; the width is needed for 30% of the peers failing at once. Lazy repair weakens that: with 10 of 60 fragments
missing, such a failure takes a group of the studio below 32 with a probability of 13%, and with none missing 0.13%.

## Calibration on real processes

75 peers with 512 buckets and 512 MiB, `repair_rate = "1MiB"`, on a machine with a load average of 100 to 400. No
parameter was fitted. Each cell is observed / predicted.

| Run | Departures | Left one copy | Left none | Bytes of copies | Bytes of fragments | Fragments missing |
|---|---|---|---|---|---|---|
| Release afa10f0, lifetime 150 s | 150 | 65 / 65.0 | 2 / 0.8 | 1.08 times | | |
| With the archive, lifetime 250 s | 300 | 98 / 91.9 | 10 / 0.38 | 1.17 times | 0.55 times | 54% / 25% |
| The same again | 240 | 76 / 73.3 | 0 / 0.38 | 1.36 times | 0.89 times | 24% / 26% |
| With 33 of 60 and half the pace, lifetime 320 s | 240 | 65 / 58.3 | 0 / 0.21 | 1.34 times | 0.89 times | 20% / 21% |

The second run failed, and lost data. Other jobs had filled the machine's disk for 8 of its 16 minutes: the logs show that
peers evicted their fragments and could recruit no member. The model assumes free space, and the run shows what happens without it.

The third run failed its check of the copied bytes, which allowed 25%. The model does not rebalance, and real peers do. The
check now requires 0.9 to 1.5 times the prediction, and the studio's link share counts 1.5 times. The fourth run passed that check. Two attempts before it were
abandoned: one had a full disk again, and one exceeded the wait for the first archiving, of three minutes. Commit c5dd1a9 raised it for all
trials, and 3ccb48a restored it.

A loss of archived data was too rare even here, so only the direct simulation checks the splitting.

The exposure of a new block was measured by stopping its holders at random times within 2 s. 10 of 40 blocks became
unreadable, and 11 of 40 on later code, so its mean square is 1.05 s² (standard error 0.2); the model's probe, timeout and sending give 1.04. The test first
allowed 3.0 s², at which the studio would miss its goal; it now allows the model's figure and two standard deviations. The studio's
figure adds 0.5 s, for listing buckets of 125,000 blocks over 1 Gbit/s. That allowance is calculated, not measured. With
0.95 s instead, the total falls to 1,000 years.

## Trials

| Trial, with 100 peers on one machine | Release afa10f0 | With the archive |
|---|---|---|
| 30% killed: failed reads of 2,450 | 194, 908, 261 | 0 in 12 trials |
| 50% killed: of directories and small files; of larger files | 991; 451, and up to 15.2 s | 0; 61-114, and up to 9.8 s, in 12 trials |
| 60% killed, the newest saves | 222 of 245 | 0 |
| Three holders wiped, no ring majority | 30 of 2,200 | 0 |

The release ran without the settings that it lacks, so no peer was always on. In one trial each with silent victims, the slowest
read took 5.4 s at 30%, 6.2 s at 60%, and 13.3 s at 50%, which fails that test's limit of 10 s.

The only hour-long absence is no clean measurement. The machine's disk was full for 8 minutes of it, and the survivors' stores
shrank by 222 MB, about the size of their fragments, which peers evict when space is short. The test passed, because it took the net
growth. It now adds up the growth of each store separately. Repeated with free space, the stores grew by 0 bytes in the
hour.

On 100 one-core machines, the first runs with 30% and 50% were wasted, because their output was cut off; a second reader 50 s after
that 30% partition read everything. The repeated runs are in docs/performance.md. With half of the peers killed, the slowest
read took 17 s, against a goal of 10. There, a read of 48 MiB takes 9 s when it succeeds, and a block without holders is retried
for 8 s. A shorter retry was not tried: after the 60% partition a read succeeded only after 8.5 s.

## What the checks found

- **A standing alarm.** After a complete restoration, `status` reported recreated buckets for ever. The studio would have
  raised it every 34 hours. A check now clears it.
- **Joining members.** By calculation, blocks on a member that is still copying its bucket, 8% of the time, would have been
  nine times the main risk if only complete members reacted.
- **Substitutes.** In the simulation, a writer's stale list of holders put a block on peers that did not watch each other, and
  it was lost (1 of about 11 runs of the scenario). After substitutes archived at their next probe, one left before that
  (1 of about 130). They now start at the write, and the model has a term for the rest. The scenario lets a substitute live for
  350 ms, because nothing protects a block from its departure at once.
- **Two planted bugs escaped at first**, in 16 seeds. The convergence check now compares each fragment with the encoding of a
  whole copy, and each bug runs with the scenario that can expose it.
- **A fault of the simulator.** Seed 39 of 100 reported a fragment holder that never answered. The checker had called it from a
  peer's process, so the link's goroutine stopped when that peer was killed. The checker now calls from the simulator's own process.
- **Idle memory.** With 1,000 peers, the p99 of an idle peer rose from 43 to 61 MiB, measured two minutes after archiving. The cause
  is in node-memory.md.
