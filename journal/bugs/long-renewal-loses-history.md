# A `renewal_s` above 30 lost two thirds of history

**Found by** an independent test of history. With `renewal_s` = 32 and no fault, a period was `partial`, with 90 s of 300 observed.

**Cause.** Only a round starts a sample, and history takes more than 30 s between samples for an outage.

**Fix.** `init`, `up` and `model apply` refuse a new `renewal_s` above 20. At 20, the same test had complete rows through two failovers.
A stored model with a longer one still opens, and loses history until the operator lowers it.

**Cost.** Rounds cannot be slower than one in 20 s.

**Test:** `test_renewal_that_is_too_long_for_history_is_refused`.
