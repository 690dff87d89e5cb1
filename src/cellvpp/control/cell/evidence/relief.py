"""The fractions of their ranges that cells may offer while their devices relieve a voltage.

They are all that a new head's offers need from the state estimate, so the log carries them.

Invariant: a head inherits fractions only from its own model version, and only if the log clock
proves that they rest on telemetry of every gateway that is younger than `offer_validity_s`. So they
are no older than its predecessor's offers could be, and a takeover never resets that age.
"""

from typing import NamedTuple

import numpy as np

from cellvpp.control.host.context import HeadContext
from cellvpp.numerics.arrays import Float32Array
from cellvpp.protocol.entries import HomeEvidence, LoggedRelief


class Relief(NamedTuple):
    """The result of `compute_relief_fractions` for one sample."""

    fractions: Float32Array  # (cells, 2)
    sampled_s: float  # when its oldest telemetry arrived; -inf if it lacks a gateway's
    model_version: int

    def describe_for_log(self, now_s: float) -> LoggedRelief:
        cells = np.flatnonzero((self.fractions < 1).any(axis=1)).astype(np.int32)
        age_s = now_s - self.sampled_s
        return LoggedRelief(self.model_version, age_s, cells, self.fractions[cells])


def inherit_relief(
    context: HeadContext, entry: HomeEvidence | None, cell_count: int
) -> Relief | None:
    """Return the relief of `entry`, or None if the head needs an estimate before it offers."""
    logged, timing = entry.relief if entry else None, context.timing
    if not (entry and logged and logged.model_version == context.topology.index.version):
        return None
    logged_s = context.convert_log_time(entry.logged_at).earliest_s
    sampled_s = logged_s - logged.age_s * timing.margins.rate_ratio
    if context.now_s >= sampled_s + timing.offer_validity_s:
        return None
    fractions = np.ones((cell_count, 2), np.float32)
    fractions[logged.cells] = logged.fractions
    return Relief(fractions, sampled_s, logged.model_version)
