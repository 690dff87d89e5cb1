# A limited CSIP-AUS home was shown and recorded at its device's rating

**Found by** an independent test of the gateway, on real processes and with no fault. 0.4.0 did not have it.

**Symptom.** A home whose site meter read 1,000 W under its limit had a `net_export_w` of 5,000 W, and no curtailment, in the API and
in history. An idle charger at its import limit showed -7,900 W for -500 W.

**Cause.** The gateway reports a limited device's rating as `preferred_w`. Since the fix of caps on net readings, it offers no range
unless a reading shows the device's gross power. Sampling moved a device only within its range on offer, so it expected the rating, and
put that in place of a reading that might precede the home's fetch.

**Fix.** Only `control/cell/history/sampling.py` changed, which control and reports do not read.

- A limit can lower solar or a charger to 0, whatever it offers. This also corrects a direct home whose import limit overrides the
  charging for a departure.
- A device that offers no range is not expected above its reading.
- Where the import limit includes the load, the charger gets only the rest. A comparison of seven kinds of meters showed this one: an
  obedient charging home read -1,141 W, and was shown at -1,641 W.

**Rejected.** Limiting each device to its reading after applying the envelope let an idle charger's assumed demand hide the curtailment
of solar power.

**Cost.** After a limit rises, a device that offers no range stays at its reading until its next one. The curtailment of a limited
CSIP-AUS home rests on its rating, as in 0.4.0, so it is an upper bound. Sampling 100,000 direct homes gave equal values and was no slower.

**Tests.** All but the first in `tests/control/cell/history/test_sampling.py`. On real processes, the API now equals both site meters. The means of
a complete period were 996 W and -504 W.
