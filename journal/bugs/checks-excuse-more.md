# Five checks could not see what they were for

**Found by** a review of the checks that changed between 0.5.0 and 0.6.0.

| check | gap | now |
| --- | --- | --- |
| `polled_mw` in the seeds | no bound, although it is subtracted from `delivered_mw` | at most the ratings of the homes that were sent terms which have not ended |
| a report never changes | final values were removed before each comparison | the desk reads reports again during a run, and the audit compares each added value with the stored one |
| final ranges | the seeds allowed 2% or 2 W a home, and the live check let 1% miss by any amount | only rounding |
| the `reboots` family | no bound on a hidden overshoot | 16 s, as in every family |
| settlement under faults | 2% for a partial row, and only the range for a final one | 1% for both, and the range |

**Wrong guess.** We first bounded `polled_mw` by the values of the terms that gateways had reported as held. Five of 150 seeds broke that, by up to 11 kW:
a report is for its interval's end, and counts the fetches that are due by then. A partial settlement row still does not say which samples it omits.

The seeds' checkers also applied one timing to the targets of all models, so no seed could change `target_validity_s` or `dispatch_interval_s`.
Each target now has the timing of the model in which it was planned.

**Cost.** A live desk sends one more request in each interval.

**Tests.** `test_polled_power_beyond_the_sent_terms_breaks_p4`, `test_final_value_that_changes_is_lost`,
`test_settlement_row_passes_only_with_the_true_energy_of_its_measured_time`, and `tests/simulator/virtual/test_variant_seeds.py`.
