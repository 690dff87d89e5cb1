# Regulators in series withhold power on a stiff feeder

**Found by** the independent test of the fixes to envelopes. It is open.

**Symptom.** Behind three regulators with the band 0.99 to 1.01 pu, homes produced 224 of 400 kW of solar power, and the last cell had no import.
All 400 kW would give at most 1.024 pu, and move no tap. Release 0.6.0 curtailed nothing, and neither do one or two regulators.

**Cause,** from reading the code. `Regulation.compute_room_loss` gives each tap its own settled move plus the whole loss above it from the other side, and sums along the path.
So a move s (one tap step plus errors, less half the band) costs s, 3 s and 7 s in successive zones, even where no box can move a regulated bus out of its band.
`compute_tap_effect` doubles a box's usage at each regulator in the same way.

**Test.** `test_regulators_inside_their_bands_withhold_no_power` in `tests/envelopes/safety/test_series_regulators.py` is an expected failure with three regulators.
