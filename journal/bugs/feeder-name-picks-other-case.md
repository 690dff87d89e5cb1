# A resource got another feeder than the one that it named

**Found by** the independent test of the core: `Hill-1a` selected `Hill-1A`.

**Cause.** One dictionary of case-folded names kept the last feeder. **Fix.** An exact name wins, and another is refused if it fits several. `limit set` already refused those.

**Test.** `test_name_selects_its_own_feeder_beside_one_that_differs_only_in_case`.
