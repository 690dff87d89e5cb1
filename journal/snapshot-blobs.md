# The dispatcher's archives as immutable files

**Problem.** 200 resources with 30 days of reports are over 23 GB, and all of it was in memory and in each
snapshot. A checkpoint rewrote it, a follower that was 64 entries behind received it, and a backup held it.

## Design

A *blob* is an immutable part of a snapshot, named by its digest and stored as one file beside the
log. A snapshot's chunks carry only its reference. A *resident* blob also stays in memory. One below
32 KiB gets no file.

| blob | resident | at the limits |
| --- | --- | --- |
| 8,192 reports | only a resource's newest | 80 of 1.6 MB a resource |
| their summary: times, sequences, and 32 bits of each `request_id`'s hash | yes | 80 of 34 kB a resource |
| settlement rows | yes | 0.6 MB a resource |
| 4,096 clients' sequences | yes | up to 10 MB a resource, if each target has a new client |
| 256 operations | no | 51 MB, with 100 blocks in each |

1. **A checkpoint refers only to blobs that are synced, and replays only if all exist.** Each replica
   keeps its log until its own checkpoint is complete. So a report leaves no disk's log before that
   disk has its blob, and Raft's majority argument holds unchanged.
2. **A follower installs and acknowledges a snapshot only once it has every blob.** It fetches those
   that it lacks in the background, and verifies each. Until then its log is the old one, with which
   it cannot win an election. It installs only when the leader repeats the last chunk, so the checks
   of term and position are the old ones.
3. **A file is deleted only when nothing refers to it:** no durable checkpoint, state, transfer or backup.
   An old version is in the previous checkpoint until the next is synced.
4. **No unverified byte is used.** A damaged file is fetched again from any peer. If a log entry or a
   retry needs it first, the node stops and restarts as with an old disk, without its marker.

A late final value makes a new version of its segment, as before. A state with blobs keeps 8 MiB of its log
in memory, so a short pause needs no snapshot. During a fetch the leader keeps up to 64 MiB, and then sends a newer snapshot.

## Considered, not built

- **History's repair** runs in another process, by paths and times, and not in virtual time. Nothing there orders a file before a log record.
- **A log entry that names a segment once a majority has it.** It needs a second quorum protocol, which also has to follow
  membership changes and lost disks. Invariant 1 is local, and stronger.
- **Acknowledging before the old reports arrive.** A group could re-form sooner, but three disks replaced in a row would lose reports.
- **Searching the request index on disk.** That is 80 reads for each target, of bytes that no checksum covers.

## Wrong guesses

- A write error of a blob first stopped the node, as one of the log does. But the log reuses its files, so a node outlives
  a full disk. A blob that cannot be stored now goes into the checkpoint's chunks.
- `zstandard.compress` returns its result in an allocation of the uncompressed size. The live run of equal schedules, whose segments
  are too small for files, still grew by 6 kB an operation. The result is now copied.
- 4 of the first 244 fuzz seeds showed that an interrupted checkpoint kept the files of a removed replica.

## Measurements

`python -m benchmarks.full_archives`: three nodes and a fleet of 12,000 homes as processes, on a busy machine. 200 resources follow
schedules of 48 hours. The old reports are synthetic, and 168 resources share their files, so 26.9 GB take 5.0 GB of disk.
The hashes, settlement and references are at full size. "Before" has no old operations. Stalls below 0.2 s are not logged.

| | before, 1 day (0.9 GB) | after, 30 days (26.9 GB): three runs |
| --- | --- | --- |
| resident memory of a node | 1.3 GB, and 2.2 GB in a catch-up | 1.1 to 1.4 GB throughout |
| killed head, until healthy | 8 s, 18 s | 7 to 15 s |
| longest stall in those | 1.95 s | 0.26 s, 0.25 s, none |
| replaced disk, until healthy | 20 s | 58 s, 133 s, 38 s, for 5.0 GB |
| longest stall in that | 2.04 s | 0.57 s, 0.89 s, none |
| head's longest stall while a follower is paused | none | 0.42 s, 1.47 s, none; not traced |
| backup | 9 s | 33 s, 57 s, 25 s |
| missed intervals of 20 resources | 0 | 0 in each |

Only the third run has the pacing of blobs. A log of 1.8 GB that the old code had written migrated on processes, with no missed interval.

The old code's memory and stall grow with the state. Its crash at 4 GiB was not run on processes: that takes over 18 GB of disk.

At full size, in CPU time: creating a snapshot 55 ms, restoring one 150 to 270 ms, reading the log at a start 1.1 s, a `request_id` that
is new 0.07 ms, a sequence that no resource has 27 ms. The snapshot's chunks have 44 MB: unsealed reports and schedules.

## What remains

- The restore of a snapshot is still one step, of which 160 ms decode summaries and schedules.
- A re-formation needs every node, so it waits for one that is fetching: 3 to 12 minutes for 27 GB, at the measured rates.
- A read of an old report reads and verifies its whole file on the event loop.
- Blobs share the log's writer thread, so an entry can wait for the three fsyncs of one blob.
- `backup --base` downloads the archives again.

**Tests.** `tests/consensus/test_blobs.py`, with a fuzz of crashes, damaged disks and partitions, and `tests/control/cluster/test_archives.py`,
which starts from a snapshot of 0.6.0.
