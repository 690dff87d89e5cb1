# The write-ahead log

**Problem.** Two fsyncs lie on every dispatch's path, and the budget for all writes, checkpoints
included, is 300 KB/s per replica at Ruvela.

## Allocation

15 KB written and `fdatasync`ed on ext4, p50 of 200, two alternating runs:

| file | p50 | cost |
| --- | --- | --- |
| appended | 0.46, 0.36 ms | |
| `posix_fallocate` | 0.41, 0.35 ms | |
| filled with zeros first | 0.17, 0.20 ms | every byte is written twice, and each 4 MiB segment stalls 8 to 14 ms |

I expected `fallocate` to help. It does not, presumably because the first write to an extent still
changes metadata. Zero-filling would double the bytes written. Reusing obsolete segments has its gain
and not its cost. Through the real `LogStore`, three alternating runs on a busier machine:

| files | p50 | p99 |
| --- | --- | --- |
| new | 0.71, 0.57, 0.59 ms | 2.07, 1.29, 1.40 ms |
| reused | 0.30, 0.24, 0.27 ms | 0.78, 0.59, 0.76 ms |

The gain starts only after the first checkpoint pass. Seeding the checksum with the segment's number
invalidates the old frames.

## Damage

The usual recovery stops at the first bad frame and truncates. It must tell a torn tail from
corruption, and one bad byte costs every group all later entries. Here an entries record names its
predecessor, as an append does, and is replayed by the same function. Any subset of frames is then a
valid old log, which the restart rule already handles. So recovery skips bad frames and changes no
file, and the audit reads logs with the same code.

## Checkpoints

| option | verdict |
| --- | --- |
| a snapshot file per group | a second format, and extra file and directory syncs; not built |
| a snapshot every N entries | the cost ignores the snapshot's size, and an idle group pins old segments; not built |
| chunks in the log, all groups, after entries of 4 times their size | chosen: at most 25% more bytes, and one chunk of 256 KiB per tick |

One Ruvela run of 140 s with a cloud edge: each node wrote about 41 MB of frames, or 280 KB/s, with
the first lease rounds and one checkpoint pass of 6.9 MB. The last minute had no pass and wrote
183 KB/s. The first pass after a start comes early, at 16 MiB, because the size is not yet known.

Memory is compacted separately, to 64 entries or 256 KiB a group, because a leader can take a fresh
snapshot for a lagging follower.

Left as it is: a follower writes a received snapshot in one batch. For a 60 MB dispatcher snapshot that
holds up its other acknowledgements once, which a commit notices only if a second replica is slow too.
