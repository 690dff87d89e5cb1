"""Plays a run's homes again without a control system, for comparison.

The same seed and shards give the same loads, weather, vehicles and field events. No node runs, so
every home stays on a default limit, and no target, operator limit or model change applies.
"""

import dataclasses
from collections.abc import Callable, Iterator
from functools import partial
from typing import Final

import msgspec

from cellvpp.audit.records import CellSummary, FieldRecord, IntervalSample, VoltageExcursion
from cellvpp.audit.run import AuditResult
from cellvpp.audit.run_records import RunRecords
from cellvpp.grid.source import open_grid
from cellvpp.model.compiler import compile_in_memory
from cellvpp.model.topology import Shard
from cellvpp.numerics.arrays import Int32Array
from cellvpp.simulator.field_plan import create_field_plan
from cellvpp.simulator.fleet.fleet import Fleet
from cellvpp.simulator.fleet.settings import FleetSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.summary import Baseline, Execution, summarise_run

_UNLIMITED_W: Final = 10_000_000
# The export and the import limit of every home.
BASELINE_LIMITS_W: Final = {
    "uncontrolled": (_UNLIMITED_W, _UNLIMITED_W),
    "fixed": (1500, _UNLIMITED_W),
}


def play_baselines(
    scenario: Scenario, records: RunRecords, physics_step_s: float, on_sample: Callable[[], None]
) -> dict[str, Baseline]:
    """Call `on_sample` once for each baseline, shard and interval of the run in `records`."""
    source = open_grid(scenario.grid, *scenario.field.polled_fractions)
    shard_count = len(records.topology.shards)
    index, store = compile_in_memory(source, scenario.planning, scenario.timing, shard_count)
    baselines = {}
    for name, limits_w in BASELINE_LIMITS_W.items():
        settings = FleetSettings(
            boot_id=1,
            index=index,
            store=store,
            shards=index.shards,
            planning=scenario.planning,
            timing=index.timing,
            physics_step_s=physics_step_s,
            override_defaults=partial(_fill_defaults, limits_w),
            **create_field_plan(
                msgspec.structs.replace(scenario, trace=False)
            ).get_fleet_settings(),
        )
        field = list(_play_shards(settings, records.duration_s, on_sample))
        replayed = dataclasses.replace(records, desk=[], field=field)
        summary = summarise_run(scenario, replayed, AuditResult([], [], [], 0), Execution())
        baselines[name] = msgspec.convert(summary, Baseline, from_attributes=True)
    return baselines


def _fill_defaults(limits_w: tuple[int, int], _shard: Shard, default_w: Int32Array) -> None:
    default_w.T[:] = limits_w


def _play_shards(
    settings: FleetSettings, duration_s: float, on_sample: Callable[[], None]
) -> Iterator[tuple[float, FieldRecord]]:
    """Play one shard at a time, which bounds the memory."""
    for shard in settings.shards:
        fleet = Fleet(dataclasses.replace(settings, shards=[shard]), 0.0)
        for record in _play_fleet(fleet, duration_s):
            if isinstance(record, IntervalSample):
                on_sample()
            if isinstance(record, CellSummary | IntervalSample | VoltageExcursion):
                yield record.time_s, record


def _play_fleet(fleet: Fleet, duration_s: float) -> Iterator[FieldRecord]:
    now_s = 0.0
    fleet.start_scenario(now_s)
    while now_s < duration_s:
        output = fleet.advance(now_s)
        yield from output.records
        if output.has_background_work:
            fleet.run_background(now_s)
        else:
            now_s = output.wake_at_s
    fleet.record_summaries(duration_s)
    yield from fleet.advance(duration_s).records
