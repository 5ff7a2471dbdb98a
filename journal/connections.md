# Who dials, and the bound on it

## Problem

1,000 peers on one machine could not run the shot load once the archive had work. Sockets rose from 187,000 to 883,000, handshakes took
every core, the ring lost its leader, and the benchmark failed while it was still creating its files.

A new counter, `pumalo_rpc_dials_total`, names the method that needed each connection. Within 80 s a peer dialed 880 times for
`archive.Survey`, and next 178 times for `overlay.Probe`, which were redials after the overload. A bucket's fragments have 60 holders, so
4,096 buckets need 245,000 connections for the ordinary rounds alone. Urgent rounds involve all three members and every substitute. They also feed
on the overload: a copy that is 30 ms late makes a substitute, and a probe that is 500 ms late makes each partner encode. A connection
cost about 3.7 ms of CPU and 100 KB, both ends together.

## Options

Only the chosen one was built. The others' figures are calculated for 1,000 peers.

| Option | New connections | Verdict |
|---|---|---|
| Pace the dials, and keep the connections | 245,000, and twice that with urgent rounds | 25-50 GB, and an urgent round cannot wait for its dials |
| Pace them, and close each after use | Few | 2,700 handshakes a second for ever, or 10 cores |
| Sixteen relays in each group | 35,000 | Needs its own choice of relays, and its own failover |
| Place a peer's buckets in one group | 60,000 | Moves all stored data, and conflicts with always-on placement |
| Relay every call through the overlay | None | A backlog crosses 2.3 links instead of one, which the real studio would pay for a problem that it does not have |
| Relay, and dial a holder that answered a large call, one in 2 s and 256 at most | None under a light load | Chosen |

The price: a silent hop delays a relayed survey until its probe fails. An urgent round then waits its 500 ms for those holders, as it does
for a silent holder. The peer whose failure started the round is on one of its routes in about 5% of the cases at 600 peers (calculated).
While hops run the previous release, an encoder dials as that release does.

## Each change

`bench shot-load --rate 10 --save-rate 60` on 8 mounts, a minute after `cluster up --peers 1000`, on a 32-core virtual machine whose host took
1 to 10 of the cores. That noise is as large as the smaller gains, and each row is one run. The second row's disk filled near its end, so the later
ones publish every 10 s. The last three also omit the large shot, and last two minutes.

| Change, cumulative | Most sockets | Cores of the other 992 peers: between rounds; in the first round | Loads, p50/p99 ms |
|---|---|---|---|
| None | 883,000 | All | The set-up fails |
| Relay an encoder's calls | 262,000 | | 212/2,770 |
| Relay a restoration's too | 249,000 | 10.4; 17.5 | 264/3,019. Another run had 289 timeouts, while the host took 7 cores |
| Answer probes on the connection's reader | 246,000 | 10.1; 17.7 | 481/6,156 |
| `GOMAXPROCS=1` for more than 256 local peers | 246,000 | 7.5; 13.3 | 294/7,757 |
| Spread the first round over 88 s instead of 45 | 247,000 | 8.2; 12.3 | 160/966 |

Restoration dialed 8,800 times although nothing was lost: an encoder sees the fragments that a substitute sent before the block itself arrives.

Wrong guess: that bounding the connections would be enough. The machine then ran out of wake-ups instead. A peer with new blocks probes its
eight partners twice a second, which is 15,000 calls a second and about 6 cores, and all peers had their first round in the same 45 s.

## Left

- Each substitution still costs 120 relayed calls, and the set-up made 59 a second. Asking the three members first would avoid most of them.
- A marker of the garbage collector dials every peer, 16 at a time. That is bounded by the completion of its handshakes.

## With the swarm

The five minutes on 1,000 peers gave loads of 260/993 ms and saves of 16/93 before the swarm, and 450/2,596 and 18/104 with it. No call failed.
These are single runs on different hosts. In the second, the cores waited for the host for a fifth of their CPU time, so a regression is neither shown nor excluded.
