"""The fractions of their ranges that cells may offer while their devices relieve a voltage.

They are all that a new head's offers need from the state estimate, so the log carries them.

Invariant: a head inherits fractions only from a sample of every gateway in its own model version,
and only while the log clock proves that the offers of the head that took it would still be valid.
So no takeover, or chain of them, starts a dispatch on older evidence than that head could have.
"""

from typing import NamedTuple

import numpy as np

from cellvpp.control.host.context import HeadContext
from cellvpp.numerics.arrays import Float32Array
from cellvpp.protocol.entries import HomeEvidence, LoggedRelief


class Relief(NamedTuple):
    """The result of `compute_relief_fractions` for one sample."""

    fractions: Float32Array  # (cells, 2)
    offered_s: float  # when the head that took it last used them; -inf if it lacks a gateway
    model_version: int

    def describe_for_log(self, now_s: float) -> LoggedRelief:
        cells = np.flatnonzero((self.fractions < 1).any(axis=1)).astype(np.int32)
        age_s = now_s - self.offered_s
        return LoggedRelief(self.model_version, age_s, cells, self.fractions[cells])


def inherit_relief(
    context: HeadContext, entry: HomeEvidence | None, cell_count: int
) -> Relief | None:
    """Return the relief of `entry`, or None if the head needs an estimate before it offers."""
    logged, timing = entry.relief if entry else None, context.timing
    if not (entry and logged and logged.model_version == context.topology.index.version):
        return None
    logged_s = context.convert_log_time(entry.logged_at).earliest_s
    offered_s = logged_s - logged.age_s * timing.margins.rate_ratio
    if context.now_s >= offered_s + timing.offer_validity_s:
        return None
    fractions = np.ones((cell_count, 2), np.float32)
    fractions[logged.cells] = logged.fractions
    return Relief(fractions, offered_s, logged.model_version)
