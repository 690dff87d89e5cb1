# An activation raised default grants unchecked

Found by seed 8031022: a feeder's headroom was 127 kW on a rating of 125.

**Cause.** Preparation checks the sum of the envelopes. `derive_grant_ledger` then raised each cell to its new default grant, so a cell
that held 22.5 kW was charged 25.5.

**Failed attempt.** Counting the default grants in the preparation never fitted beside an offline home under a deep derate.

**Fix.** A default grant starts at no more than its cell holds, and ordinary rounds raise it under rule 6. That can delay a higher
default by a round.

**Tests.** `test_activation_grants_no_cell_more_than_its_homes_hold`, and the seed in `test_safety_seeds.py`.

**Cost.** Not measured separately.
