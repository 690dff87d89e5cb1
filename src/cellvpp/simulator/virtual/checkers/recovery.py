"""Liveness: once every fault is repaired, the cluster must track its target again by itself."""

import math
from collections.abc import Container, Iterator, Mapping, Sequence
from typing import Final

import numpy as np
from msgspec.structs import replace

from cellvpp.audit.deadlines import has_timely_report
from cellvpp.audit.false_report import describe_inaccuracy
from cellvpp.audit.records import Lapses, Tracking
from cellvpp.audit.run_records import DeskRecord, RunRecords
from cellvpp.audit.scoring import IntervalScore, compute_feasible_w
from cellvpp.audit.true_power import TrueInterval, compute_tolerance_w, list_true_intervals
from cellvpp.grid.model import Grid
from cellvpp.market.charger_rotation import MINIMUM_CHARGING_W
from cellvpp.numerics.arrays import BoolArray
from cellvpp.protocol.gateway_frames import Envelopes
from cellvpp.protocol.views import Status
from cellvpp.simulator.silent_homes import mark_silent_homes
from cellvpp.simulator.virtual.checkers.device_bounds import (
    measure_uncontrollable_w,
)
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.network import Packet

FINAL_PERIOD_S: Final = 12.0
# Of the feasible power. Meter and availability errors add up to 7% of a home's solar power, which
# is half of the final target, and a few dozen homes do not average them out.
_REALISTIC_ERROR_FRACTION: Final = 0.5


class PendingLeaseMonitor:
    """Finds the posts at which only polled homes can be unconfirmed, from the homes' true state.

    A lapsed polled home needs one poll to request a lease and another to fetch it, and a new head
    may not hear from it for one poll interval. Until then `unconfirmed_mw` includes its fallback.
    Add `record_post` to the observers of the desk.
    """

    def __init__(self, cluster: VirtualCluster) -> None:
        self._cluster = cluster
        desk = cluster.scenario.desk  # whose last target starts with the repair
        self._repair_index = desk.targets[-1].at_s / desk.interval_s
        self._lapsed_s: dict[int, float] = {}  # by home id; not before the repair
        self._first_round_s: dict[tuple[int, int, int], float] = {}  # by shard, epoch and version
        self._pending_until_s = -np.inf
        self.post_indices: set[int] = set()
        self.offline_cell_counts: dict[int, int] = {}  # by post
        # By post, the part of the audit's feasible decrease that no controller could have made.
        self.uncontrollable_w: dict[int, int] = {}
        cluster.network.add_observer(Envelopes, self._record_round)

    def record_post(self, post: DeskRecord) -> None:
        loop, interval_s = self._cluster.loop, self._cluster.scenario.desk.interval_s
        end_s = self._cluster.origin_s + (post.index + 1) * interval_s
        loop.call_later(max(end_s - loop.now_s, 0), self._measure_devices, post.index)
        self._record_pending_leases(post)
        self.offline_cell_counts[post.index] = _count_offline_cells(self._cluster)

    def _record_pending_leases(self, post: DeskRecord) -> None:
        now_s, fleet = self._cluster.loop.now_s, self._cluster.fleet.machine
        timing = fleet.index.timing
        if not timing.polled:
            return
        earlier_s = {} if post.index <= self._repair_index else self._lapsed_s
        self._lapsed_s, has_direct_lapse = {}, False
        for shard in fleet.simulations.values():
            is_silent = mark_silent_homes(self._cluster.scenario.field, shard.grid.homes)
            homes = np.flatnonzero(~shard.homes.leases.state.is_leased & ~is_silent)
            has_direct_lapse |= bool(shard.homes.polled.is_direct[homes].any())
            for home_id in shard.grid.ids.homes.select_ids(homes).tolist():
                self._lapsed_s[home_id] = earlier_s.get(home_id, now_s)
        timeout_s = 2 * (timing.polled.renewal_s + timing.renewal_s)
        if has_direct_lapse or now_s - min(self._lapsed_s.values(), default=now_s) > timeout_s:
            return
        newest_head_s = max(self._first_round_s.values(), default=-np.inf)
        if self._lapsed_s or now_s - newest_head_s < timing.polled.renewal_s:
            self._pending_until_s = now_s + timing.offer_validity_s
        if now_s <= self._pending_until_s:
            self.post_indices.add(post.index)

    def _measure_devices(self, post_index: int) -> None:
        simulations = self._cluster.fleet.machine.simulations.values()
        has_steps = self._cluster.scenario.field.create_model().has_ev_current_steps
        self.uncontrollable_w[post_index] = sum(
            measure_uncontrollable_w(shard.homes, has_steps, self._mark_default_homes(shard.grid))
            for shard in simulations
        )

    def _mark_default_homes(self, grid: Grid) -> BoolArray:
        other_ids = [each for own in self._cluster.scenario.resources for each in own.feeders]
        home_counts = np.diff(grid.lv.connection_start[grid.mv.connection_start])
        return np.isin(np.asarray(grid.ids.feeders), other_ids, invert=True).repeat(home_counts)

    def _record_round(self, packet: Packet) -> None:
        frame: Envelopes = packet.message
        key = frame.shard, frame.lease_id.epoch, frame.model_version
        self._first_round_s.setdefault(key, self._cluster.loop.now_s)


def _count_offline_cells(cluster: VirtualCluster) -> int:
    """Count the cells in which each home was recently offline."""
    count = 0
    for shard in cluster.fleet.machine.simulations.values():
        if churn := shard.homes.churn:
            home_start = shard.grid.lv.connection_start[:-1]
            count += int(np.logical_and.reduceat(churn.find_recently_offline(), home_start).sum())
    return count


def find_recovery_failures(
    records: RunRecords,
    scores: Sequence[IntervalScore],
    status: Status,
    pending_lease_posts: Container[int] = (),
    is_ideal_field: bool = True,
    offline_cell_counts: Mapping[int, int] | None = None,
    uncontrollable_w: Mapping[int, int] | None = None,
) -> Iterator[str]:
    """Require full reports throughout the final period, and tracking in one of its intervals.

    On a grid of a few dozen homes, one appliance can move an interval off target. In the realistic
    field, some homes are always slow or offline, and so unconfirmed. `offline_cell_counts` has,
    by post, the cells that no controller could reach. `PendingLeaseMonitor` has `uncontrollable_w`.
    """
    interval_count = round(FINAL_PERIOD_S / records.interval_s)
    posts = sorted(records.desk, key=lambda post: post.index)[-interval_count:]
    for post in posts:
        if post.report is None:
            yield f"post {post.index} has no report: {post.error}"
        elif post.report.unavailable_cell_count > (offline_cell_counts or {}).get(
            post.index, 0
        ) or (
            is_ideal_field and post.report.unconfirmed_mw and post.index not in pending_lease_posts
        ):
            yield (
                f"post {post.index} did not reach every home: unavailable_cell_count = "
                f"{post.report.unavailable_cell_count}, "
                f"unconfirmed_mw = {post.report.unconfirmed_mw}"
            )
    indices = set(_list_tracking_posts(records, is_ideal_field, uncontrollable_w or {}))
    tracking_posts = (post for post in posts if post.index in indices)
    if not any(_is_normal(records, post, scores[post.index]) for post in tracking_posts):
        yield f"none of the last {interval_count} intervals is on target: {scores[-1]}"
    for group in status.groups:
        if group.state != "healthy":
            yield f"group {group.id} is still {group.state}: {group.detail}"
    for record in {record.first_feeder: record for _, record in records.headroom}.values():
        if record.rating_factor.min() < 1:
            yield f"every derate was lifted, but rating_factor is {record.rating_factor}"


def _list_tracking_posts(
    records: RunRecords,
    is_ideal_field: bool,
    uncontrollable_w: Mapping[int, int],
) -> Iterator[int]:
    intervals, timing = list_true_intervals(records), records.timing
    # One poll reports a change, and the next fetches the terms for it.
    delay_s = 2 * timing.polled.renewal_s + timing.renewal_s if timing.polled else 0
    delay_count = math.ceil(delay_s / records.interval_s)
    for position, interval in enumerate(intervals):
        index = interval.post.index
        tracking = _keep_polled_range(intervals[max(position - delay_count, 0) : position + 1])
        tracking = replace(
            tracking,
            reachable_minimum_w=tracking.reachable_minimum_w + uncontrollable_w.get(index, 0),
        )
        feasible_w = compute_feasible_w(interval._replace(tracking=tracking))
        tolerance_w = compute_tolerance_w(feasible_w, records.resource_home_count)
        if not is_ideal_field:
            tolerance_w = max(_REALISTIC_ERROR_FRACTION * abs(feasible_w), MINIMUM_CHARGING_W)
        if abs(tracking.true_w - feasible_w) <= tolerance_w:
            yield index


def _keep_polled_range(intervals: Sequence[TrueInterval]) -> Tracking:
    """Return the last sums, with the polled range that has lasted since terms were fetched."""
    samples = [interval.tracking for interval in intervals]
    return replace(
        samples[-1],
        polled_change_minimum_w=max(each.polled_change_minimum_w for each in samples),
        polled_change_maximum_w=min(each.polled_change_maximum_w for each in samples),
        polled_net_export_minimum_w=max(each.polled_net_export_minimum_w for each in samples),
        polled_net_export_maximum_w=min(each.polled_net_export_maximum_w for each in samples),
    )


def _is_normal(records: RunRecords, post: DeskRecord, score: IntervalScore) -> bool:
    """Require a timely and accurate report, and no unforced lapse."""
    return (
        post.report is not None
        and has_timely_report(post)
        and not describe_inaccuracy(post.report, score.true_mw or 0.0, records.resource_home_count)
        and not any(
            lapses.unforced_count and lapses.time_s // records.interval_s == post.index
            for lapses in records.list_field_records(Lapses)
        )
    )
