"""Where each resource's feeders are in the active model, and a view of their offers."""

from collections.abc import Callable, Iterable, Mapping
from typing import Any, Final, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from cellvpp.control.estimation.children import OfferTable
from cellvpp.grid.ids import ABSENT
from cellvpp.market.endurance import (
    compute_discharged_wh,
    compute_spare_energy_wh,
    limit_to_reserve,
)
from cellvpp.market.offers import Offers, map_fields, scale_battery_offers, sum_rows
from cellvpp.model.index import ModelIndex
from cellvpp.numerics.arrays import BoolArray, Float64Array, Int64Array, Selection
from cellvpp.protocol.entries import ResourceChange, ShardMembers
from cellvpp.protocol.forecast import Estimate, Forecast
from cellvpp.protocol.schedule import DEFAULT_RESOURCE

_Record = TypeVar("_Record", bound=tuple[NDArray[Any], ...])


class Region:
    """A resource numbers its own feeders and shards from 0, in the order of the plant's."""

    def __init__(self, name: str, members: BoolArray, index: ModelIndex) -> None:
        """`members` marks at least one of the plant's feeders."""
        self.name, self.members, self.is_whole = name, members, bool(members.all())
        self.positions = positions = np.flatnonzero(members)
        is_contiguous = positions[-1] - positions[0] == len(positions) - 1  # a slice copies nothing
        self.rows: Selection = (
            slice(positions[0], positions[-1] + 1) if is_contiguous else positions
        )
        self.feeder_ids = np.asarray(index.ids.feeders)[self.rows]
        masks = [(each, members[index.get_positions(each, "feeders")]) for each in index.shards]
        self.shards = [shard for shard, mask in masks if mask.any()]
        self.shard_indices = {shard.id: number for number, shard in enumerate(self.shards)}
        # By shard: the feeders of it that the resource has, or None for all; and their rows.
        self.shard_members = [None if mask.all() else mask for _, mask in masks if mask.any()]
        stops = np.cumsum([mask.sum() for _, mask in masks if mask.any()]).tolist()
        self.feeders = [slice(*each) for each in zip([0, *stops], stops, strict=False)]
        home_counts = np.diff(index.layout.home_start[index.layout.cell_start])[self.rows]
        self.home_count = int(home_counts.sum())
        self.shard_home_counts = [int(home_counts[each].sum()) for each in self.feeders]

    def list_shard_members(self) -> tuple[ShardMembers, ...]:
        parts = zip(
            self.shards, self.shard_members, self.feeders, self.shard_home_counts, strict=True
        )
        return tuple(
            ShardMembers(
                shard.id,
                None if members is None else tuple(sorted(self.feeder_ids[rows].tolist())),
                home_count,
            )
            for shard, members, rows, home_count in parts
        )

    def select_shard_rows(self, shard: int, record: _Record) -> _Record:
        """Return the resource's rows of `record`, which has those of its `shard`."""
        members = self.shard_members[shard]
        return record if members is None else map_fields(lambda values: values[members], record)

    def has_shard_members(self, shard: int, members: BoolArray | None) -> bool:
        own = self.shard_members[shard]
        if own is None or members is None:
            return own is members
        return own.tobytes() == members.tobytes()  # each resource compares each baseline's members

    def expand_rows(self, values: NDArray[Any]) -> NDArray[Any]:
        """Return `values` in the rows of the plant, with zeros for other resources."""
        expanded = np.zeros(len(self.members), values.dtype)
        expanded[self.rows] = values
        return expanded


class Reserve(NamedTuple):
    """The energy that a resource's batteries keep, and the time for which terms may draw on it."""

    get_energy_wh: Callable[[], float]
    compute_commitment_s: Callable[[], float]


NO_RESERVE: Final = Reserve(lambda: 0.0, lambda: 0.0)


class _SpareEnergy(NamedTuple):
    """What batteries stored above `reserve_wh` when a plan was made."""

    reserve_wh: float
    spare_wh: float
    expiry_s: float


class RegionOffers:
    """An `OfferTable` of one resource's feeders, less what its energy reserve withholds.

    Unreachable feeders of other resources are not estimated, so they cost no time.
    """

    def __init__(
        self, table: OfferTable, region: Region, reserve: Reserve, validity_s: float
    ) -> None:
        """`validity_s` is the time for which a plan's setpoints can draw on the reserve."""
        self._validity_s = validity_s
        self._table, self._region, self._rows = table, region, region.rows
        self._get_reserve_wh, self._compute_commitment_s = reserve
        self._spare = _SpareEnergy(0.0, 0.0, -np.inf)
        self._selected: tuple[int | None, Offers] | None = None  # with the table's version
        self._totals: tuple[Offers, Offers] | None = None  # some offers, and their sums
        self.cell_counts, self.home_counts = (
            table.cell_counts[region.rows],
            table.home_counts[region.rows],
        )

    def hold_spare_energy(self, now_s: float, expiry_s: float) -> None:
        """Call this for each plan. Corrections would otherwise follow energy that no report has."""
        if reserve_wh := self._get_reserve_wh():
            spare_wh = self._compute_spare_wh(self.get_unreserved_offers(now_s), reserve_wh, now_s)
            self._spare = _SpareEnergy(reserve_wh, spare_wh, expiry_s)

    def get_offers(self, now_s: float) -> Offers:
        offers = self.get_unreserved_offers(now_s)
        if reserve_wh := self._get_reserve_wh():
            fraction, sustained_w = self._limit_to_reserve(offers, reserve_wh, now_s)
            available_w = scale_battery_offers(offers.available_w, fraction)
            return offers._replace(available_w=available_w, sustained_w=sustained_w)
        return offers

    def get_unreserved_offers(self, now_s: float) -> Offers:
        version = self._table.get_version(now_s, self._rows)
        if version is None or not self._selected or self._selected[0] != version:
            self._selected = version, self._table.get_offers(now_s, self._rows)
        return self._selected[1]

    def sum_offers(self, offers: Offers) -> Offers:
        """Return `sum_rows(offers)`, which stays the same while `get_offers` returns one object."""
        if not self._totals or self._totals[0] is not offers:
            self._totals = offers, sum_rows(offers)
        return self._totals[1]

    def compute_battery_fraction(self, now_s: float) -> float:
        """Return `PlanTerms.battery_fraction`."""
        if reserve_wh := self._get_reserve_wh():
            return self._limit_to_reserve(self.get_unreserved_offers(now_s), reserve_wh, now_s)[0]
        return 1.0

    def get_available_w(self, now_s: float) -> Int64Array:
        available_w = self._table.get_available_w(now_s, self._rows)
        return scale_battery_offers(available_w, self.compute_battery_fraction(now_s))

    def compute_forecast(
        self, now_s: float, times_s: Float64Array, is_prediction: bool = False
    ) -> Forecast:
        return self._table.compute_forecast(now_s, times_s, is_prediction, self._rows)

    def find_reachable(self, now_s: float) -> BoolArray:
        return self._table.find_reachable(now_s, self._rows)

    def find_available(self, now_s: float) -> BoolArray:
        return self._table.find_available(now_s, self._rows)

    def withdraw_offers(self, feeders: slice) -> None:
        self._table.withdraw_offers(self._locate_rows(feeders))

    def record_shares(
        self, feeders: slice, share_w: Int64Array, expiry_s: float, now_s: float
    ) -> None:
        self._table.record_shares(self._locate_rows(feeders), share_w, expiry_s, now_s)

    def complete_estimate(
        self, estimate: Estimate, has_answered: BoolArray, end_s: float, expiry_s: float
    ) -> None:
        self._table.complete_estimate(estimate, has_answered, end_s, expiry_s, self._rows)

    def _limit_to_reserve(
        self, offers: Offers, reserve_wh: float, now_s: float
    ) -> tuple[float, Int64Array]:
        is_held = self._spare.reserve_wh == reserve_wh and now_s < self._spare.expiry_s
        spare_wh = (
            self._spare.spare_wh if is_held else self._compute_spare_wh(offers, reserve_wh, now_s)
        )
        return limit_to_reserve(offers, spare_wh, self._validity_s)

    def _compute_spare_wh(self, offers: Offers, reserve_wh: float, now_s: float) -> float:
        """Return the energy above the reserve, less that of the terms that polled homes hold."""
        if commitment_s := self._compute_commitment_s():
            # `committed_w` has each home's largest change, which may be that of a later charge.
            running_w = self.compute_forecast(now_s, np.array([now_s])).polled_w[:, 0]
            held_w = np.maximum(offers.committed_w, running_w).clip(0).sum()
            reserve_wh += compute_discharged_wh(float(held_w), commitment_s)
        return compute_spare_energy_wh(offers, reserve_wh)

    def _locate_rows(self, feeders: slice) -> Selection:
        return feeders if self._region.is_whole else self._region.positions[feeders]


def find_split_resource(changes: Iterable[ResourceChange], index: ModelIndex) -> str | None:
    """Describe a resource that would lose homes in `index` although no cell has been moved."""
    for change in changes:
        if split_ids := set(change.feeder_ids or ()).intersection(index.split_feeder_ids):
            return (
                f"resource {change.name} has feeder {min(split_ids)}, a line of which becomes "
                "another feeder and would leave it; remove the feeder from the resource first"
            )
    return None


def mark_feeders(index: ModelIndex, feeder_ids: Iterable[int]) -> BoolArray:
    """Mark those of `feeder_ids` that the model has."""
    positions = index.ids.feeders.find_positions(np.fromiter(feeder_ids, np.int32))
    members = np.zeros(len(index.ids.feeders), np.bool_)
    members[positions[positions != ABSENT]] = True
    return members


def mark_members(name: str, changes: Mapping[str, ResourceChange], index: ModelIndex) -> BoolArray:
    """Mark the feeders of the resource `name`. The default one has those that no other has."""
    if name != DEFAULT_RESOURCE:
        return mark_feeders(index, changes[name].feeder_ids or ())
    return ~mark_feeders(index, (each for one in changes.values() for each in one.feeder_ids or ()))
