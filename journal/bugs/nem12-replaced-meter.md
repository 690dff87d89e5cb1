# A replaced meter made every reading a gap

Found by an independent test of input files. A meter with E1 on one day and E2 on the next had no usable reading.

- **Cause:** Channels were summed with a gap outside each one's dates.
- **Fix:** A channel whose first power follows another's last replaces it. A channel that ran beside another and then
  lacks a day is still a gap.
- **Cost:** None.
- **Test:** `test_only_a_replaced_channel_may_lack_readings` in `tests/grid/series/test_gaps.py`.

## The fix turned a gap into zero load

Found by an independent test of that fix. Where E1 lacked two days and a controlled load on E2 had been idle before them,
import limits totalled 74 kW instead of 16.4 kW.

- **Cause:** Only the spans of positive power were compared, although both channels had readings at the same times.
- **Fix:** A replacement may share at most one day of readings with the old channel, and both must have power on it.
- **Cost:** A new channel that is padded with whole days of zeros leaves a gap.
- **Test:** The cases with an idle circuit in the same test.

## Two installed channels were read as a replacement

Found by reading that fix. Where E1 had only day 1 and E2 only day 2, each day lost the other circuit's load, although record 200
listed `E1E2`.

- **Cause:** The readings alone cannot tell this from an exchange at midnight, and `NMIConfiguration` was not read.
- **Fix:** If a channel lacks a day on which `NMIConfiguration` lists it, no channel of that meter replaces another.
- **Cost:** A download that lists the old and the new channel on every day has gaps.
- **Test:** `test_channel_in_the_nmi_configuration_is_not_replaced`.
