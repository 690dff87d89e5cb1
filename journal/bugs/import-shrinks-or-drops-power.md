# Imports shrank or dropped uncontrolled power

**Found by** the independent test of input files. At the published export limits, the file's own engine gave 1.132 pu (pandapower) and 1.126 pu (OpenDSS).

**Cause.** The pandapower reader kept only `scaling` times the power, so a solar farm that was saved in a peak-load case was reserved at 0 kW.
The OpenDSS reader withheld trip settings, but ran `solve` with the devices enabled. Their default pickup of 1 A opened them on load current.

**Fix.** Ranges cover each power with and without its scaling, in asymmetric elements too, and the `min_p_mw` and `max_p_mw` of every generator and storage unit.
Fuses, reclosers and relays are disabled for the duration of a `solve`.

**Cost.** Files with a scaling under 1 get lower limits. A device that the script's own load would trip stays closed, so the power behind it is reserved.

**Tests.** `test_power_is_reserved_with_and_without_its_scaling`, `test_idle_devices_are_reserved_at_their_stated_limits`, `test_solve_leaves_protection_in_its_position`.
