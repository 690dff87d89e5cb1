"""Setpoints for which a gateway sent no acknowledgement: either frame may have been lost."""

from typing import Final, NamedTuple

import numpy as np

from cellvpp.arrays import Float64Array, Int32Array, Int64Array
from cellvpp.protocol.forecast import Holders

# That the gateway has received the setpoints, until its telemetry shows it; see the journal.
_ARRIVAL_PROBABILITY: Final = 0.4


class HomeSetpoints(NamedTuple):
    """Shapes are (homes in doubt,)."""

    change_w: Int32Array
    expiry_s: Float64Array


class UnacknowledgedSetpoints:
    """One frame's `homes`, which all hold either their previous setpoints or the `sent` ones."""

    def __init__(
        self, holders: Holders, homes: Int64Array, sent: HomeSetpoints, sent_s: float
    ) -> None:
        """A holder has one expiry, so a home with older setpoints keeps those as its estimate."""
        self.homes, self._holders = homes, holders
        previous = HomeSetpoints(holders.setpoint_w[homes], holders.setpoint_expiry_s[homes])
        self._candidates = previous, sent
        is_idle = previous.change_w * (previous.expiry_s > sent_s) == 0
        holders.setpoint_w[homes[is_idle]] = _ARRIVAL_PROBABILITY * sent.change_w[is_idle]
        holders.setpoint_expiry_s[homes[is_idle]] = sent.expiry_s[is_idle]

    def record_readings(self, change_w: Float64Array, now_s: float) -> None:
        """Store the setpoints nearer to the measured `change_w`, which is NaN if unknown."""
        if np.isnan(change_w).all():
            return
        errors_w = [
            np.nansum(np.abs(setpoints.change_w * (setpoints.expiry_s > now_s) - change_w))
            for setpoints in self._candidates
        ]
        nearest = self._candidates[int(np.argmin(errors_w))]
        self._holders.setpoint_w[self.homes], self._holders.setpoint_expiry_s[self.homes] = nearest
