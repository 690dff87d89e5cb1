# The fitted load bound omitted meters

**Found by** the independent test of input files. With day and night registers that alternate, `--fit-load` fitted 0.4 kW to homes that drew 4 kW. OpenDSS gave 0.894 pu at the limits.

**Cause.** A sum of channels was a gap wherever one channel had no row, and the fit dropped gaps and net meters whole.

**Fix.** Channels that interleave and never share a time are tariffs of one circuit. They share one interval, and each is 0 while the other has a reading. Before, the interval of a
tariff of one hour a day was taken for 24 hours. The fit also covers what is only a lower bound: a net meter's import, and the other channels in a gap. Meters with gaps are named.

**Rejected.** Taking lower bounds for ordinary observations. 86 net meters at 0 kW would then dilute the mean of 4 gross meters at 2 kW, which stands for homes with no meter.

**Cost.** A file with net meters or channel gaps takes a second pass over its rows.

**Tests.** `test_fit_covers_the_readings_of_every_meter`, `test_lower_bounds_do_not_dilute_the_mean_of_the_observed_homes`, `test_tariffs_that_alternate_are_one_series`.
