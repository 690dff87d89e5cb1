"""P1 and P2: leases, voltages and headroom."""

import numpy as np

from checks.promises.live_envelopes import DIRECTIONS, ShardEnvelopes, iterate_shards
from checks.promises.physics import solve_voltages
from checks.promises.promise import (
    CLOCK_DRIFT,
    ENVELOPE_LEASE_S,
    GRANT_LEASE_S,
    LEASE_EXTENSION_S,
    LEASED,
    NEW_PLANNING,
    OFFLINE,
    SETTLE_S,
    Results,
)
from checks.promises.record import Record, get_token_key

VOLTAGE_MIN_PU = 0.94
VOLTAGE_MAX_PU = 1.10
SOURCE_TOLERANCE_PU = 0.005
LOAD_VA_PER_W = 1 + 1j * np.tan(np.arccos(0.95))
PLANNING_LOAD_W = 1700  # per home, inside the planning bound
LOAD_DRIFT_W = 200  # per home, inside the change bound


def check_lease_terms(record: Record) -> Results:
    """P1: a lease echoes an earlier token, and lasts at most 48 s from it."""
    token_times = record.get_token_times()
    for frame in record.list_frames("Envelopes"):
        has_token = token_times.get(get_token_key(frame), np.inf) < frame.sent_s
        yield (
            has_token and frame["duration_s"].max() <= ENVELOPE_LEASE_S + LEASE_EXTENSION_S,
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
            if not record.settings.is_ideal and "reading_age_ms" in frame.fields:
                # Over a slow link, a home's newest answer can be to an earlier poll.
                asked_s = np.minimum(asked_s, frame.sent_s - frame["reading_age_ms"] / 1e3)
            count = (is_acting & ~shard.find_leased_homes(frame.sent_s, asked_s)).sum()
            yield count == 0, f"{count} homes of shard {shard.id} at {frame.sent_s:.2f} s"


def check_default_voltages(record: Record) -> Results:
    """P1: all defaults that homes may hold keep every AC voltage within limits at planned load."""
    for shard in iterate_shards(record):
        end_times_s = [time_s for time_s, _ in shard.default_history[1:]] + [np.inf]
        for (_, defaults_w), end_s in zip(shard.default_history, end_times_s, strict=True):
            yield _compare_voltages(shard, defaults_w, PLANNING_LOAD_W, np.nextafter(end_s, 0))


def check_voltages(record: Record) -> Results:
    """P1, P2: all live envelopes together keep every AC voltage within limits at measured load."""
    for shard in iterate_shards(record):
        load_w = np.zeros(shard.grid.home_count)
        for frame in sorted(shard.rounds + shard.telemetry, key=lambda frame: frame.sent_s):
            if frame["type"] == "Telemetry":
                load_w = np.where(frame["status"] == OFFLINE, load_w, frame["load_w"].clip(0))
            else:
                limits_w = shard.compute_live_limits(frame.sent_s, frame.sent_s)
                yield _compare_voltages(shard, limits_w, load_w + LOAD_DRIFT_W, frame.sent_s)


def check_model_activation(record: Record) -> Results:
    """Every shard activates the new model, and only once its live envelopes and defaults fit it."""
    for shard in iterate_shards(record):
        yield shard.activated_s < np.inf, f"shard {shard.id} never polled with the new version"
        limits_w = shard.compute_live_limits(shard.activated_s, shard.activated_s)
        yield _compare_voltages(shard, limits_w, 0, shard.activated_s)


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
    field_model = record.settings.field_model
    lease_s = GRANT_LEASE_S[field_model] + LEASE_EXTENSION_S
    pending_s = (lease_s + SETTLE_S[field_model]) * (1 + 2 * CLOCK_DRIFT)
    derates = [
        (each.finished_s + pending_s, each.response["id"], each.body["factor"])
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


def _compare_voltages(
    shard: ShardEnvelopes, limits_w: np.ndarray, load_w: np.ndarray | int, time_s: float
) -> tuple[bool, str]:
    """Solve both corners of `limits_w`, against the limits of the model active at `time_s`."""
    export_w, import_w = limits_w
    import_va = import_w + load_w * LOAD_VA_PER_W
    highest_pu = solve_voltages(shard.grid, export_w, SOURCE_TOLERANCE_PU).max()
    lowest_pu = solve_voltages(shard.grid, -import_va, -SOURCE_TOLERANCE_PU).min()
    limit_pu = VOLTAGE_MAX_PU if time_s < shard.activated_s else NEW_PLANNING["voltage_max_pu"]
    return (
        lowest_pu >= VOLTAGE_MIN_PU and highest_pu <= limit_pu,
        f"{lowest_pu:.4f} to {highest_pu:.4f} pu in shard {shard.id} at {time_s:.2f} s",
    )


def _compute_ratings_w(shard: ShardEnvelopes, factors: dict[int, float]) -> np.ndarray:
    """No derate goes below the defaults."""
    grid, mv = shard.grid, shard.grid.mv
    rating_w = np.add.reduceat(mv.rating_va * (mv.parent < 0), mv.bus_start[:-1])
    rating_w *= [factors.get(grid.first_feeder + index, 1) for index in range(grid.feeder_count)]
    return np.maximum(rating_w, shard.sum_by_feeder(shard.default_history[0][1]))
