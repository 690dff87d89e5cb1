# Compiling kernels on several cores

**Problem.** A first start compiled about 130 kernels in sequence, because Numba learns a kernel's argument types only
when the warm-up reaches it. That is about 130 CPU-seconds, and the longest kernel takes 8 s, so 8 cores could need 17 s.

| option | verdict |
| --- | --- |
| a signature on each kernel | the tuples of arrays would be written twice |
| a generated list of signatures | goes stale with every change of a tuple |
| **interpret the warm-up, and fork a job at each first call** | chosen: the types come from the real calls, and a fork needs no serialisation |

With 8 jobs on a loaded machine, three-phase kernels took 27.6 s, and a second process then compiled nothing.

Two guesses were wrong. Some kernels cannot be interpreted, because they wrap integers or read records as attributes;
those wait for their job. And interpretation is not always cheap: the old three-phase calibration took 94 s in Python,
for a total of 131 s. A kernel whose job has finished is therefore called compiled.

On 8 idle cores, the first start of balanced Ruvela takes 68 to 76 s (139 s in 0.3.0), and three-phase Ruvela 82 to 121 s.

## Two layouts under one symbol

On two of three fresh machines, `cellvpp seeds` stopped at about 70%. One had logged 131 segmentation faults, and the pool
waited for the lost tasks. Eight of its last seeds did not crash when each ran alone.

The first guess was a race on Numba's cache index, but every entry matched its signature. The cause was in the symbols.
Numba names a function by a counter of compiled functions, and a record type by a counter of types. Both belong to the
process. The single-phase and three-phase variants of `_find_line_ratio` came from two processes with equal counters, so
they had one symbol, and a process that loaded both ran the first on the other's rows. It could as well have read wrong
numbers without a crash. A cluster has one phase count, so only seeds, tests and benchmarks load both.

| option | verdict |
| --- | --- |
| one cache for each phase count | a process that needs both still loads both |
| compile everything in one process | gives up the parallel start, and a later process can still add a variant |
| **a digest of the layout in the symbol** | chosen, although it replaces a property of Numba's `Record` |

A first test that called two cached variants passed without the fix, so the test compares the symbols instead.
Left: the pool of `cellvpp seeds` still waits forever if a worker dies.
