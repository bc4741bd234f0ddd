# Sharing one host's CPUs

## Problem

At full size, an overloaded network left 14 to 17% of the 32 CPUs idle. Earlier entries took
throughput to be CPU time per release divided into the cores, and never explained the gap between
that figure (219 a second) and the measured one (179).

**Wrong guess:** that the kernel stacks waking threads on busy CPUs, or that the largest site binds.
`/proc/PID/task/*/schedstat` showed the coordinator leader's event loop running 38% of the time and
waiting for a CPU 58% of it. No other thread was runnable for more than 43%. Linux's autogroups give
each session one share, and the loop divided its share with 12 workers, against 120 site replicas that
each had their own.
