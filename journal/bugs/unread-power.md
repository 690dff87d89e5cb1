# Estimates ignored where a reading was, and when

**Found by** comparing every MV bus of the American look-alikes with the audit's power flow, with unmetered power off, half on and on.

| largest error on the unsafe side, pu | IEEE 13 | IEEE 34 | IEEE 123 | IEEE 8500 |
| --- | --- | --- | --- | --- |
| before | 0.079 | 0.047 | 0.032 | 0.020 |
| after | 0.004 | 0.010 | 0.002 | 0.004 |

**Causes.**

1. An MV bus took the mean residual of the cells below it, although unmetered power and regulators between them change that residual.
2. The model had no line drop compensation, no separate taps for each phase, and no unbalanced line charging. The last is 0.017 pu on IEEE 34.
3. The reserve had capacitors that switch on and load that starts, but not the reverse.
4. A wrong estimate of power counted by its effect at each bus, now. It reaches a bus through the readings, at their time. Once all polled
   homes had reported a cloud, older readings still hid 0.009 pu. A bus near the transformer got less than its readings' error.

**What remained** was the imbalance of balanced load on [untransposed lines](untransposed-lines.md). The weak street of `test_polled_solar.py` also shows a second-order error: with silent load and
much export, a phase with one reading can have 0.008 pu less room at zero power than its estimate.

**Cost.** The IEEE 34 look-alike serves 20% of its solar power, not 36%. Its first regulator's input has no reading, and reaches its limit when the
capacitor is on at light load. The old limits took it across. With the source at 1.03 pu in place of 1.05, it serves over 70%.
Treating three-phase elements as balanced, and settled regulators as within their band, recovered the room below the regulators.

**Tests.**

- `test_estimate_is_near_or_beyond_every_mv_voltage`
- `test_export_takes_no_unread_bus_above_a_regulator_across_its_limit`
- `test_change_bound_covers_all_capacitors_switching_together`
- `test_reading_under_a_cloud_that_neighbours_have_not_reported_adds_no_room`
