"""Dates a shard's samples, so that one wrong wall clock cannot misplace them."""

from cellvpp.control.host.majority_clock import TOLERANCE_S, MajorityClock
from cellvpp.protocol.entries import SampleTime
from cellvpp.protocol.history import PERIOD_S


class SampleClock(MajorityClock):
    def create_time(self, previous: SampleTime | None) -> SampleTime | None:
        """Return None without a majority of clocks, or while their time already has samples.

        The time is later than that of any sample that an earlier head took.
        """
        offsets_s = self._list_middle_offsets_s()
        if not offsets_s:
            return None
        now_s = max(self._context.now_s, self._started_s + 1)
        # Of two middle clocks, the later counts only if the earlier is known to be behind.
        times_s = [int(now_s + offset_s) for offset_s in offsets_s]
        if previous is None:
            return SampleTime(times_s[0])
        for time_s in times_s:
            if time_s > previous.time_s + PERIOD_S:
                return SampleTime(time_s, (previous.time_s, time_s))
            if time_s > previous.time_s - TOLERANCE_S:
                return SampleTime(max(time_s, previous.time_s + 1), previous.gap_s)
        if previous.gap_s[0] < times_s[0] < previous.gap_s[1] - PERIOD_S:
            return SampleTime(times_s[0])  # a majority of the clocks was ahead, and is corrected
        return None

    def convert_time(self, time_s: float, entry: SampleTime) -> float:
        """Return the Unix time of the monotonic `time_s`, by the clock that has dated `entry`."""
        now_s = self._context.now_s
        offsets_s = self._list_middle_offsets_s()
        return time_s + min(offsets_s, key=lambda offset_s: abs(now_s + offset_s - entry.time_s))

    def is_period_ending(self, previous: SampleTime | None, lead_s: float) -> bool:
        """Return whether the period of the sample `previous` has ended in `lead_s` from now."""
        offsets_s = self._list_middle_offsets_s()
        if not (previous and offsets_s):
            return False
        end_s = (previous.time_s // PERIOD_S + 1) * PERIOD_S
        return self._context.now_s + offsets_s[0] + lead_s >= end_s
