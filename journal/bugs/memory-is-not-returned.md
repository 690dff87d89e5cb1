# History writers and fleets kept memory that they had freed

**Found by** an hour of Ruvela, whose memory grew by 700 MB, and traced in the live promise check (seed 8111, 22 minutes).

| process | MB | cause | fix |
| --- | --- | --- | --- |
| each history writer | from 45 to 370 after one period, and to 520 or 720 after three | any thread of the default executor could sum a period, and each thread's heap kept its peak | one thread sums, and the heap is trimmed after each repair |
| both fleets | from 2,700 to 4,700 in a model change, for good | the replaced homes are a reference cycle, and those of the first model are frozen | they are collected 10 s after the switch |
| three nodes | 4,700 to 5,200 before and after; 7,200 with two models | none | |

Six summations on four threads left 376 MB, of which a trim returned 272. The growth was bounded by the number of threads.

A run's reported peak also omitted the history processes. It now covers every descendant of the launcher, and is
7,443 MB for `make run` on 4 cores. With the fixes, on three-phase Ruvela, the fleets fell from 5,750 to 3,900 MB after a change, and
the history processes of eight nodes stayed near 1,000 MB in all. No run of an hour was repeated.

**Cost.** A fleet stalls once after a model change, for one full collection.

**Tests:** `test_writer_returns_the_free_pages_of_its_heap`, `test_fleet_frees_the_homes_of_its_first_model_after_a_change`,
`test_peak_memory_includes_the_workers_of_a_node`.
