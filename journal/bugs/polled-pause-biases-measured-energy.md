# Open: the last sample of a pause biases the measured energy of polled homes

**Found by** a comparison of `measured_mwh` with the true energy of the measured samples, which the independent test of the fixes to settlement asked for.

**Trigger.** Half of 600 homes are polled every 10 s, and all nodes pause for 51 s. The row is `partial`, and `measured_mwh` is -3,351 Wh for a true -3,462: 3.2% off.
The sample that holds the pause's last 2 s has 101 of those 111 Wh. Every sample's range holds its true energy.

**Cause**, by reading. `_interpolate_estimates` counts a span within `offer_validity_s` of any round as timely, even if a pause precedes that round. So the sample counts as measured,
although no round has estimated the polled homes in that part of the pause.

**Test**, an expected failure: `test_measured_energy_of_polled_homes_is_within_1_percent_after_a_pause_of_all_nodes`.
