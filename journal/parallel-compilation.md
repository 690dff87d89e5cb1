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
