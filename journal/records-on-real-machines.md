# What real machines did to the audit

On one machine, a killed process loses no audit record and all clocks agree. Neither holds across
machines, and each made the audit report violations that had not happened. Ignoring gaps would have
let the audit pass on what it never saw, so the records were fixed and the checks were not.

## Power loss

Ruvela ran with 3 replicas, and each of 3 sites lost power in turn. All 70 intervals were on target in
every run.

| published headroom is | headroom violations reported |
| --- | --- |
| recorded by the head, not synced | 17,251 |
| recorded by every replica, not synced | 8,918 |
| recorded by every replica, and synced every 5 s | 0 |

The second row was a wrong guess: that copies in three sites were enough. Every node lost its whole
first record file, because the kernel had written none of it back after more than two minutes. Copies
are still needed, for the last 5 s and for a disk that is destroyed.

Syncing each record before its grants leave would put a second fsync in every round. The periodic sync
runs on its own thread.

## Clocks

A run of `national` reported one false report: 4 MW of 1,986 MW seemed to be confirmed after the desk
had the report. The machines had no time synchronisation, and a gateway's clock was later measured 74 ms
ahead of the desk's, against the audit's default allowance of 20 ms. Later runs set the clocks first, and
kept the default. The clocks drifted apart by up to 22 ms in 9 minutes.

## A slow system disk is an outage

The first two attempts at the 15-minute fault run capped one machine's only disk at 40 operations a
second, and were stopped after each had lost 3 intervals in a row. That machine lost power, which empties the
page cache. In the second attempt its node had read 131 MB of Python, Numba and LLVM after two minutes, and was
still not up. A partition meanwhile isolated another site, so 3 of 5 replicas were gone, and the cluster
refused targets until the partition healed, as it must.

The published run has the same fault schedule and the same cap, but that machine's software is on a
RAM disk, so only its data is slow. Start-up from a slow system disk was not improved.
