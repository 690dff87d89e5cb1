"""P1 and P2: leases and headroom."""

from functools import partial
from itertools import product

import numpy as np

from checks.promises.live_envelopes import DIRECTIONS, ShardEnvelopes, iterate_shards
from checks.promises.promise import (
    CLOCK_DRIFT,
    ENVELOPE_LEASE_S,
    GRANT_LEASE_S,
    LEASE_EXTENSION_S,
    LEASED,
    POLLED_TERMS,
    SETTLE_S,
    Results,
)
from checks.promises.record import UNKNOWN, Frame, Record, get_token_key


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
    """P1: a home neither reports a lease nor follows a setpoint after its lease has expired.

    A new answer with an unchanged value looks like a repeat in the frames. So the fleets' audit
    compares every answer with the home's deadline, at the time of the answer.
    """
    for violation in record.expiry_violations:
        yield False, violation
    setpoints, polls = map(record.group_frames_by_link, ("Setpoints", "Poll"))
    acknowledgements = record.group_frames("Acknowledgement")
    clock_offsets_s = _estimate_clock_offsets_s(record)
    for shard in iterate_shards(record):
        for frame in shard.telemetry + acknowledgements[shard.id]:
            if frame["type"] == "Telemetry":
                is_acting = frame["status"] == LEASED
                asked_s = _get_newest_delivery_s(polls[frame.link], frame)
            else:
                is_acting = _unpack_bits(frame, "acting_bits", shard)
                same_dispatch = partial(_select_same_dispatch, frame)
                asked_s = _get_newest_delivery_s(same_dispatch(setpoints[frame.link]), frame)
                earlier = same_dispatch(acknowledgements[shard.id])
                # Acknowledgements are cumulative, so an answer is checked in its first frame. In
                # the ideal field every home answers every revision, so none is a repeat.
                if earlier and not record.settings.is_ideal:
                    is_repeat = _unpack_bits(earlier[-1], "acting_bits", shard)
                    if "changed_bits" in frame.fields:
                        is_repeat &= ~_unpack_bits(frame, "changed_bits", shard)
                    is_acting &= ~is_repeat
            if not record.settings.is_ideal and "reading_age_ms" in frame.fields:
                # Over a slow link, a home's newest answer can be to an earlier poll.
                token_s = frame["token"][1] + clock_offsets_s[frame["token"][0]]
                asked_s = np.minimum(asked_s, token_s - frame["reading_age_ms"] / 1e3)
            count = (is_acting & ~shard.find_leased_homes(frame.sent_s, asked_s)).sum()
            yield count == 0, f"{count} homes of shard {shard.id} at {frame.sent_s:.2f} s"


def check_lapse_raises_no_limit(record: Record) -> Results:
    """P1: a lease below a home's default also lowers that default."""
    for shard in iterate_shards(record):
        for frame, name in product(shard.rounds, DIRECTIONS):
            default_w = frame.fields.get(f"default_{name}_w")
            if default_w is None:
                default_w = shard.get_reported_default_w(name, frame.sent_s)
            is_leased = frame["export_limit_w"] != UNKNOWN
            count = (is_leased & (frame[f"{name}_limit_w"] < default_w)).sum()
            yield count == 0, f"{count} {name} limits of shard {shard.id} at {frame.sent_s:.2f} s"


def check_published_headroom(record: Record) -> Results:
    """P2: the live envelopes of all epochs fit the headroom that the API shows."""
    views = [
        each
        for each in record.exchanges
        if each.path.startswith("/v1/feeders/") and "/history" not in each.path
    ]
    for shard in iterate_shards(record):
        for view in views:
            feeder = view.response["id"] - shard.grid.first_feeder if view.status == 200 else -1
            if 0 <= feeder < shard.grid.feeder_count:
                limits_w = shard.compute_live_limits(view.started_s, view.finished_s)
                cells = [cell["id"] - shard.grid.first_cell for cell in view.response["cells"]]
                live_w = shard.sum_by_cell(limits_w)[:, cells].sum(axis=1)
                # A view can span the activation that moves a cell.
                has_all_cells = any(
                    set(cells) == set(np.flatnonzero(shard.locate_feeders(time_s) == feeder))
                    for time_s in (0, np.inf)
                )
                headroom_w = [round(1e6 * view.response[f"{d}_headroom_mw"]) for d in DIRECTIONS]
                yield (
                    has_all_cells and (live_w <= headroom_w).all(),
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


def _get_newest_delivery_s(requests: list[Frame], answer: Frame) -> float:
    return max(each.delivered_s for each in requests if each.delivered_s < answer.sent_s)


def _select_same_dispatch(acknowledgement: Frame, frames: list[Frame]) -> list[Frame]:
    """Return the earlier `frames` with the link and the `lease_id` of `acknowledgement`."""
    key = acknowledgement.link, acknowledgement["lease_id"]
    return [
        each
        for each in frames
        if (each.link, each["lease_id"]) == key and each.sent_s < acknowledgement.sent_s
    ]


def _unpack_bits(frame: Frame, name: str, shard: ShardEnvelopes) -> np.ndarray:
    return np.unpackbits(frame[name], count=shard.grid.home_count) > 0


def _estimate_clock_offsets_s(record: Record) -> dict[int, float]:
    """Return the recorder's time less each gateway's, by boot id, from the fastest frame."""
    frames = record.list_frames("Telemetry")
    offsets_s = [(frame["token"][0], frame.sent_s - frame["token"][1]) for frame in frames]
    return dict(sorted(offsets_s, reverse=True))


def _compute_ratings_w(
    shard: ShardEnvelopes, factors: dict[int, float], time_s: float
) -> np.ndarray:
    """No derate goes below the defaults."""
    grid, mv = shard.grid, shard.grid.mv
    rating_w = np.add.reduceat(mv.rating_va * (mv.parent < 0), mv.bus_start[:-1])
    rating_w *= mv.resistance_pu.shape[1]  # `rating_va` is per phase
    rating_w *= [factors.get(grid.first_feeder + index, 1) for index in range(grid.feeder_count)]
    return np.maximum(rating_w, shard.sum_by_feeder(shard.default_history[0][1], time_s))
