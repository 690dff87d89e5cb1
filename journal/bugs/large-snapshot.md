# A snapshot above 4 GiB stopped the replica that received it

**Found by** the design review, by reading. **Showed as** `struct.error` at every attempt to rejoin.

**Cause.** A follower wrote a received snapshot as one batch, a batch was one frame, and a frame's
length has 32 bits.

**Fix.** `LogStore.write` starts another frame after 16 chunks. An incomplete checkpoint does not
replay, and the acknowledgement follows the last frame. **Cost:** one fsync for each 4 MiB.

**Test.** `test_received_snapshot_is_stored_in_several_frames` in `tests/runtime/wal/test_store.py`.
