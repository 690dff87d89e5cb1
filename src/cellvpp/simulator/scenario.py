"""The scenario file. `docs/scenarios.md` is the reference."""

import math
import tomllib
from pathlib import Path
from typing import Annotated, Final, TypeGuard

import msgspec
from msgspec.structs import force_setattr, replace

from cellvpp.deployment.cluster_file import ClusterSpec
from cellvpp.deployment.settings import ClusterSettings, get_stated_settle_s, resolve_network
from cellvpp.envelopes.planning import Planning
from cellvpp.errors import InputError
from cellvpp.grid.model import Layout
from cellvpp.protocol.schedule import DEFAULT_RESOURCE
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.field_events import CutCells, FieldEvent, FieldLink, check_event
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.limit_events import OperatorLimitEvent, check_limit_events
from cellvpp.simulator.model_events import ApplyModelEvent
from cellvpp.simulator.node_events import NodeEvent, NodeFault, check_node_event
from cellvpp.simulator.targets import DeskTable, ResourceTable, Target, check_resources

BUNDLED_DIRECTORY: Final = Path(__file__).with_name("scenarios")
MAX_DURATION_S: Final = 31 * 86_400
VALID_INTERVAL_COUNT: Final = 3  # as in the default timing, a target outlasts two missed posts

ScenarioEvent = FieldEvent | OperatorLimitEvent | NodeEvent | ApplyModelEvent


def acts_on_nodes(event: ScenarioEvent) -> TypeGuard[NodeEvent | CutCells]:
    """Return whether `event` needs simulated nodes, which a provisioned cluster does not have."""
    return isinstance(event, NodeFault) or (isinstance(event, CutCells) and event.link == "feeder")


class Scenario(ClusterSettings, frozen=True):
    name: str = "scenario"
    seed: Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)] = 0
    start_time: Annotated[str, msgspec.Meta(pattern=r"^([01]?\d|2[0-3])(:[0-5]\d){1,2}$")] = "12:00"
    duration_s: Annotated[float, msgspec.Meta(gt=0, le=MAX_DURATION_S)] = 60.0
    field: FieldSettings = FieldSettings()
    desk: DeskTable = DeskTable()
    resources: tuple[ResourceTable, ...] = ()
    events: tuple[ScenarioEvent, ...] = ()
    sampled_feeders: tuple[int, ...] = ()  # whose homes the fleet records in full
    feeder_sample_stride: Annotated[int, msgspec.Meta(ge=1)] = 1  # in intervals
    trace: bool = False  # record every home at every physics step

    def __post_init__(self) -> None:
        force_setattr(self, "timing", self.field.extend_timing(self.timing))

    @property
    def start_time_s(self) -> float:
        """The local solar time of the first dispatch, in seconds after midnight."""
        parts = self.start_time.split(":")
        return float(sum(int(part) * 60 ** (2 - index) for index, part in enumerate(parts)))

    @property
    def dispatch_count(self) -> int:
        # Rounding keeps 2.1 / 0.7 = 3.0000000000000004 from adding a dispatch.
        return max(1, math.ceil(round(self.duration_s / self.desk.interval_s, 9)))

    @property
    def field_events(self) -> list[FieldEvent]:
        return [event for event in self.events if isinstance(event, FieldEvent)]

    @property
    def model_events(self) -> list[ApplyModelEvent]:
        """Return them in the order in which they play."""
        events = (event for event in self.events if isinstance(event, ApplyModelEvent))
        return sorted(events, key=lambda event: event.at_s)

    @property
    def limit_events(self) -> list[OperatorLimitEvent]:
        return [event for event in self.events if isinstance(event, OperatorLimitEvent)]

    @property
    def node_events(self) -> list[NodeEvent]:
        return [event for event in self.events if isinstance(event, NodeFault)]

    @property
    def keeps_homes_reachable(self) -> bool:
        has_offline_homes = self.field.create_model().offline_fraction or self.field.silent_homes
        return not has_offline_homes and not any(
            isinstance(event, CutCells | FieldLink | NodeFault | ApplyModelEvent)
            for event in self.events
        )

    def list_desks(self) -> dict[str, DeskTable]:
        """Return each resource's table, first the default one's. All post at the same times."""
        interval_s = self.desk.interval_s
        others = {each.name: replace(each, interval_s=interval_s) for each in self.resources}
        return {DEFAULT_RESOURCE: self.desk, **others}

    def list_dispatch_targets(self, resource: str = DEFAULT_RESOURCE) -> list[Target]:
        """Return the time and the target of every dispatch. Each resource has its own signal."""
        desks = self.list_desks()
        seed = self.seed + list(desks).index(resource)
        return desks[resource].list_dispatch_targets(self.dispatch_count, seed)

    def create_cluster_spec(self) -> ClusterSpec:
        return replace(
            super().create_cluster_spec(),
            polled_fraction=self.field.polled_fraction,
            polled_battery_fraction=self.field.polled_battery_fraction,
        )

    def check_events(self, layout: Layout, node_count: int) -> None:
        """Raise `InputError` if an event or a sample does not fit the grid or the cluster."""
        feeders = range(len(layout.cell_start) - 1)
        if unknown := [feeder for feeder in self.sampled_feeders if feeder not in feeders]:
            raise InputError(f"sampled_feeders has {unknown}, but feeders are 0 to {feeders[-1]}")
        for field_event in self.field_events:
            check_event(field_event, layout)
        for node_event in self.node_events:
            check_node_event(node_event, node_count)
        check_resources(self.resources, len(feeders))
        check_limit_events(self.limit_events, layout)

    def check_model_events(self, planning: Planning, timing: Timing) -> None:
        """Raise `InputError` for an invalid setting or a missing file, from the given settings."""
        if any(event.network or event.planning or event.timing for event in self.model_events):
            # Imported here because Numba and Polars load slowly, and most scenarios need neither.
            from cellvpp.simulator.model_edits import check_event_inputs

            check_event_inputs(self.model_events, planning, timing)


def list_bundled_names() -> list[str]:
    return sorted(path.stem for path in BUNDLED_DIRECTORY.glob("*.toml"))


def load_scenario(name_or_path: str | Path) -> Scenario:
    """Read a scenario file or a bundled scenario. Paths in a file are relative to that file."""
    path = find_scenario_file(name_or_path)
    try:
        table = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        _refuse_non_finite(table, "$")
        scenario = msgspec.convert({"name": path.stem} | table, Scenario)
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    except (ValueError, msgspec.ValidationError) as error:
        raise InputError(f"{path}: {error}") from error
    if not table:
        raise InputError(f"{path} is empty: a scenario needs at least one key")

    grid, desk, timing = scenario.grid, scenario.desk, scenario.timing
    settle_s = timing.margins.settle_s
    if (stated_s := get_stated_settle_s(table)) is not None and stated_s < settle_s:
        raise InputError(
            f"{path}: settle_s = {stated_s:g}, but devices of the {scenario.field.model} field "
            f"take up to {settle_s:g} s"
        )
    if "seed" not in table.get("grid", {}):
        grid = replace(grid, seed=scenario.seed)
    grid = resolve_network(grid, path.parent)
    events = tuple(
        replace(event, network=str((path.parent / event.network).resolve()))
        if isinstance(event, ApplyModelEvent) and event.network
        else event
        for event in scenario.events
    )
    if any("interval_s" in each for each in table.get("resources", ())):
        raise InputError(f"{path}: a resource posts at the interval_s of [desk], and has none")
    desk = desk.read_targets_file(path.parent)
    scenario = replace(
        scenario,
        resources=tuple(each.read_targets_file(path.parent) for each in scenario.resources),
    )
    if "target_validity_s" not in table.get("timing", {}) and desk.lets_targets_lapse(timing):
        validity_s = max(timing.target_validity_s, VALID_INTERVAL_COUNT * desk.interval_s)
        timing = replace(timing, target_validity_s=validity_s)
    field = scenario.field.resolve_paths(path.parent)
    return replace(scenario, events=events, grid=grid, field=field, desk=desk, timing=timing)


def find_scenario_file(name_or_path: str | Path) -> Path:
    if Path(name_or_path).is_file():
        return Path(name_or_path)
    if name_or_path in list_bundled_names():
        return BUNDLED_DIRECTORY / f"{name_or_path}.toml"
    raise InputError(
        f"scenario {str(name_or_path)!r} is neither a file nor one of the bundled scenarios: "
        + ", ".join(list_bundled_names())
    )


def _refuse_non_finite(value: object, location: str) -> None:
    match value:
        case float() if not math.isfinite(value):
            raise InputError(f"Expected a finite number, got {value} - at `{location}`")
        case dict():
            for key, item in value.items():
                _refuse_non_finite(item, f"{location}.{key}")
        case list():
            for index, item in enumerate(value):
                _refuse_non_finite(item, f"{location}[{index}]")
