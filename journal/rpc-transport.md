# The cost of a small call

Every lookup, commit and probe is a small call, so its cost is part of every target. All figures are from a 32-core
virtual machine (AMD EPYC) that other jobs overloaded, at a load average of 20 to 130. Times are therefore inflated and
noisy; the count of context switches is the steadier measure.

## Where the time goes

`go test ./internal/rpc -run '^$' -bench 'Call$' -cpuprofile ...` has both ends in one process:

| Case | CPU per call | Profile |
|---|---|---|
| 64 bytes, 1 caller | 52 µs | 55% in system calls, 40% in `write` alone, which on loopback also runs the receiver's TCP input and wakes it. Scheduler 16% |
| 64 bytes, 256 callers | 26 µs | System calls 12%, because senders share writes. The rest is scheduling, locks and allocation, with no item over 13% |
| 256 KiB, 8 callers | 920 µs | AES-GCM 25%, system calls 24%, copying 12% |

Senders share writes in two ways: a backlog leaves in one batch, and from 8 concurrent calls a sender yields once before
it writes. Neither was measured by itself.

## A wrong benchmark

The first profile suggested that nothing was left: the kernel dominated. But a process with both ends is never idle,
while a real node is idle between most messages. `BenchmarkCallBetweenProcesses` calls eight processes in turn, and
compares with a plain TCP echo through package `net`, the limit for Go code that uses the network poller. The minimum is
two context switches per call. Plain TCP took 4.3 to 4.7.

The cause is that `syscall.Syscall` wakes the runtime's monitor thread whenever it sleeps, and it sleeps whenever the
process is idle. A read or write on a non-blocking socket never needs it, so transfers of up to 64 KiB now use
`syscall.RawSyscall`. Three alternating runs of 3 s each:

| Case | Context switches before | After | CPU µs before | After |
|---|---|---|---|---|
| Plain TCP echo (unchanged code) | 4.6, 4.7, 4.3 | 4.7, 4.3, 4.3 | 88, 106, 90 | 99, 97, 94 |
| Call with an inline handler | 5.8, 5.7, 5.9 | 4.1, 4.0, 4.1 | 104, 142, 124 | 75, 138, 84 |
| Call with a handler on a worker | 7.5, 8.6, 8.0 | 7.3, 6.0, 6.6 | 138, 234, 204 | 131, 157, 123 |

An inline call over TLS now costs about what a plain TCP echo does. The gain did not show end to end: 1,000 creates
through a mount took 21.1, 24.6 and 22.5 CPU seconds in the whole cluster before, and 22.0, 22.9 and 21.2 after. Those
nodes also make disk or FUSE calls, which wake the monitor thread anyway.

The price: a monitor thread that stays asleep preempts no goroutine until the next timer or other system call, as in any
Go program that is woken by a timer.

## What is left

Handing a request to a worker costs about 2.5 context switches, because making a goroutine runnable wakes another
thread. A method on a critical path whose handler does not block should set `Method.Inline`.
