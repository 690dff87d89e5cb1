# Two epochs' setpoints had one packed id

**Found by** the design review. A new head could take the setpoints that a gateway held from an old head for its own.

**Cause.** `LeaseId.pack` has 32 bits for the sequence, and that of a dispatch has 43.

**Fix.** The evidence compares the epoch and the sequence. No other code of the product packs a dispatch's id.

**Test.** `test_setpoints_count_as_held_only_under_the_id_of_their_own_epoch`.
