"""P1 and P2: leases, voltages and headroom."""

from functools import partial

import numpy as np

from checks.promises.live_envelopes import DIRECTIONS, ShardEnvelopes, iterate_shards
from checks.promises.physics import find_home_phases, solve_voltages
from checks.promises.promise import (
    CLOCK_DRIFT,
    ENVELOPE_LEASE_S,
    GRANT_LEASE_S,
    LEASE_EXTENSION_S,
    LEASED,
    NEW_PLANNING,
    POLLED_TERMS,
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
    """P1: a lease echoes an earlier token, and lasts at most 48 s from it, or its polled term."""
    token_times = record.get_token_times()
    for frame in record.list_frames("Envelopes"):
        has_token = token_times.get(get_token_key(frame), np.inf) < frame.sent_s
        yield (
            has_token
            and frame["duration_s"].max() <= ENVELOPE_LEASE_S + LEASE_EXTENSION_S
            and np.max(frame.fields.get("polled_duration_s", 0)) <= POLLED_TERMS["lease_s"],
            f"lease {frame['lease_id']} of shard {frame['shard']}",
        )


def check_homes_obey_expiry(record: Record) -> Results:
    """P1: a home neither reports a lease nor follows a setpoint after its lease has expired."""
    setpoints, polls = map(record.group_frames_by_link, ("Setpoints", "Poll"))
    acknowledgements = record.group_frames("Acknowledgement")
    for shard in iterate_shards(record):
        for frame in shard.telemetry + acknowledgements[shard.id]:
            if frame["type"] == "Telemetry":
                is_acting, requests = frame["status"] == LEASED, polls[frame.link]
            else:
                is_acting = np.unpackbits(frame["acting_bits"], count=shard.grid.home_count) > 0
                requests = [
                    each for each in setpoints[frame.link] if each["lease_id"] == frame["lease_id"]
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
            time_s = np.nextafter(end_s, 0)
            yield _compare_voltages(shard, defaults_w, PLANNING_LOAD_W, time_s, is_leased=False)


def check_voltages(record: Record) -> Results:
    """P1, P2: all live envelopes together keep every AC voltage within limits at measured load."""
    for shard in iterate_shards(record):
        for time_s in (frame.sent_s for frame in shard.rounds):
            limits_w = shard.compute_live_limits(time_s, time_s)
            load_w = shard.get_measured_load_w(time_s) + LOAD_DRIFT_W
            yield _compare_voltages(shard, limits_w, load_w, time_s)


def check_lapsed_phases(record: Record) -> Results:
    """P1: with credit, voltage stays within limits if whole phases of a cell stop exporting."""
    generator = np.random.default_rng(record.settings.seed)
    for shard in iterate_shards(record):
        home_phases = find_home_phases(shard.grid).argmax(axis=1)
        for time_s in (frame.sent_s for frame in shard.rounds):
            load_w = shard.get_measured_load_w(time_s)
            is_exporting = generator.random((shard.grid.cell_count, 3)) < 0.5
            limit_w = shard.compute_live_limits(time_s, time_s)[0]
            limit_w *= is_exporting[shard.home_cells, home_phases]
            export_w = np.minimum(shard.get_preferred_w(time_s).clip(0) - load_w, limit_w)
            export_va = export_w * np.where(export_w > 0, shard.get_export_va_per_w(time_s), 1)
            export_va -= 1j * load_w * LOAD_VA_PER_W.imag
            voltages_pu = solve_voltages(shard.grid, shard.locate_cells(time_s), export_va, 0)
            lowest_pu, highest_pu = voltages_pu.min(), voltages_pu.max()
            yield (
                lowest_pu >= VOLTAGE_MIN_PU and highest_pu <= _get_voltage_max_pu(shard, time_s),
                f"{lowest_pu:.4f} to {highest_pu:.4f} pu in shard {shard.id} at {time_s:.2f} s",
            )


def check_measured_voltages(record: Record) -> Results:
    """P1: every voltage that a home reports is within limits."""
    for frame in record.list_frames("Telemetry"):
        if range_pu := frame.fields.get("voltage_range_pu"):
            yield (
                range_pu[0] >= VOLTAGE_MIN_PU and range_pu[1] <= VOLTAGE_MAX_PU,
                f"{range_pu} pu in shard {frame['shard']} at {frame.sent_s:.2f} s",
            )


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
                cells = [cell["id"] - shard.grid.first_cell for cell in view.response["cells"]]
                live_w = shard.sum_by_cell(limits_w)[:, cells].sum(axis=1)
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
            live_w = shard.sum_by_feeder(shard.compute_live_limits(time_s, time_s), time_s)
            is_over = (live_w > _compute_ratings_w(shard, factors, time_s)).any(axis=0)
            feeders = shard.grid.first_feeder + np.flatnonzero(is_over)
            yield not is_over.any(), f"feeders {feeders} at {time_s:.2f} s"


def _compare_voltages(
    shard: ShardEnvelopes,
    limits_w: np.ndarray,
    load_w: np.ndarray | int,
    time_s: float,
    is_leased: bool = True,
) -> tuple[bool, str]:
    """Solve both corners of `limits_w`, against the limits of the model active at `time_s`.

    Where load alone violates the lower limit, `limits_w` must not lower the voltage further.
    """
    export_w, import_w = limits_w
    solve_corner = partial(solve_voltages, shard.grid, shard.locate_cells(time_s))
    load_va = np.broadcast_to(load_w * LOAD_VA_PER_W, import_w.shape)
    export_va = export_w * (shard.get_export_va_per_w(time_s) if is_leased else 1)
    highest_pu = solve_corner(export_va, SOURCE_TOLERANCE_PU).max()
    lowest_pu, floor_pu = solve_corner(-import_w - load_va, -SOURCE_TOLERANCE_PU), VOLTAGE_MIN_PU
    if lowest_pu.min() < floor_pu:
        floor_pu = solve_corner(-load_va, -SOURCE_TOLERANCE_PU).clip(max=floor_pu)
    return (
        (lowest_pu >= floor_pu).all() and highest_pu <= _get_voltage_max_pu(shard, time_s),
        f"{lowest_pu.min():.4f} to {highest_pu:.4f} pu in shard {shard.id} at {time_s:.7g} s",
    )


def _get_voltage_max_pu(shard: ShardEnvelopes, time_s: float) -> float:
    return VOLTAGE_MAX_PU if time_s < shard.activated_s else NEW_PLANNING["voltage_max_pu"]


def _compute_ratings_w(
    shard: ShardEnvelopes, factors: dict[int, float], time_s: float
) -> np.ndarray:
    """No derate goes below the defaults."""
    grid, mv = shard.grid, shard.grid.mv
    rating_w = np.add.reduceat(mv.rating_va * (mv.parent < 0), mv.bus_start[:-1])
    rating_w *= mv.resistance_pu.shape[1]  # `rating_va` is per phase
    rating_w *= [factors.get(grid.first_feeder + index, 1) for index in range(grid.feeder_count)]
    return np.maximum(rating_w, shard.sum_by_feeder(shard.default_history[0][1], time_s))
