# One meter's false var reading stopped generation on its feeder

**Found by** an independent test of the CSIP-AUS gateway. A wrong multiplier turned 400 var into 400 kvar, behind a 200 kVA transformer. The
feeder's export limits fell from 158 to 18 kW, with no alarm. `load_w` and `net_export_w` of 400 kW did the same.

**Cause.** Any home could report 500 kW or 500 kvar, whatever its network can carry.

**Fix.** Each home has its own bound: the lesser of 1.5 times its transformer's rating on its phases, and the power at which the voltage of its path
collapses. A larger reading is unknown, with an alarm that names the home. Its load then counts as its share of the load bound, and its voltage is
still read. The bound is at least a 100 A three-phase service plus twice the planned load, so that a wrong rating or impedance hides no real overload.

**Not covered.** A false reading inside the bound is believed, because it may be true. With 100 kW or 100 kvar, a feeder of 30 homes loses all
import. The home's voltage is too weak a check: a false 60 kW on three phases moved its residual by 0.012 pu, which is below the gap of an outlier, and a
frozen voltage would then hide a true overload. The expected failure is `test_false_power_inside_its_bound_spares_the_other_cells`.

**Cost.** 4 bytes a home in each replica's model, and 12 more in its head. A true load above the bound is no longer reserved in full.

**Tests.** `test_reading_that_the_network_cannot_carry_is_unknown_and_names_its_home`,
`test_load_of_a_large_service_is_believed_although_it_overloads_the_cell`.
