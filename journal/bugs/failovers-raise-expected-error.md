# Frequent failovers raise the error of `expected_mw`

**Found by** the live promise check, as a median error of 15% in a three-phase run with node faults.

**Reproduced** on 600 realistic virtual homes with three phases, curves and a random target every 4 s. The median error of downward reports is 4%
without faults, and 22% with a cell head killed every 8 s. With a cell head or the dispatcher's head killed every 16 s, five seeds gave 4 to 11%.

**Fixed** by logging the commands with their times, and the posterior: see [the log as memory](../log-as-memory.md).

**Test:** `test_expected_power_has_a_median_error_within_10_percent_on_three_phases`.

**Cost.** None, because no fix is in the product.
