# A cell's limits in history were not the sum of its homes'

**Found by** an independent test of the core. A cell with 13 of 23 homes offline showed 84,010 W, and its homes summed to 36,490.

**Cause.** The summed integral was divided by the homes' mean observed time, which gave each offline home the mean limit of the others.

**Fix.** Each home's mean is rounded first, and cells and feeders sum those. Stored rows keep their figures. There is no cost.

**Tests.** `test_offline_home_adds_nothing_to_the_limits_of_its_cell`. `test_cell_sums_its_homes_and_shows_their_mean_coverage` expected
440 W for homes of -300 and 1,000 W, and now expects 700.
