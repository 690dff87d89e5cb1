"""Estimates the available solar power that a limit hides, for curtailment. No lease rests on it."""

from typing import Final

import numpy as np

from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.numerics.arrays import KIND_COUNT, SOLAR, UNKNOWN, Int32Array
from cellvpp.protocol.gateway_frames import OFFLINE

_SHARD_WEIGHT_W: Final = 5000  # in a cell's mean, the shard's counts as one more system


def estimate_hidden_solar_w(telemetry: TelemetryStore, rating_w: Int32Array) -> Int32Array:
    """Return each home's estimate, or `UNKNOWN` if its gateway knows the available power.

    It has the fraction of its rating that the unlimited homes of its cell and shard have. If all
    are limited, the highest fraction that any of them produces is a lower bound.
    """
    table, estimate_w = telemetry.table, np.full(len(rating_w), UNKNOWN, np.int32)
    if not telemetry.is_solar_hidden.any():
        return estimate_w
    bands = np.arange(len(table.band_start) - 1).repeat(np.diff(table.band_start))
    devices = np.flatnonzero(
        (bands % KIND_COUNT == SOLAR) & (telemetry.status[table.home] != OFFLINE)
    )
    homes, cells = table.home[devices], bands[devices] // KIND_COUNT
    is_hidden = telemetry.is_solar_hidden[homes]
    available_w, rated_w = (
        np.bincount(cells, power_w * ~is_hidden)
        for power_w in (telemetry.powers.preferred_w[devices], rating_w[homes])
    )
    if rated_w.any():
        shard_fraction = available_w.sum() / rated_w.sum()
    else:
        shard_fraction = (telemetry.measured_w[devices] / rating_w[homes]).max(initial=0)
    fractions = (available_w + shard_fraction * _SHARD_WEIGHT_W) / (rated_w + _SHARD_WEIGHT_W)
    estimate_w[homes[is_hidden]] = (fractions[cells].clip(0, 1) * rating_w[homes])[is_hidden]
    return estimate_w
