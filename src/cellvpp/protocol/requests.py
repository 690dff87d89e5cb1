"""What users ask of the heads. Any node takes a request and forwards it to the right head."""

from datetime import datetime
from typing import Literal

import msgspec

from cellvpp.grid.ids import Axis
from cellvpp.protocol.limits import OperatorLimit
from cellvpp.protocol.model_change import ChangeOptions
from cellvpp.protocol.operator_log import Operation
from cellvpp.protocol.rankings import Criterion
from cellvpp.protocol.schedule import DEFAULT_RESOURCE, Block


class BaseRequest(msgspec.Struct, frozen=True, tag=True):
    """A request whose answer is a `Response`."""


class PostTarget(BaseRequest, frozen=True):
    """Answered by a `Report`. Exactly one of the two targets is set."""

    request_id: str
    issued_at: datetime  # UTC, for the report only; safety uses no wall clock
    export_change_mw: float | None = None
    net_export_mw: float | None = None
    client_id: str = ""  # the scope of `client_sequence`
    client_sequence: int | None = None
    seen_sequence: int | None = None  # another client's dispatch after this one is not replaced
    resource: str = DEFAULT_RESOURCE  # the scope of all identifiers and sequences above


class GetReport(BaseRequest, frozen=True):
    """Answered by a `Report`."""

    sequence: int


class ListReports(BaseRequest, frozen=True):
    """Answered by a `ReportPage`. `cursor` is the last sequence of the previous page."""

    limit: int = 100
    cursor: int | None = None
    descending: bool = False
    since: datetime | None = None
    until: datetime | None = None
    request_id: str | None = None
    resource: str = DEFAULT_RESOURCE


class ListIntervals(BaseRequest, frozen=True):
    """Answered by a `SettlementPage`. `until` defaults to now, and `since` to a day before it."""

    resource: str = DEFAULT_RESOURCE
    since: datetime | None = None
    until: datetime | None = None


class ListNewestReports(BaseRequest, frozen=True):
    """Answered by a `ReportPage` with the newest report of each resource that has feeders."""


class GetCapacity(BaseRequest, frozen=True):
    """Answered by a `Capacity`. That of `ALL_RESOURCES` ignores their reserves."""

    horizon_s: float = 0.0
    resource: str = DEFAULT_RESOURCE


class ListFeeders(BaseRequest, frozen=True):
    """Answered by a `FeederTable`."""


class GetFeeder(BaseRequest, frozen=True):
    """Answered by a `FeederView`."""

    id: int


class DerateFeeder(BaseRequest, frozen=True):
    """Scales a feeder's ratings by `factor`; 1 restores them. Answered by a `FeederView`.

    It applies only while the feeder has `rating_version`, so a late copy cannot undo a newer one.
    """

    id: int
    factor: float
    rating_version: int = 0


class GetCell(BaseRequest, frozen=True):
    """Answered by a `CellView`."""

    id: int


class GetHome(BaseRequest, frozen=True):
    """Answered by a `HomeView`."""

    id: int


class ListAnomalies(BaseRequest, frozen=True):
    """Answered by the `AnomalyList` of `element` if that is set, or else of `shard`."""

    limit: int
    shard: int = 0
    element: tuple[Axis, int] | None = None
    first_id: int | None = None  # list by id from this one, not the worst first


class ListUnresponsive(BaseRequest, frozen=True):
    """Answered by an `UnresponsivePage` of the shard that `cursor` names."""

    limit: int
    cursor: int = 0


class ConfirmDisconnection(BaseRequest, frozen=True):
    """Releases the defaults that an offline home has not replaced. Answered by a `HomeView`."""

    id: int


class RankElements(BaseRequest, frozen=True):
    """Answered by the `Ranking` of one shard."""

    shard: int
    axis: Axis
    criterion: Criterion
    limit: int


class DrainNode(BaseRequest, frozen=True):
    """Moves a node's heads and replicas away, or lets them return. Answered by a `Status`."""

    id: int
    is_drained: bool = True


class RecoverGroups(BaseRequest, frozen=True):
    """Re-forms the groups that have lost their majority permanently. Answered by a `Status`."""

    lost_nodes: list[int]


class GetModel(BaseRequest, frozen=True):
    """Answered by a `ModelView`, as are the next two requests."""


class ApplyModel(BaseRequest, frozen=True):
    """Starts a change to the model whose index has `digest`."""

    digest: str
    request_id: str
    options: ChangeOptions = ChangeOptions()


class DecideChange(BaseRequest, frozen=True):
    """Confirms a held change, or aborts a change."""

    change_id: int
    is_confirmed: bool


class ListLimits(BaseRequest, frozen=True):
    """Answered by a `LimitList`."""


class SetLimit(BaseRequest, frozen=True):
    """Answered by a `LimitView`. It cannot undo a change that followed `read_version`."""

    limit: OperatorLimit
    read_version: int  # of a `LimitList`


class DeleteLimit(BaseRequest, frozen=True):
    """Answered by a `LimitList`. It cannot lift a limit that was set after `read_version`."""

    name: str
    read_version: int


class GetSchedule(BaseRequest, frozen=True):
    """Answered by a `ScheduleView`, as are the next two requests."""

    resource: str


class SetSchedule(BaseRequest, frozen=True):
    """Replaces a resource's blocks, unless its schedule has changed since `read_version`."""

    resource: str
    blocks: tuple[Block, ...]
    read_version: int
    request_id: str  # of all copies of this request
    minimum_stored_mwh: float | None = None  # None keeps the stored one


class CancelBlock(BaseRequest, frozen=True):
    """Removes the block that is running, if any. The other fields are those of `SetSchedule`."""

    resource: str
    read_version: int
    request_id: str


class ListResources(BaseRequest, frozen=True):
    """Answered by a `ResourceList`."""


class GetResource(BaseRequest, frozen=True):
    """Answered by a `ResourceView`."""

    name: str


class SetResource(BaseRequest, frozen=True):
    """Answered by a `ResourceView`. It cannot undo a change of `name` after `read_version`."""

    name: str
    feeders: tuple[int | str, ...]  # ids or names
    read_version: int
    request_id: str  # of all copies of this request


class DeleteResource(BaseRequest, frozen=True):
    """Answered by a `ResourceList`. The fields are those of `SetResource`."""

    name: str
    read_version: int
    request_id: str


class LogOperation(BaseRequest, frozen=True):
    """Answered by its `Operation` once a majority has logged it."""

    operation: Operation


class ListOperations(BaseRequest, frozen=True):
    """Answered by an `OperationPage`. `cursor` is the last number of the previous page."""

    limit: int = 100
    cursor: int | None = None
    descending: bool = False


LimitRequest = ListLimits | SetLimit | DeleteLimit
ScheduleRequest = GetSchedule | SetSchedule | CancelBlock
ResourceRequest = ListResources | GetResource | SetResource | DeleteResource
ModelRequest = GetModel | ApplyModel | DecideChange
# These may take effect without an answer.
WriteRequest = (
    PostTarget
    | DerateFeeder
    | DrainNode
    | ConfirmDisconnection
    | ApplyModel
    | DecideChange
    | SetLimit
    | DeleteLimit
    | SetSchedule
    | CancelBlock
    | SetResource
    | DeleteResource
)
# A derate starts with `GetFeeder`, which therefore does not queue behind these.
BackgroundRead = ListFeeders | ListUnresponsive | ListAnomalies | GetCell | GetHome | RankElements
HeadRequest = (
    PostTarget
    | GetReport
    | ListReports
    | ListNewestReports
    | ListIntervals
    | GetCapacity
    | ListFeeders
    | GetFeeder
    | DerateFeeder
    | GetCell
    | GetHome
    | ListAnomalies
    | ConfirmDisconnection
    | ListUnresponsive
    | RankElements
    | ModelRequest
    | LimitRequest
    | ScheduleRequest
    | ResourceRequest
    | DrainNode
    | LogOperation
    | ListOperations
)
Request = HeadRequest | RecoverGroups


class Refusal(msgspec.Struct, frozen=True):
    """Why a request failed. Only after `outcome_unknown` may it still take effect."""

    reason: Literal[
        "invalid_request", "not_found", "conflict", "overloaded", "unavailable", "outcome_unknown"
    ]
    message: str


# A view from `cellvpp.protocol.views` as JSON, which every hop passes on unparsed, or a refusal.
Response = bytes | Refusal
