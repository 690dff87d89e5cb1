"""Checks a scenario's operator limits against true power, in every physics step.

A limit binds all of its homes from the moment at which the API calls it met, through any fault.
Unless a fault of the cluster delays it, it also binds each home that has been reachable for one
renewal period plus the settle time of its class.
"""

import math
from collections.abc import Iterator
from typing import Final

import numpy as np

from cellvpp.audit.recorder import Recorder
from cellvpp.audit.records import LimitSample
from cellvpp.audit.run_records import Finding, LimitPeriod, RunRecords
from cellvpp.audit.true_state import HomePowers
from cellvpp.numerics.arrays import BoolArray, Float64Array, Int32Array, Int64Array
from cellvpp.protocol.timing import Timing

# Rows of `LimitSample.power_w`, and then its columns.
_ALL_HOMES: Final = 0
_DUE_HOMES: Final = 1
_NET_EXPORT: Final = 0
_DEVICE_IMPORT: Final = 1
_VISIBLE_LOAD: Final = 2  # of the homes that are reachable

_TOLERANCE_W: Final = 1.0


class LimitMeter:
    """Records the true power of one shard's homes under one limit."""

    def __init__(
        self, name: str, homes: Int64Array, is_polled: BoolArray, timing: Timing, start_s: float
    ) -> None:
        self._name, self._homes = name, homes
        classes = timing.polled or timing.direct, timing.direct
        delays_s = [terms.renewal_s + terms.settle_s for terms in classes]
        self._delay_s = np.where(is_polled[homes], *delays_s)
        self._due_s = start_s + self._delay_s

    def record_step(
        self,
        recorder: Recorder,
        powers: HomePowers,
        excess_solar_w: Int32Array,
        is_unreachable: BoolArray,
    ) -> None:
        """`excess_solar_w` is what inverters export in breach of their envelopes."""
        homes, time_s = self._homes, recorder.get_time_s()
        is_due, is_reachable = self._due_s <= time_s, ~is_unreachable[homes]
        self._due_s = np.where(is_due | is_reachable, self._due_s, time_s + self._delay_s)
        device_w = powers.actual_w[:, homes].sum(axis=0, dtype=np.int64) - excess_solar_w[homes]
        load_w = powers.load_w[homes]
        columns_w = np.column_stack([device_w - load_w, -device_w, load_w * is_reachable])
        power_w = np.stack([columns_w.sum(axis=0), columns_w[is_due].sum(axis=0)])
        recorder.append(LimitSample(*recorder.create_header(), self._name, power_w))


def find_limit_breaches(records: RunRecords) -> Iterator[Finding]:
    for period in records.limit_periods:
        times_s, power_w = _sum_samples(records, period, period.met_s, _ALL_HOMES)
        yield from _compare_with_limit(records, period, times_s, power_w, "was reported as met")
        if not period.is_delayed_by_fault:
            times_s, power_w = _sum_samples(records, period, -math.inf, _DUE_HOMES)
            yield from _compare_with_limit(records, period, times_s, power_w, "was due")


def _sum_samples(
    records: RunRecords, period: LimitPeriod, start_s: float, row: int
) -> tuple[Float64Array, Int64Array]:
    """Return the time of each sample, and the sum of every shard's newest one at that time."""
    start_s, end_s = start_s + records.clock_error_s, period.lifted_s - records.clock_error_s
    times_s, changes_w = [], []
    for shard in records.topology.shards:
        previous_w = np.zeros(3, np.int64)
        for time_s, sample in records.list_shard_records(LimitSample, shard):
            if sample.name == period.limit.name and start_s <= time_s < end_s:
                times_s.append(time_s)
                changes_w.append(sample.power_w[row] - previous_w)
                previous_w = sample.power_w[row]
    order = np.argsort(times_s, kind="stable")
    return np.array(times_s)[order], np.reshape(changes_w, (-1, 3))[order].cumsum(axis=0)


def _compare_with_limit(
    records: RunRecords, period: LimitPeriod, times_s: Float64Array, power_w: Int64Array, state: str
) -> Iterator[Finding]:
    limit, excesses_w = period.limit, {}
    if limit.export_limit_mw is not None:
        excesses_w["export"] = power_w[:, _NET_EXPORT] - 1e6 * limit.export_limit_mw
    if limit.import_limit_mw is not None:
        # Devices need only make room for load that has lasted as long as a lease can.
        timing = records.binding_timing
        window_s = timing.renewal_s + timing.compute_lifetime_s(timing.polled or timing.direct)
        starts = enumerate(times_s.searchsorted(times_s - window_s))
        load_w = [power_w[start : index + 1, _VISIBLE_LOAD].min() for index, start in starts]
        room_w = np.subtract(1e6 * limit.import_limit_mw, load_w).clip(0)
        excesses_w["import"] = power_w[:, _DEVICE_IMPORT] - room_w
    for direction, excess_w in excesses_w.items():
        if len(steps := np.flatnonzero(excess_w > _TOLERANCE_W)):
            yield Finding(
                "operator_limit",
                f"from {times_s[steps[0]] - records.origin_s:.2f} s, after limit {limit.name!r} "
                f"{state}, true {direction} was up to {excess_w.max():.0f} W above it",
                len(steps),
            )
