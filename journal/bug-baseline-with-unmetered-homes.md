# The console says "At baseline" without enough meters

**Found by** an independent test of d5a6434d. With 31.5% of the homes offline, the label lasted 4 s at a true change of -1.75 MW.

**Cause.** `describeTracking` does not check `metered_home_fraction` for a zero target.

**Open.** Sharing the Stop's minimum fraction is untried, so there is no cost. It has no test yet.
