# A study's limits exceeded a rating at the load bound

**Found by** the comparison with OpenDSS. A transformer that the assumed load overloads carried up to 0.12% more at the study's limits.

**Cause.** A rating limits current, and load draws more of it at a lower voltage. The study withheld import in that cell, but let the
feeder's other cells lower its voltage down to the voltage limit. A branch just under its rating could be taken across it in the same way.

**Fix.** Where the assumed load needs more than the minimum voltage to keep a rating, the bus's lower row ends at that voltage. A branch
that may be overloaded already keeps room for 0.03% of its rating. Such a feeder also has [no default](bug-defaults-cross-limit.md) that
would lower it.

**Cost.** Studies of 40 random OpenDSS files, with requests of 30 kW. The 9 with an overload at the load bound fell from 640 to 262 kW of
export limits, and from 346 to 75 kW of import. The other 31 are unchanged. `--load-kw` with a measured bound removes the overload.

**Test.** `test_limits_keep_the_rating_of_a_branch_at_its_load_bound`.
