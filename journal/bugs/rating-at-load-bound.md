# A study's limits exceeded a rating at the load bound

**Found by** the comparison with OpenDSS. A transformer that the assumed load overloads carried up to 0.12% more at the study's limits.

**Cause.** A rating limits current, and load draws more of it at a lower voltage. The study withheld import in that cell, but let the
feeder's other cells lower its voltage down to the voltage limit. A branch just under its rating could be taken across it in the same way.

**Fix.** Where the assumed load needs more than the minimum voltage to keep a rating, the bus's lower row ends at that voltage. A branch
that may be overloaded already keeps room for 0.03% of its rating. Such a feeder also has [no default](defaults-cross-limit.md) that
would lower it.

**Cost.** Studies of 40 random OpenDSS files, with requests of 30 kW. The 9 with an overload at the load bound fell from 640 to 262 kW of
export limits, and from 346 to 75 kW of import. The other 31 are unchanged. `--load-kw` with a measured bound removes the overload.

**Test.** `test_limits_keep_the_rating_of_a_branch_at_its_load_bound`.

## Leases had the same fault

**Found by** a test written beside that fix. Import in other cells took a transformer from 99.9% to 102.0% of its rating.

**Fix.** A cell's lower row also ends at the voltage that its measured load needs. A branch that is surely overloaded sets no such bound,
as in the audit, so other cells can still raise its current by lowering its voltage. MV branches have the bound only in a study.

**Cost.** While load alone nearly fills a branch, its feeder gets little import. The scorecard's evening and heat wave are unchanged.

**Test.** `test_import_in_other_cells_keeps_a_nearly_full_transformer_within_its_rating`.

## The excess on `smr8` was a tap

At 18:30, OpenDSS showed a bus at 1.1045 pu with device power and 1.0955 without. With the run's taps in both cases, load alone gives
1.1045 too, and devices add at most 0.00002 pu. The regulator was at the edge of its band, and 4 to 9 kW of import kept OpenDSS's
control from stepping down. No row models that. Since a bus at its limit has no room, the sampled steps of that run show no excess.
