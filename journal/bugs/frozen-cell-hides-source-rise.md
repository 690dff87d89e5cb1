# A cell whose meters had all frozen hid a rise of the source

**Found by** the review of the known issues, as the open part of [an earlier bug](frozen-meters-hide-overvoltage.md).

**Symptom.** The source rose by 0.03 pu, and two of three cells showed it. The third repeated its readings, and kept its room.

**Cause.** A reading counted as frozen only once the model of its voltage had moved, and no modelled power moved.

**Fix.** A cell is also frozen if none of its readings changes while its mean residual moves 0.006 pu from the median of its regulator zone. It then uses its neighbours' readings.

**Cost.** One pass over the homes in each sample.

**Open.** Nothing shows a rise that is in the frozen cell alone, or a zone in which most cells are frozen.

**Tests.** `tests/envelopes/safety/test_frozen_cells.py`.
