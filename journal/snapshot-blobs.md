# The dispatcher's archives as immutable files

**Problem.** 200 resources with 30 days of reports are 23 GB, all in memory and in each snapshot.
A checkpoint rewrote them, a follower that was 64 entries behind received them, and a backup held them.

## Design

A *blob* is an immutable part of a snapshot, named by its digest and stored as one file beside the
log. A snapshot's chunks carry only its reference. A *resident* blob also stays in memory.

1. **A checkpoint is written after all of its blobs are synced, and replays only if all exist.** Each
   replica keeps its log until its own checkpoint is complete. So a report leaves no disk's log before
   that disk has its blob, and Raft's majority argument holds unchanged.
2. **A follower installs and acknowledges a snapshot only once it has every blob.** It fetches those
   that it lacks in the background, and verifies each. Until then its log is the old one, with which
   it cannot win an election. The hashes of all `request_id`s are resident.
3. **A file is deleted only when nothing refers to it:** no durable checkpoint, state, transfer or backup.
   An old version is in the previous checkpoint until the next is synced.
4. **No unverified byte is used.** A damaged file is fetched again from any peer. If a log entry or a
   retry needs it first, the node stops and restarts as with an old disk.

A late final value makes a new version of its segment, as before.
