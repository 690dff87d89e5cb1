# The baseline

Commit `c6302e9`, the baseline, is the first commit on which the bundled `ruvela` scenario was
seen to pass from a clean clone. (An earlier working tree passed too, but it had uncommitted files, and
the commit just before, `ff745fb`, failed at start-up on a view with a missing field.)

`taskset -c 28-31 cellvpp simulate ruvela`, with an empty kernel cache and the libraries already
installed, on a 32-core AMD EPYC whose load average from other work was 15 to 31:

| figure | value |
| --- | --- |
| command to summary | 115 s |
| on target | 15 of 15 |
| violations, missed deadlines, unforced lapses | 0, 0, 0 |
| latency | p50 87 ms; 496 ms for the dispatch in which a cell head was killed |
| voltage | 1.0138 to 1.0878 pu |
| CPU in 60 s | control 32.0 s, fleet 29.1 s |
| peak memory, all processes | 3,053 MB |

The load makes the latency figures poor evidence. `dispatch-latency.md` compares this commit with
later ones on an idle machine.
