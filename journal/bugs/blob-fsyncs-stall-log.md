# A checkpoint's blobs stopped dispatch on slow disks

**Found by** the independent test of the [archives](../snapshot-blobs.md). With 24 resources and fsyncs of 0.2 s, no report came for 18 s.

**Cause.** A checkpoint paced blobs by bytes, but each takes three fsyncs. One batch had 22, on every replica at once.

**Fix.** A batch writes one blob. After each, a checkpoint pauses for four times as long as the write took. The longest gap is now 2.1 s, against 1.7 s without blobs.

**Cost.** A checkpoint writes at most 20 blobs a second, and far fewer on a slow disk, while the log grows.

**Test.** `test_entries_wait_for_at_most_one_blob_in_a_checkpoint_or_a_fetch`.
