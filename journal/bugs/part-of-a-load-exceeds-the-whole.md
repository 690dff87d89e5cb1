# A model's tables could give a part of a load without the whole

**Found by** an independent test of `model apply`. 30 kW in `unbalanced_load_a_kw`, with a blank `load_a_kw`, was activated, and its cell reserved none of it.
`metered_load_a_kw` alone gave a traceback.

**Cause.** Nothing compared a part with its whole.

**Fix.** A part above its whole, beyond rounding, is refused with its bus and both columns.

**Cost.** None for consistent tables.

**Tests:** `test_part_of_a_load_above_the_whole_is_refused`, `test_part_of_zero_needs_no_column_for_the_whole`.
