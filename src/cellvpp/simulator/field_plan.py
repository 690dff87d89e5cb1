"""The part of a scenario that fleet processes play, as a file in their data directory."""

from typing import Any

import msgspec

from cellvpp.deployment.cluster_directory import ClusterDirectory
from cellvpp.deployment.files import write_file_atomically
from cellvpp.simulator.field_events import FieldEvent
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.limit_events import OperatorLimitEvent
from cellvpp.simulator.scenario import Scenario


class FieldPlan(msgspec.Struct, frozen=True, kw_only=True):
    """Every field but `origin_s` is that of `FleetSettings`."""

    origin_s: float | None = None  # the first dispatch on the audit clock; fleets wait for it
    seed: int = 0
    start_time_s: float = 12 * 3600.0
    field: FieldSettings = FieldSettings()
    events: list[FieldEvent] = msgspec.field(default_factory=list)
    limit_events: list[OperatorLimitEvent] = msgspec.field(default_factory=list)
    resources: dict[str, tuple[int, ...]] | None = None
    interval_s: float = 4.0
    duration_s: float | None = None
    sampled_feeders: list[int] = msgspec.field(default_factory=list)
    feeder_sample_stride: int = 1
    trace: bool = False

    def get_fleet_settings(self) -> dict[str, Any]:
        fields = msgspec.structs.asdict(self)
        del fields["origin_s"]
        return fields


def create_field_plan(scenario: Scenario, origin_s: float | None = None) -> FieldPlan:
    return FieldPlan(
        origin_s=origin_s,
        seed=scenario.seed,
        start_time_s=scenario.start_time_s,
        field=scenario.field,
        events=scenario.field_events,
        limit_events=scenario.limit_events,
        resources={each.name: each.feeders for each in scenario.resources} or None,
        interval_s=scenario.desk.interval_s,
        duration_s=scenario.duration_s,
        sampled_feeders=list(scenario.sampled_feeders),
        feeder_sample_stride=scenario.feeder_sample_stride,
        trace=scenario.trace,
    )


def write_field_plan(directory: ClusterDirectory, plan: FieldPlan) -> None:
    write_file_atomically(directory.field_plan_file, msgspec.json.encode(plan))


def read_field_plan(directory: ClusterDirectory) -> FieldPlan:
    """Return the stored plan. Without one, the homes stay at noon and no event plays."""
    path = directory.field_plan_file
    return msgspec.json.decode(path.read_bytes(), type=FieldPlan) if path.exists() else FieldPlan()
