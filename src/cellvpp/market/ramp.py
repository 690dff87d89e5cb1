"""Second-order extrapolation of a baseline, whose slope rises and then falls as a cloud passes."""

from typing import NamedTuple


class Ramp(NamedTuple):
    """The derivatives of a power at one instant. A decelerating ramp ends at zero slope."""

    slope_w_per_s: float = 0.0
    acceleration_w_per_s2: float = 0.0

    def predict_step_w(self, lead_s: float) -> float:
        slope, acceleration = self
        if slope * acceleration < 0:
            lead_s = min(lead_s, -slope / acceleration)
        return lead_s * (slope + acceleration * lead_s / 2)

    def advance_time(self, elapsed_s: float) -> "Ramp":
        """Return the same ramp, with its derivatives as of `elapsed_s` later."""
        slope = self.slope_w_per_s + self.acceleration_w_per_s2 * elapsed_s
        return Ramp() if slope * self.slope_w_per_s < 0 else self._replace(slope_w_per_s=slope)
