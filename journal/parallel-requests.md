# Many callers on one mount

Warm files on 32 threads reached 23,100 a second on the idle machine, against 56,600 on `pumalo bench fuse-limit`. The handlers' CPU time
for each file rose from 69 µs on one thread to 194 µs on 32, and a mutex profile had eight global locks with similar shares.
