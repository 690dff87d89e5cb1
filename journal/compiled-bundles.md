# Compiled bundles and stable ids

## Problem

Every replica and fleet generated and calibrated its own shards, and an id was an array position. One more home
renumbered most others, so a cluster could not change its grid. A node's directory also held a digest of all
settings, so a release that added one made the node refuse its own log.

## Decisions

| question | chosen | rejected |
| --- | --- | --- |
| ids in the index | runs of consecutive ids: one per shard at first, and two more per inserted home | a table by home: 400 MB for 100 million |
| file format | a header by field name, then aligned arrays, mapped copy-on-write | `.npz` cannot be mapped. A read-only map gives every kernel a second Numba signature, and the arrays include scratch space |
| what a bundle names | no version and no timing, so an unchanged shard keeps its digest | |
| partial compiles | an unchanged shard keeps its bundle; a cache of each cell's calibration across versions was planned, and not built | splicing compiled arrays by feeder. It needs the axis of every envelope array, and 1,000 random solar systems touch about two thirds of 900 feeders, while they change no calibration. The rest of a 250,000-home balanced shard takes 0.07 s |
| names of a preset | derived from the id; a name equal to its default is dropped | 3 million strings |
| search by name | one sorted file per version, on every node | asking every cell head, which fails while any shard has none |

The rejected options were judged by reasoning, and not built.

## Figures

From `benchmarks/model_compile.py` (seed 7, `size_skew = 1.0`), on 32 cores at a load of about 12. Loads and builds
alternated three times, and the other figures are from one run.

| grid | compile | bundles | index | load a shard | generate and build it |
| --- | --- | --- | --- | --- | --- |
| 3 million homes, balanced, 12 workers | 3.5 s | 254 MB | 0.38 MB | 0.09-0.24 s | 0.07-0.08 s |
| 300,000, balanced, no workers | 0.7 s | 27 MB | 0.04 MB | 0.03-0.04 s; 0.66 s the first time | 0.02-0.03 s |
| 30,000, three-phase, 3 workers | 2.5 s | 12 MB | 0.01 MB | 0.013-0.025 s | 0.23-0.26 s |

A load includes the device table and valid ranges, and the other column does not. So bundles gain no time on a
balanced grid. Most of the three-phase cells here were withheld and not calibrated, so that row understates the
gain. SHA-256 takes 19 ms for a 21 MB bundle, against 1 ms for XXH3.

A second version with 1,000 new solar systems took 0.43 s at 300,000 homes. At 3 million it took 7.1 s and
1.2 GiB with no workers, and the first version took 3.3 s.

## Wrong guesses

- I expected workers to pay from a million balanced homes. They take about 2 s to start, so the threshold is now
  4 million.
- NumPy's description of a record type omits its alignment flag. The two types compare equal, and Numba's fast
  dispatch treats them as one while its compiler does not. Every call of one kernel then went through the compiler's
  lookup. The test that no kernel is loaded after the warm-up found it.
- The new optional CSV columns would have made any unknown `_kw` column a suspected misspelling, which is refused.
  They are suggested by spelling alone.

## Left open

A node's warm-up still compiles a ten-home grid in memory. An import calibrates the whole network on one core to
check it, and the compiler does not reuse that.
