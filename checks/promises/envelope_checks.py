"""P1 and P2: leases, voltages and headroom."""

import numpy as np

from checks.promises.live_envelopes import DIRECTIONS, ShardEnvelopes, iterate_shards
from checks.promises.physics import solve_voltages
from checks.promises.promise import (
    CLOCK_DRIFT,
    ENVELOPE_LEASE_S,
    GRANT_LEASE_S,
    LEASED,
    SETTLE_S,
    Results,
)
from checks.promises.record import Record, get_token_key

VOLTAGE_LIMITS_PU = 0.94, 1.10
SOURCE_TOLERANCE_PU = 0.005
LOAD_VA = 1700 * (1 + 1j * np.tan(np.arccos(0.95)))  # per home, inside the planning bound
DERATE_PENDING_S = (GRANT_LEASE_S + SETTLE_S) * (1 + 2 * CLOCK_DRIFT)


def check_lease_terms(record: Record) -> Results:
    """P1: a lease echoes an earlier token, and lasts at most 12 s from it."""
    token_times = record.get_token_times()
    for frame in record.list_frames("Envelopes"):
        has_token = token_times.get(get_token_key(frame), np.inf) < frame.sent_s
        yield (
            has_token and frame["duration_s"].max() <= ENVELOPE_LEASE_S,
            f"lease {frame['lease_id']} of shard {frame['shard']}",
        )


def check_homes_obey_expiry(record: Record) -> Results:
    """P1: a home neither reports a lease nor follows a setpoint after its lease has expired."""
    setpoints, acknowledgements = map(record.group_frames, ("Setpoints", "Acknowledgement"))
    polls = record.group_frames("Poll")
    for shard in iterate_shards(record):
        for frame in shard.telemetry + acknowledgements[shard.id]:
            if frame["type"] == "Telemetry":
                is_acting, requests = frame["status"] == LEASED, polls[shard.id]
            else:
                is_acting = np.unpackbits(frame["acting_bits"], count=shard.grid.home_count) > 0
                requests = [
                    each for each in setpoints[shard.id] if each["lease_id"] == frame["lease_id"]
                ]
            asked_s = max(each.delivered_s for each in requests if each.delivered_s < frame.sent_s)
            count = (is_acting & ~shard.find_leased_homes(frame.sent_s, asked_s)).sum()
            yield count == 0, f"{count} homes of shard {shard.id} at {frame.sent_s:.2f} s"


def check_voltages(record: Record) -> Results:
    """P1, P2: the defaults and all live envelopes together keep every AC voltage within limits."""
    for shard in iterate_shards(record):
        for time_s in [0, *(frame.sent_s for frame in shard.rounds)]:
            export_w, import_w = shard.compute_live_limits(time_s, time_s)
            highest_pu = solve_voltages(shard.grid, export_w, SOURCE_TOLERANCE_PU).max()
            lowest_pu = solve_voltages(shard.grid, -import_w - LOAD_VA, -SOURCE_TOLERANCE_PU).min()
            yield (
                VOLTAGE_LIMITS_PU[0] <= lowest_pu and highest_pu <= VOLTAGE_LIMITS_PU[1],
                f"{lowest_pu:.4f} to {highest_pu:.4f} pu in shard {shard.id} at {time_s:.2f} s",
            )


def check_published_headroom(record: Record) -> Results:
    """P2: the live envelopes of all epochs fit the headroom that the API shows."""
    views = [each for each in record.exchanges if each.path.startswith("/v1/feeders/")]
    for shard in iterate_shards(record):
        for view in views:
            feeder = view.response["id"] - shard.grid.first_feeder if view.status == 200 else -1
            if 0 <= feeder < shard.grid.feeder_count:
                limits_w = shard.compute_live_limits(view.started_s, view.finished_s)
                live_w = shard.sum_by_feeder(limits_w)[:, feeder]
                headroom_w = [round(1e6 * view.response[f"{d}_headroom_mw"]) for d in DIRECTIONS]
                yield (
                    (live_w <= headroom_w).all(),
                    f"{view.path} at {view.started_s:.2f} s: {live_w} W live, {headroom_w} W shown",
                )


def check_feeder_ratings(record: Record) -> Results:
    """P2: the live envelopes fit the feeder's rating, and a derate after one grant lease."""
    derates = [
        (each.finished_s + DERATE_PENDING_S, each.response["id"], each.body["factor"])
        for each in record.exchanges
        if each.path.endswith("/derate") and each.status == 200
    ]
    for shard in iterate_shards(record):
        for time_s in [frame.sent_s for frame in shard.rounds] + [each[0] for each in derates]:
            factors = {feeder: factor for due_s, feeder, factor in derates if due_s <= time_s}
            live_w = shard.sum_by_feeder(shard.compute_live_limits(time_s, time_s))
            is_over = (live_w > _compute_ratings_w(shard, factors)).any(axis=0)
            feeders = shard.grid.first_feeder + np.flatnonzero(is_over)
            yield not is_over.any(), f"feeders {feeders} at {time_s:.2f} s"


def _compute_ratings_w(shard: ShardEnvelopes, factors: dict[int, float]) -> np.ndarray:
    """No derate goes below the defaults."""
    grid, mv = shard.grid, shard.grid.mv
    rating_w = np.add.reduceat(mv.rating_va * (mv.parent < 0), mv.bus_start[:-1])
    rating_w *= [factors.get(grid.first_feeder + index, 1) for index in range(grid.feeder_count)]
    return np.maximum(rating_w, shard.sum_by_feeder(shard.defaults_w))
