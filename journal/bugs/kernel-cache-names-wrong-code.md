# The kernel cache named another signature's code

On one of twelve fresh machines, every simulated gateway exited at each start with `can't unbox array from PyObject`. A third of 30,000,000 homes never connected.

Numba stores machine code under the first number that the kernel's index lacks, and takes no lock. The parallel compiler had compiled two signatures of one small kernel at
once. Both took the same file. One process wrote the index last, and the other the code, so the cache stayed wrong until it was deleted. Any two nodes of a host could do the same.
Here the types differed, so the call failed. Two layouts of one type might have given wrong numbers instead.

| option | verdict |
| --- | --- |
| compile one kernel's signatures in turn | covers only the parallel compiler |
| lock the index | a reader could still find the previous source's code under a reused number, and a paused process would block the others |
| **a random number for each file** | chosen. A lost update of the index now costs one more compilation |

`test_concurrent_compilations_of_two_signatures_do_not_share_a_file` failed with the same message first.
