"""The values that the entries, messages and views of a model change share."""

from typing import Final, Literal, NamedTuple

import msgspec
import numpy as np

from cellvpp.numerics.arrays import Int32Array
from cellvpp.protocol.views import View

Stage = Literal["distributing", "preparing", "prepared", "activating", "active", "aborted"]
# When the new model takes effect: once it is prepared, at an operator's confirmation after that,
# or without preparation, because the network has already been switched.
Activation = Literal["when_prepared", "on_confirmation", "at_once"]

MAX_NAMED_HOME_COUNT: Final = 100


class ModelId(NamedTuple):
    """One model version."""

    version: int
    digest: str  # of its index; empty for the first version, which the cluster file names


FIRST_MODEL: Final = ModelId(1, "")


class MovedHomes(NamedTuple):
    """Homes that change shard, with a default and a largest lease in each direction."""

    ids: Int32Array
    defaults_w: Int32Array  # (2, homes)
    charges_w: Int32Array  # (2, homes) at least `defaults_w`


NO_MOVED_HOMES: Final = MovedHomes(np.zeros(0, np.int32), *np.zeros((2, 2, 0), np.int32))


class AssumedCharges(NamedTuple):
    """The most that homes may hold from another shard, which has not reported their charges."""

    homes: MovedHomes
    may_be_slow: bool  # the leases may be those of polled homes


class BlockingHome(msgspec.Struct, frozen=True):
    """A home that may still hold a limit for which the new model has no capacity."""

    id: int
    name: str
    is_removed: bool


class ChangeOptions(msgspec.Struct, frozen=True):
    """What the operator decided about one change."""

    activation: Activation = "when_prepared"
    are_removed_homes_disconnected: bool = False
    timeout_s: float | None = None  # of distribution and of preparation; by default from the leases


class ChangeView(View, frozen=True, kw_only=True):
    """The progress or the result of the newest change."""

    id: int
    version: int
    digest: str
    stage: Stage
    activation: Activation
    finished_shard_count: int  # in this stage
    blocking_home_count: int
    blocking_homes: list[BlockingHome]  # at most 100
    error: str | None  # why the change was aborted
    unready_gateways: list[int]  # that have yet to load the model
    silent_gateways: tuple[int, ...] = ()  # of the awaited shards that have made no offer
    id_wait_s: int = 0  # until no restore could repeat the ids of its new elements


class ModelView(View, frozen=True, kw_only=True):
    """The active model version, and the newest change."""

    version: int
    digest: str
    shard_count: int
    feeder_count: int
    cell_count: int
    home_count: int
    change: ChangeView | None
    next_version: int = 0  # that a new model must have; it jumps after a restart of the cluster
