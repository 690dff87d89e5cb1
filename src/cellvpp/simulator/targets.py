"""The scenario's `[desk]` table, and the targets that it posts."""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Sequence
from itertools import pairwise
from pathlib import Path
from typing import Annotated, Any, Final, Self

import msgspec
import numpy as np
from msgspec.structs import asdict

from cellvpp.api.schemas import ResourceName, StoredMwh, TargetMw
from cellvpp.deployment.cluster_file import Table
from cellvpp.errors import InputError
from cellvpp.grid.series import read_series
from cellvpp.grid.series.options import ALL_OTHERS, TableOptions
from cellvpp.grid.series.readings import MIN_UNIX_TIME_S, SeriesFile
from cellvpp.protocol.resources import MAX_RESOURCE_COUNT
from cellvpp.protocol.schedule import DEFAULT_RESOURCE, MAX_SCHEDULE_HORIZON_S, MIN_BLOCK_DURATION_S
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.field_events import Seconds
from cellvpp.simulator.regulation_signal import generate_regulation_signal

_QUANTITIES: Final = "export_change", "net_export"
_OPTIONS: Final = TableOptions(ignore_columns=(ALL_OTHERS,))


class Target(Table, frozen=True):
    at_s: Seconds
    export_change_mw: TargetMw | None = None
    net_export_mw: TargetMw | None = None

    def __post_init__(self) -> None:
        if (self.export_change_mw is None) == (self.net_export_mw is None):
            raise InputError(
                f"the target with at_s = {self.at_s:g} needs exactly one of "
                "export_change_mw and net_export_mw"
            )

    @property
    def is_absolute(self) -> bool:
        return self.net_export_mw is not None

    @property
    def power_mw(self) -> float:
        return self.export_change_mw or self.net_export_mw or 0.0


class ScenarioBlock(Target, frozen=True, kw_only=True):
    """A block of the schedule, which the desk sets with its first post."""

    duration_s: Annotated[float, msgspec.Meta(ge=MIN_BLOCK_DURATION_S)] = MIN_BLOCK_DURATION_S
    ramp_s: Seconds = 0.0
    cancel_at_s: Seconds | None = None
    minimum_stored_mwh: StoredMwh | None = None

    def __post_init__(self) -> None:
        super().__post_init__()
        name = f"the block with at_s = {self.at_s:g}"
        if self.ramp_s > self.duration_s or self.end_s > MAX_SCHEDULE_HORIZON_S:
            raise InputError(f"{name} needs ramp_s <= duration_s, and an end within 48 hours")
        if self.cancel_at_s is not None and not self.at_s < self.cancel_at_s < self.end_s:
            raise InputError(f"{name} is not running at cancel_at_s = {self.cancel_at_s:g}")

    @property
    def end_s(self) -> float:
        return self.at_s + self.duration_s


class DeskTable(Table, frozen=True):
    """Each target is posted every `interval_s` until the next. Before the first, it is zero."""

    interval_s: Annotated[float, msgspec.Meta(ge=0.25, le=3600)] = 4.0
    targets: tuple[Target, ...] = ()
    targets_file: str | None = None  # `load_scenario` moves its rows into `targets`
    regulation_mw: TargetMw = 0.0  # the amplitude of a generated signal, added to every target
    blocks: tuple[ScenarioBlock, ...] = ()  # a change among the targets is added to them
    minimum_stored_mwh: StoredMwh = 0.0

    def __post_init__(self) -> None:
        if self.targets and self.targets_file:
            raise InputError("targets cannot be combined with targets_file")
        for previous, target in pairwise(self.targets):
            if target.at_s <= previous.at_s:
                raise InputError(
                    f"targets must have increasing at_s, but {target.at_s:g} "
                    f"follows {previous.at_s:g}"
                )
        for block, following in pairwise(self.blocks):
            if following.at_s < block.end_s:
                raise InputError(
                    f"the block with at_s = {following.at_s:g} starts before {block.end_s:g}, "
                    "when the previous one ends"
                )

    def lets_targets_lapse(self, timing: Timing) -> bool:
        """Return whether a target can expire before the next post has replaced it."""
        return self.interval_s + timing.report_cutoff_s > timing.target_validity_s

    def list_dispatch_targets(self, dispatch_count: int, seed: int) -> list[Target]:
        start_times_s = [target.at_s for target in self.targets]
        held_targets = [Target(0.0, 0.0), *self.targets]
        times_s = [round(index * self.interval_s, 9) for index in range(dispatch_count)]
        signal_mw = self.regulation_mw * generate_regulation_signal(seed, np.array(times_s))
        targets = []
        for at_s, offset_mw in zip(times_s, signal_mw.tolist(), strict=True):
            held = held_targets[bisect_right(start_times_s, at_s)]
            power_mw = round(held.power_mw + offset_mw, 6) if offset_mw else held.power_mw
            targets.append(
                Target(at_s, net_export_mw=power_mw) if held.is_absolute else Target(at_s, power_mw)
            )
        return targets

    def read_targets_file(self, directory: Path) -> Self:
        """Return this table with the rows of `targets_file`, if it has one, as its `targets`."""
        if self.targets_file is None:
            return self
        path = directory / self.targets_file
        file = read_series(path, (), _OPTIONS, quantities=_QUANTITIES, is_relative=True)
        try:
            targets = msgspec.convert(_list_target_rows(file), tuple[Target, ...])
            fields: dict[str, Any] = asdict(self) | {"targets": targets, "targets_file": None}
            return type(self)(**fields)
        except (msgspec.ValidationError, InputError) as error:
            raise InputError(f"{path}: {error}") from error


class ResourceTable(DeskTable, frozen=True, kw_only=True):
    """A resource and its own desk. `Scenario.list_desks` sets its `interval_s`."""

    name: ResourceName
    feeders: Annotated[tuple[int, ...], msgspec.Meta(min_length=1)]


def check_resources(resources: Sequence[ResourceTable], feeder_count: int) -> None:
    """Raise `InputError` unless `resources` are disjoint, and leave the desk a feeder."""
    names = [DEFAULT_RESOURCE, *(each.name for each in resources)]
    feeder_ids = [feeder for each in resources for feeder in each.feeders]
    if len(set(names)) < len(names) or len(resources) > MAX_RESOURCE_COUNT:
        raise InputError(
            f"resources need at most {MAX_RESOURCE_COUNT} distinct names, other than {names[0]!r}"
        )
    if len(set(feeder_ids)) < len(feeder_ids) or not set(feeder_ids) < set(range(feeder_count)):
        raise InputError(
            f"resources need distinct feeders from 0 to {feeder_count - 1}, "
            "and must leave at least one to [desk]"
        )


def _list_target_rows(file: SeriesFile) -> list[dict[str, float]]:
    """Timestamps and Unix times count from the file's first row, which starts the run."""
    if not file.series:
        raise InputError(
            "no targets: it has no row, or lacks the column export_change_mw or net_export_mw"
        )
    if file.has_repeated_hour:
        raise InputError("daylight saving repeats an hour; add UTC offsets to the timestamps")
    rows: dict[float, dict[str, float]] = defaultdict(dict)
    for series in file.series:
        name = series.quantity
        for time_s, power_w in zip(series.times_s.tolist(), series.power_w.tolist(), strict=True):
            if f"{name}_mw" in rows[time_s]:
                raise InputError(f"column {name} appears more than once")
            if not math.isnan(power_w):
                rows[time_s][f"{name}_mw"] = round(power_w / 1e6, 9)
    for time_s in (time_s for time_s, row in rows.items() if not row):
        raise InputError(f"the target with at_s = {time_s:g} needs exactly one finite power")
    origin_s = min(rows) if file.has_clock_times or min(rows) >= MIN_UNIX_TIME_S else 0
    return [{"at_s": round(time_s - origin_s, 6), **row} for time_s, row in rows.items()]
