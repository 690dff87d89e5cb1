"""P4: reports agree with themselves and with what homes confirmed, and targets expire."""

from collections import defaultdict
from functools import cache
from itertools import pairwise, product

import numpy as np

from checks.promises.live_envelopes import DIRECTIONS, ShardEnvelopes, iterate_shards
from checks.promises.promise import (
    CLOCK_DRIFT,
    INTERVAL_S,
    LAPSED,
    ROUNDING_MW,
    Results,
    compute_tolerance_mw,
)
from checks.promises.record import Frame, Record, get_token_key

REORDERING_S = 0.5  # by which a message on another connection can overtake a frame
# A plan counts leases that expire within 4.5 s, and the slowest clock ends one up to 1 s later.
LOOKAHEAD_S = INTERVAL_S + 1.5


def check_report_arithmetic(record: Record) -> Results:
    """P4: the shortfall, its causes and the overshoot follow from the other fields."""
    for report in record.history:
        causes_mw = report["shortfall_by_cause_mw"].values()
        lowest_mw, highest_mw = report["expected_range_mw"]
        shortfall_mw, overshoot_mw = _compute_deviation_mw(report)
        # Doubt beyond the precision raises the shortfall, at most to that of the range's end.
        sign = np.sign(report["target_mw"])
        worst_mw = sign * (report["target_mw"] - (lowest_mw if sign > 0 else highest_mw))
        if (target_mw := report["target_net_export_mw"]) is not None:
            worst_mw = max(abs(end_mw - target_mw) for end_mw in report["net_export_range_mw"])
        is_consistent = (
            min(*causes_mw, report["overshoot_mw"]) >= 0
            and abs(sum(causes_mw) - report["shortfall_mw"]) < ROUNDING_MW
            and lowest_mw <= report["expected_mw"] <= highest_mw
            and shortfall_mw - ROUNDING_MW < report["shortfall_mw"]
            and report["shortfall_mw"] < max(shortfall_mw, worst_mw) + ROUNDING_MW
            and abs(report["overshoot_mw"] - overshoot_mw) < ROUNDING_MW
            and bool(report["unavailable_cell_count"]) == bool(report["affected_feeders"])
        )
        yield (
            is_consistent,
            (
                f"report {report['sequence']}: delivered {report['delivered_mw']}, "
                f"range {lowest_mw:.3f} to {highest_mw:.3f} MW"
            ),
        )


def check_delivered_power(record: Record) -> Results:
    """P4: `confirmed_mw` counts only what homes had confirmed by the time of the report."""
    confirmed_w = defaultdict(lambda: defaultdict(lambda: [0]))
    answered_s = record.get_answer_times()
    for frame in record.list_frames("Acknowledgement"):
        if frame.sent_s < answered_s.get(sequence := frame["lease_id"][1], np.inf):
            confirmed_w[sequence][frame.link].append(frame["total_w"])
    for report in record.history:
        shards_w, reported_w = (
            confirmed_w[report["sequence"]].values(),
            1e6 * report["confirmed_mw"],
        )
        lowest_w, highest_w = sum(map(min, shards_w)), sum(map(max, shards_w))
        yield (
            lowest_w <= round(reported_w) <= highest_w,
            f"report {report['sequence']}: {reported_w:.0f} W, not {lowest_w} to {highest_w}",
        )


def check_shortfall_is_explicit(record: Record) -> Results:
    """P4: the setpoints in force, older ones included, plus the fallback are in its range."""
    acknowledgements, expiries_s = record.group_frames("Acknowledgement"), _get_expiries_s(record)
    home_count = record.count_elements("status")
    answered_s, shards = record.get_answer_times(), list(iterate_shards(record))
    for report in record.history:
        sequence = report["sequence"]
        issued_s = record.get_issue_time_s(report)
        if answered_s.get(sequence, float("inf")) > issued_s + 4:
            continue  # no desk received it within its interval
        changes_w = [
            _list_changes_in_force_w(
                shard, acknowledgements[shard.id], expiries_s, sequence, answered_s[sequence]
            )
            for shard in shards
        ]
        lowest_mw, highest_mw = report["expected_range_mw"]
        in_force_mw = min(
            (report["fallback_mw"] + sum(shards_w) / 1e6 for shards_w in product(*changes_w)),
            key=lambda total_mw: abs(total_mw - (lowest_mw + highest_mw) / 2),
        )
        tolerance_mw = compute_tolerance_mw(in_force_mw, home_count)
        yield (
            lowest_mw - tolerance_mw <= in_force_mw <= highest_mw + tolerance_mw,
            (
                f"report {sequence} at {issued_s:.2f} s: {in_force_mw:.3f} MW in force, "
                f"reported {lowest_mw:.3f} to {highest_mw:.3f} MW"
            ),
        )


def compute_rebound_range_mw(record: Record) -> tuple[float, float]:
    """No frame shows the rebound, and it grows between reports: so twice the run's extremes."""
    rebounds_mw = [0.0, *(report.get("rebound_mw") or 0.0 for report in record.history)]
    return 2 * min(rebounds_mw), 2 * max(rebounds_mw)


def check_metered_power(record: Record) -> Results:
    """`metered_mw` and `metered_home_fraction` are the sums of the same shards' readings."""
    # By sequence and link. A gateway can send another reading to a new head.
    rows, home_count = defaultdict(lambda: defaultdict(set)), record.count_elements("status")
    for frame in record.list_frames("MeterReading"):
        row = frame["total_w"] / 1e6, frame["home_count"].sum() / home_count
        rows[frame["sequence"]][frame.link].add(row)
    rebound_mw = compute_rebound_range_mw(record)
    for report in record.history:
        metered_mw, fraction = report["metered_mw"], report["metered_home_fraction"]
        if metered_mw is not None:
            yield (
                any(
                    _is_subset_sum(np.array(choice), np.array([metered_mw, fraction]), rebound_mw)
                    for choice in product(*rows[report["sequence"]].values())
                ),
                f"report {report['sequence']}: no sum is {metered_mw} MW from {fraction:.2%}",
            )


def check_setpoints_fit_target(record: Record) -> Results:
    """P4: setpoints and their corrections never pass a target by more than opposing lapses."""
    frames, list_shards = defaultdict(list), cache(lambda: list(iterate_shards(record)))
    for frame in record.list_frames("Setpoints"):
        frames[frame["lease_id"][1]].append(frame)
    rebound_mw = compute_rebound_range_mw(record)
    for previous, report in pairwise([record.history[0], *record.history]):
        target_mw, sent = report["target_mw"], frames[report["sequence"]]
        if not (target_mw and sent):
            continue
        sign, issued_s = int(np.sign(target_mw)), record.get_issue_time_s(report)
        total_w = max(sign * total_w for total_w in _list_totals_in_force_w(sent))
        # Reports give the lapses at the start and the end of the interval. Any later are bounded.
        fallbacks_mw = [previous["fallback_mw"], report["fallback_mw"], report["unconfirmed_mw"]]
        opposing_mw = max(0, *(-sign * fallback_mw for fallback_mw in fallbacks_mw))
        if sent[-1].sent_s > issued_s + INTERVAL_S:
            period_s = issued_s, sent[-1].sent_s + LOOKAHEAD_S
            opposing_mw += (
                sum(_bound_pending_w(each, *period_s) for each in list_shards())[int(sign < 0)]
                / 1e6
            )
        if any(fallbacks_mw):  # the weather moves a lapse between two corrections
            opposing_mw += compute_tolerance_mw(opposing_mw, record.count_elements("status"))
        opposing_mw += max(-sign * each for each in rebound_mw)
        yield (
            total_w / 1e6 <= abs(target_mw) + opposing_mw + ROUNDING_MW,
            f"dispatch {report['sequence']}: {total_w} W of setpoints for {target_mw} MW",
        )


def check_fallback_has_lapses(record: Record) -> Results:
    """P4: `fallback_mw` is at most the former limits of the homes without a live lease."""
    ends_s = [_get_lookahead_end_s(record, report) for report in record.history]
    bounds_w = np.zeros((len(ends_s), 2))
    for shard in iterate_shards(record):
        limits_w = _find_largest_limits_w(shard.rounds)
        for report, end_s, bound_w in zip(record.history, ends_s, bounds_w, strict=True):
            # A head learns that a lapse has ended only from the next telemetry.
            known_s = record.get_issue_time_s(report) - INTERVAL_S
            is_lapsed = ~shard.find_leased_homes(known_s, known_s)
            is_lapsed |= ~shard.find_leased_homes(end_s - LOOKAHEAD_S, end_s)
            for frame in shard.telemetry:
                if known_s - INTERVAL_S < frame.sent_s < end_s:
                    is_lapsed |= frame["status"] == LAPSED
            bound_w += [row_w[is_lapsed].sum() for row_w in limits_w]
    for report, (export_w, import_w) in zip(record.history, bounds_w, strict=True):
        fallback_w = round(1e6 * report["fallback_mw"])
        yield (
            -export_w <= fallback_w <= import_w,
            f"report {report['sequence']}: {fallback_w} W, not -{export_w} to {import_w} W",
        )


def check_zero_targets(record: Record) -> Results:
    """P4: a zero target delivers no more than offsets `unconfirmed_mw`, less its pending lapses."""
    shards, rebound_mw = list(iterate_shards(record)), compute_rebound_range_mw(record)
    spread_mw = rebound_mw[1] - rebound_mw[0]  # it differs from what the plan has offset
    for report in record.history:
        if report["target_mw"] == 0:
            issued_s = record.get_issue_time_s(report)
            end_s = _get_lookahead_end_s(record, report)
            down_mw, up_mw = sum(_bound_pending_w(each, issued_s, end_s) for each in shards) / 1e6
            delivered_mw, offset_mw = report["delivered_mw"], -report["unconfirmed_mw"]
            lowest_mw, highest_mw = min(offset_mw - down_mw, 0), max(offset_mw + up_mw, 0)
            lowest_mw, highest_mw = lowest_mw - spread_mw, highest_mw + spread_mw
            yield (
                lowest_mw - ROUNDING_MW <= delivered_mw <= highest_mw + ROUNDING_MW,
                f"report {report['sequence']}: {delivered_mw} MW, not {lowest_mw} to {highest_mw}",
            )


def check_target_expiry(record: Record) -> Results:
    """No setpoint lasts beyond `valid_for_s` from its target's `issued_at`."""
    reports = {report["sequence"]: report for report in record.history}
    for (cell, _, sequence), expiry_s in _get_expiries_s(record).items():
        if report := reports.get(sequence):
            lifetime_s = expiry_s - record.get_issue_time_s(report)
            yield (
                lifetime_s <= report["valid_for_s"],
                f"dispatch {sequence} lasts {lifetime_s:.3f} s in cell {cell}",
            )


def _list_totals_in_force_w(frames: list[Frame]) -> list[int]:
    """Return the sum of one dispatch's setpoints after each correction has reached all shards."""
    newest_w, totals_w = {}, []
    for frame, following in pairwise([*frames, None]):
        newest_w[frame.link] = frame["total_w"]
        if not following or following.sent_s > frame.sent_s + REORDERING_S / 2:
            totals_w.append(sum(newest_w.values()))
    return totals_w


def _get_lookahead_end_s(record: Record, report: dict) -> float:
    return record.get_issue_time_s(report) + report["latency_ms"] / 1e3 + LOOKAHEAD_S


def _bound_pending_w(shard: ShardEnvelopes, start_s: float, end_s: float) -> np.ndarray:
    """Return the export and import limits of the homes whose leases end in that period."""
    is_pending = shard.find_leased_homes(start_s, start_s) & ~shard.find_leased_homes(end_s, end_s)
    return np.array([row_w[is_pending].sum() for row_w in _find_largest_limits_w(shard.rounds)])


def _find_largest_limits_w(rounds: list[Frame]) -> list[np.ndarray]:
    return [
        np.maximum.reduce([frame[f"{name}_limit_w"] for frame in rounds]).clip(0)
        for name in DIRECTIONS
    ]


def _is_subset_sum(rows: np.ndarray, expected: np.ndarray, range_mw: tuple[float, float]) -> bool:
    """The first column of `expected` may exceed the sum by any value in `range_mw`."""
    sums = np.zeros((1, len(expected)))
    for row in rows:
        sums = np.vstack([sums, sums + row])
    errors = expected - sums
    errors[:, 0] -= errors[:, 0].clip(*range_mw)
    return bool((np.abs(errors) < ROUNDING_MW).all(axis=1).any())


def _compute_deviation_mw(report: dict) -> tuple[float, float]:
    """Return the shortfall and the overshoot."""
    target_mw, expected_mw = report["target_mw"], report["expected_mw"]
    if target_mw == 0:
        return 0, abs(expected_mw)
    sign = 1 if target_mw > 0 else -1
    missing_mw = target_mw - report["delivered_mw"] - report["fallback_mw"]
    excess_mw = sign * (expected_mw - target_mw)
    return max(sign * missing_mw, -excess_mw, 0), max(excess_mw, 0)


def _get_expiries_s(record: Record) -> dict[tuple[int, int, int], float]:
    """Return the latest expiry on the slowest clock, by shard, epoch and sequence."""
    token_times = record.get_token_times()
    expiries_s = [
        (
            (frame["shard"], *frame["lease_id"]),
            token_times[get_token_key(frame)] + frame["duration_s"] / (1 - CLOCK_DRIFT),
        )
        for frame in record.list_frames("Setpoints")
    ]
    return dict(sorted(expiries_s))


def _list_changes_in_force_w(
    shard: ShardEnvelopes,
    acknowledgements: list[Frame],
    expiries_s: dict,
    sequence: int,
    answered_s: float,
) -> set[float]:
    """Return each change that a shard held while the report `sequence` may have been made.

    The first is its newest confirmed change. Later envelopes and weather can clip that.
    """
    frames = [
        frame
        for frame in sorted(acknowledgements, key=lambda each: each["lease_id"][1])
        if frame.sent_s <= answered_s and frame["lease_id"][1] <= sequence
    ]
    if not frames or expiries_s[shard.id, *frames[-1]["lease_id"]] <= answered_s:
        return {0}
    if shard.has_lapsed(frames[-1].sent_s, answered_s):
        return {0}
    first_s = next(each.sent_s for each in frames if each["lease_id"] == frames[-1]["lease_id"])
    # A correction can overtake the report.
    corrected_w = {
        frame["total_w"]
        for frame, following in pairwise(frames)
        if frame["is_final"]
        and frame["lease_id"][1] == sequence
        and following.sent_s > answered_s - REORDERING_S
    }
    return {frames[-1]["total_w"], *corrected_w} | {
        frames[-1]["confirmed_w"].clip(*shard.compute_capacity_w(frame.sent_s)).sum()
        for frame in shard.rounds + shard.telemetry
        if first_s - REORDERING_S < frame.sent_s < answered_s + REORDERING_S
    }
