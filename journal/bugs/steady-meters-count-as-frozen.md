# A steady meter reading counted as frozen

Found by seed 91001145: for a minute, a resource passed its target by 3.4 kW with no `overshoot_mw`, although its meters showed it.

**Cause.** Feedback left out every reading whose net export equalled the previous one. In a cell of four homes at night, with constant loads and saturated devices, all readings did.
So the chargers' gain stayed at 0.6 for a true 1.

**Fix.** A repeated reading counts if telemetry that is newer than its last change has the same device powers, and the cell's commands have not changed since. Once feedback moves
those commands, a meter that does not follow is left out again, even if telemetry is frozen too.

**Not built.** Accepting a repeat while the predicted power is steady would not have helped: the devices had settled while the wrong model still predicted a rise of 2 kW.

**Test.** `tests/control/cell/tracking/test_frozen_meters.py`.
