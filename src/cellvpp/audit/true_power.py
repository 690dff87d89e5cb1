"""Combines the shards' samples into the true power of a resource, beside each target."""

import math
from collections import defaultdict
from collections.abc import Sequence
from typing import Final, NamedTuple, TypeVar

import msgspec
import numpy as np

from cellvpp.audit.records import DeviceTotals, IntervalSample, ResourceSample, StepSample, Tracking
from cellvpp.audit.run_records import DeskRecord, RunRecords
from cellvpp.model.topology import Shard
from cellvpp.numerics.arrays import Float64Array

RELATIVE_TOLERANCE: Final = 0.02
TOLERANCE_PER_HOME_W: Final = 2.0
NEAR_TARGET_ERROR_PER_HOME_W: Final = 40 / 3  # 40 MW for 3,000,000 homes
_MAX_SLOT_S: Final = 0.5  # the shortest physics step
_ROUNDING_S: Final = 1e-6

SumsT = TypeVar("SumsT", Tracking, DeviceTotals)


class TrueInterval(NamedTuple):
    """One interval, divided into equal *slots*. Arrays have shape (slots,).

    `tracking` and `devices` are at its end, and `devices` has all resources.
    Targets are changes from the true baseline.
    """

    post: DeskRecord
    sequence: int  # of the newest dispatch, from any client, that had reached a gateway by its end
    tracking: Tracking
    devices: DeviceTotals
    voltage_min_pu: float
    voltage_max_pu: float
    change_w: Float64Array
    net_export_w: Float64Array
    end_net_export_w: int

    @property
    def target_w(self) -> float:
        baseline_w = self.end_net_export_w - self.tracking.true_w
        return self.post.target_mw * 1e6 - baseline_w * self.post.is_absolute

    @property
    def errors_w(self) -> Float64Array:
        true_w = self.net_export_w if self.post.is_absolute else self.change_w
        return np.abs(true_w - self.post.target_mw * 1e6)


def compute_tolerance_w(target_w: float, home_count: int) -> float:
    return max(RELATIVE_TOLERANCE * abs(target_w), TOLERANCE_PER_HOME_W * home_count)


def list_true_intervals(records: RunRecords) -> list[TrueInterval]:
    """Return, in order, the intervals that the desk recorded and every shard sampled."""
    shards = records.topology.shards
    samples: dict[int, dict[int, IntervalSample]] = defaultdict(dict)
    for sample in records.list_field_records(IntervalSample):
        samples[sample.interval][sample.shard] = sample
    slots_w = np.asarray(sum(_fill_slots(records, shard) for shard in shards))
    intervals = []
    for post in sorted(records.desk, key=lambda post: post.index):
        if len(parts := samples[post.index].values()) == len(shards):
            own = [records.select_sample(sample, 0) for sample in parts]
            interval = TrueInterval(
                post,
                max(sample.sequence for sample in own),
                _sum_tracking(own, post.report.sequence if post.report else 0),
                _sum_fields([sample.devices for sample in parts]),
                min(sample.voltage_min_pu for sample in parts),
                max(sample.voltage_max_pu for sample in parts),
                change_w=slots_w[post.index, :, 0],
                net_export_w=slots_w[post.index, :, 1],
                end_net_export_w=sum(sample.net_export_w for sample in own),
            )
            intervals.append(interval)
    return intervals


def select_step_w(step: StepSample, resource: str) -> tuple[int, int]:
    """Return the change and the net export of the homes of `resource`."""
    if not step.resources:
        return step.change_w, step.net_export_w
    return step.resources.get(resource, (0, 0))


def _sum_tracking(samples: Sequence[ResourceSample], sequence: int) -> Tracking:
    """The whole change of a shard that the newest dispatch has not reached is undispatched."""
    sequence = max(sequence, *(sample.sequence for sample in samples))
    parts = [sample.tracking for sample in samples if sample.sequence == sequence]
    parts += [
        msgspec.structs.replace(sample.tracking, undispatched_w=sample.tracking.true_w, lapsed_w=0)
        for sample in samples
        if sample.sequence < sequence
    ]
    return _sum_fields(parts)


def _sum_fields(parts: Sequence[SumsT]) -> SumsT:
    columns = zip(*map(msgspec.structs.astuple, parts), strict=True)
    return type(parts[0])(*map(sum, columns))


def _fill_slots(records: RunRecords, shard: Shard) -> Float64Array:
    """Return one shard's change and net export, of shape (intervals, slots, 2).

    Shards step at different instants. A slot takes the interval's last step up to the slot's end,
    or else its first step. An interval without a step takes its `IntervalSample`.
    """
    count, slot_count = records.dispatch_count, math.ceil(records.interval_s / _MAX_SLOT_S)
    slots_w = np.zeros((count, slot_count, 2))
    for _, sample in records.list_shard_records(IntervalSample, shard):
        if sample.interval < count:
            own = records.select_sample(sample, 0)
            slots_w[sample.interval] = own.tracking.true_w, own.net_export_w
    steps = [step for _, step in records.list_shard_records(StepSample, shard)]
    steps_w = np.array([select_step_w(step, records.resource) for step in steps]).reshape(-1, 2)
    edges_s = (np.arange(count)[:, None] + np.linspace(0, 1, slot_count + 1)) * records.interval_s
    stops = np.searchsorted([step.time_s for step in steps], edges_s + _ROUNDING_S)
    has_step = stops[:, -1] > stops[:, 0]
    slots_w[has_step] = steps_w[np.maximum(stops[has_step, 1:] - 1, stops[has_step, :1])]
    return slots_w
