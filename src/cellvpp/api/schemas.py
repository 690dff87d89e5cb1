"""The parameters and bodies of HTTP requests, and the responses that the API itself creates."""

from datetime import UTC, datetime
from typing import Annotated, Final, Literal

import msgspec
from msgspec import Meta

from cellvpp.market.offers import HORIZONS_S
from cellvpp.protocol.model_change import Activation
from cellvpp.protocol.schedule import (
    DEFAULT_RESOURCE,
    MAX_BLOCK_COUNT,
    MAX_SCHEDULE_HORIZON_S,
    MIN_BLOCK_DURATION_S,
)

MAX_TARGET_MW: Final = 1e6
MAX_RESOURCE_FEEDER_COUNT: Final = 10_000
_MIN_TIMESTAMP: Final = datetime.min.replace(tzinfo=UTC)
_MAX_TIMESTAMP: Final = datetime.max.replace(tzinfo=UTC)

Index = Annotated[int, Meta(ge=0, le=2**53)]
RequestId = Annotated[str, Meta(min_length=1, max_length=128)]
TargetMw = Annotated[float, Meta(ge=-MAX_TARGET_MW, le=MAX_TARGET_MW)]
LimitMw = Annotated[float, Meta(ge=0, le=MAX_TARGET_MW)]
ElementIds = tuple[Annotated[int, Meta(ge=0, lt=2**31)], ...]
ResourceName = Annotated[
    str,
    Meta(
        pattern=r"^[A-Za-z0-9][A-Za-z0-9_.-]*(?![\s\S])",
        max_length=64,
        description="Letters, digits, `_`, `.` and `-`",
    ),
]
Version = Annotated[int, Meta(ge=0, le=2**63 - 1)]
StoredMwh = Annotated[float, Meta(ge=0, le=MAX_TARGET_MW)]
Timestamp = Annotated[datetime, Meta(tz=True)]
SimulationEventKind = Literal["start_cloud", "kill_head", "cut_cells"]


class Input(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The parameters or the body of a request. Used as it is, it accepts no field."""


class Target(Input, frozen=True):
    """A target for a resource, as a change from the baseline or as absolute net export."""

    request_id: RequestId
    export_change_mw: TargetMw | None = None
    net_export_mw: TargetMw | None = None
    client_id: Annotated[str, Meta(max_length=128)] = ""
    client_sequence: Annotated[int, Meta(ge=0, le=2**63 - 1)] | None = None
    seen_sequence: Annotated[int, Meta(ge=0, le=2**63 - 1)] | None = None
    resource: ResourceName = DEFAULT_RESOURCE

    def __post_init__(self) -> None:
        if (self.export_change_mw is None) == (self.net_export_mw is None):
            raise ValueError("exactly one of `export_change_mw` and `net_export_mw` is required")


class BlockTerms(Input, frozen=True):
    """A power for a period. Its ramp starts from the adjacent block, or else from the baseline."""

    starts_at: Timestamp
    duration_s: Annotated[float, Meta(ge=MIN_BLOCK_DURATION_S, le=MAX_SCHEDULE_HORIZON_S)]
    ramp_s: Annotated[float, Meta(ge=0)] = 0.0
    export_change_mw: TargetMw | None = None
    net_export_mw: TargetMw | None = None
    minimum_stored_mwh: StoredMwh | None = None

    def __post_init__(self) -> None:
        if (self.export_change_mw is None) == (self.net_export_mw is None):
            raise ValueError("exactly one of `export_change_mw` and `net_export_mw` is required")
        if self.ramp_s > self.duration_s:
            raise ValueError(f"`ramp_s` = {self.ramp_s:g} exceeds `duration_s`")
        if not _MIN_TIMESTAMP.year < self.starts_at.year < _MAX_TIMESTAMP.year:
            raise ValueError(f"`starts_at` = {self.starts_at} is outside the years 2 to 9998")


class ScheduleTerms(Input, frozen=True):
    """Blocks that do not overlap, and end within 48 hours."""

    blocks: Annotated[tuple[BlockTerms, ...], Meta(max_length=MAX_BLOCK_COUNT)]
    minimum_stored_mwh: Annotated[
        StoredMwh | None, Meta(description="What no dispatch takes from batteries. Null keeps it")
    ] = None


class ResourceTerms(Input, frozen=True):
    """Feeders, by id or by name, that are in no other resource except the default one."""

    feeders: Annotated[
        tuple[Annotated[int, Meta(ge=0, lt=2**31)] | Annotated[str, Meta(max_length=1024)], ...],
        Meta(min_length=1, max_length=MAX_RESOURCE_FEEDER_COUNT),
    ]


class ResourceParameters(Input, frozen=True):
    name: ResourceName


class ResourceChangeParameters(ResourceParameters, frozen=True):
    read_version: Annotated[
        Version | None, Meta(description="A version as last read. 409 if the resource is newer")
    ] = None


class ResourceFilter(Input, frozen=True):
    resource: ResourceName = DEFAULT_RESOURCE


class ScheduleParameters(ResourceParameters, frozen=True):
    read_version: Annotated[
        Version | None,
        Meta(description="The schedule's version as last read. 409 if it has changed since"),
    ] = None


class CapacityParameters(Input, frozen=True):
    resource: Annotated[
        str, Meta(min_length=1, max_length=64, description="A name, or * for the whole plant")
    ] = DEFAULT_RESOURCE
    horizon_s: Annotated[float, Meta(ge=0, le=HORIZONS_S[-1])] = 0.0


class Derate(Input, frozen=True):
    """The fraction of its ratings that a feeder may use; 1 restores them.

    It applies only to the feeder's `rating_version`, by default the present one.
    """

    factor: Annotated[float, Meta(gt=0, le=1)]
    rating_version: Index | None = None


class LimitTerms(Input, frozen=True):
    """A limit on the total net power of all the homes that the ids name."""

    feeders: ElementIds = ()
    cells: ElementIds = ()
    homes: ElementIds = ()
    export_limit_mw: LimitMw | None = None
    import_limit_mw: LimitMw | None = None
    expires_at: Timestamp | None = None
    stops_inverters: bool = False

    def __post_init__(self) -> None:
        if not (self.feeders or self.cells or self.homes):
            raise ValueError("at least one id in `feeders`, `cells` or `homes` is required")
        if self.stops_inverters and self.export_limit_mw:
            raise ValueError("with `stops_inverters`, `export_limit_mw` must be 0 or absent")
        if (self.export_limit_mw, self.import_limit_mw, self.stops_inverters) == (
            None,
            None,
            False,
        ):
            raise ValueError("`export_limit_mw` or `import_limit_mw` is required")


class LimitParameters(Input, frozen=True):
    name: Annotated[str, Meta(min_length=1, max_length=64)]

    def __post_init__(self) -> None:
        if not (self.name.isprintable() and self.name.strip(". ")) or "/" in self.name:
            raise ValueError(
                "`name` must be printable, without a slash, and not only dots or spaces"
            )


class Drain(Input, frozen=True):
    """Whether a node should give up its heads and replicas, or take them back."""

    is_drained: bool


class Recovery(Input, frozen=True):
    """The nodes that will never return with their data. None, if only disks were lost."""

    lost_nodes: list[Index]


class SimulationEvent(Input, frozen=True):
    """A disturbance to start in a simulation."""

    kind: SimulationEventKind


class IdParameters(Input, frozen=True):
    id: Index


class NameParameters(Input, frozen=True):
    name: Annotated[str, Meta(min_length=1, max_length=1024)]


class SequenceParameters(Input, frozen=True):
    sequence: Index


class PeriodParameters(Input, frozen=True):
    since: Annotated[Timestamp | None, Meta(description="Earliest issued_at, inclusive")] = None
    until: Annotated[Timestamp | None, Meta(description="Latest issued_at, exclusive")] = None

    def __post_init__(self) -> None:
        _check_years(self.since, self.until)


def _check_years(since: datetime | None, until: datetime | None) -> None:
    for name, value in (("since", since), ("until", until)):
        if value and not _MIN_TIMESTAMP <= value <= _MAX_TIMESTAMP:
            raise ValueError(f"`{name}` = {value} is outside the years 1 to 9999 in UTC")


class SettlementParameters(ResourceParameters, frozen=True):
    since: Annotated[Timestamp | None, Meta(description="Default: a day before until")] = None
    until: Annotated[Timestamp | None, Meta(description="Exclusive. Default: now")] = None

    def __post_init__(self) -> None:
        _check_years(self.since, self.until)
        if self.since and self.until and self.since > self.until:
            raise ValueError("`since` must not be after `until`")


class ReportPeriodParameters(PeriodParameters, frozen=True):
    resource: ResourceName = DEFAULT_RESOURCE


class PageParameters(ReportPeriodParameters, frozen=True):
    limit: Annotated[int, Meta(ge=1, le=1000)] = 100
    cursor: Annotated[Index | None, Meta(description="next_cursor of the previous page")] = None
    descending: bool = False
    request_id: RequestId | None = None


class StreamParameters(ResourceFilter, frozen=True):
    cursor: Annotated[Index | None, Meta(description="The last sequence already received")] = None


class Acknowledgement(msgspec.Struct, frozen=True):
    """A successful response that carries no view."""

    message: str


class NamedElement(msgspec.Struct, frozen=True):
    id: int
    name: str


class HomeList(msgspec.Struct, frozen=True):
    homes: list[NamedElement]


class CellList(msgspec.Struct, frozen=True):
    cells: list[NamedElement]


class ErrorBody(msgspec.Struct, frozen=True):
    """Why a request failed. Unless `outcome_unknown` is set, it changed nothing."""

    error: str
    message: str
    outcome_unknown: bool


Digest = Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{64}$", max_length=64)]


class ModelFile(Input, frozen=True):
    """Names a file by the SHA-256 of its content."""

    digest: Digest


class NewChange(Input, frozen=True):
    """Names the index of the next version. All its files must have been stored at some node."""

    digest: Digest
    request_id: Annotated[str, msgspec.Meta(min_length=1, max_length=128)]
    activation: Activation = "when_prepared"
    are_removed_homes_disconnected: bool = False
    timeout_s: Annotated[float, msgspec.Meta(ge=1, le=86_400)] | None = None


class ChangeParameters(Input, frozen=True):
    id: Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]
