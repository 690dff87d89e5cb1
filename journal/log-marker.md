# A crashed node that keeps its vote

**Problem.** A site is lost, and a second node crashes before the group is sealed, or at the same instant. It returns
as a new incarnation, so its shards waited for the site. In `python -m benchmarks.site_faults` that cost 23 of 26
intervals in two seeds, even with an immediate seal.

No rule can help without evidence about the disk. The crashed node and the lost one may have committed an entry that
the survivor lacks, and an old disk looks the same as one that never had it.

## The evidence

| marker in shared memory | verdict |
| --- | --- |
| the last synced position | misses a deleted or replaced earlier segment |
| a hash chain | cannot be recomputed once segments are reused |
| a checksum per live segment | grows with the log, and is written at each fsync |
| **the sum of all frames' checksums, and the first segment** | chosen: 24 bytes with the incarnation. A reused segment is subtracted first |

The log may be one frame ahead, because a process can die between its write and the marker. Only clusters of several
sites use it. In one site the lost node is usually back as soon as the crashed one.

## Keeping the incarnation is not enough

A candidate asks for votes before its term is durable. If it wins and crashes, it can campaign in the same term again,
and the voters would repeat their votes. The search finds two leaders in one term
(`test_giving_a_crashed_candidate_its_old_votes_is_unsafe`). Syncing first would put an fsync into every election, and
let one slow disk delay it. Instead a vote names the candidate's boot, which is new at each start.

With that, three new bounds have no violation in 1.61 million states, all with 3 replicas. Fuzz seeds 200,000 to 200,599
pass, with old and corrupt disks under a surviving marker. On real processes, 6 nodes lost a site and a third node in
the same instant. The next report took 2.8 s, most of it the restart, and all intervals were on target.

## What remains

A power loss or reboot before the seal voids the marker. And a node that is down for 2 s is demoted, so it cannot stand
in for a site that is lost before it returns. Both still wait for the site, or for `cellvpp recover`.

## A restored marker

A follower's disk and its marker, restored together, matched each other, and a committed report was lost. The inode
number would not show it, because `cp` keeps the inode, and the kernel's boot id would not within one boot. The record
now holds the time of its own write, and is void unless the file's change time is within 20 ms of that. A pause inside
the write costs only a new incarnation. A snapshot of the machine's memory restores the change time too, so the
documentation excludes it.
