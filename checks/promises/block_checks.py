"""A block runs through every fault until it is cancelled, and then ends when the answer says."""

from datetime import datetime
from itertools import pairwise

from checks.promises.promise import (
    CLOCK_DRIFT,
    INTERVAL_S,
    POLLED_TERMS,
    ROUNDING_MW,
    SCHEDULE_PATH,
    Results,
)
from checks.promises.record import Exchange, Record, get_token_key


def check_targets_include_block(record: Record) -> Results:
    """Until its cancellation, a posted change is added to the block, through every fault."""
    start, cancellation = _get_requests(record)
    block_mw = start.body["blocks"][0]["export_change_mw"]
    bodies = {post.body["request_id"]: post.body for post in reversed(record.list_posts())}
    for report in record.history:
        issued_s, body = record.get_issue_time_s(report), bodies.get(report["request_id"], {})
        if issued_s > cancellation.finished_s:
            expected_mw = 0
        elif "net_export_mw" not in body and issued_s < cancellation.started_s - INTERVAL_S / 4:
            expected_mw = block_mw + (report["posted_change_mw"] or 0)
        else:
            continue
        yield (
            abs(report["target_mw"] - expected_mw) < ROUNDING_MW,
            f"report {report['sequence']} has target_mw = {report['target_mw']}, not {expected_mw}",
        )


def check_block_needs_no_desk(record: Record) -> Results:
    """After the last post, a report follows in each interval until the commitment has ended."""
    reports = [report for report in record.history if not report["is_scheduled"]]
    start_s = record.get_issue_time_s(reports[-1]) + reports[-1]["valid_for_s"]
    end_s = _get_committed_until_s(record)
    times_s = [
        time_s for time_s in map(record.get_issue_time_s, record.history) if start_s < time_s
    ]
    for earlier_s, later_s in pairwise(
        [start_s, *(each for each in times_s if each < end_s), end_s]
    ):
        yield (
            later_s - earlier_s < 1.5 * INTERVAL_S,
            f"none from {earlier_s:.1f} to {later_s:.1f} s",
        )


def check_block_terms(record: Record) -> Results:
    """Polled homes get terms, which are inside their envelopes and end by `committed_until`."""
    frames = [frame for frame in record.list_frames("Envelopes") if "terms_end_s" in frame.fields]
    yield bool(frames), "no lease has block terms"
    token_times, end_s = record.get_token_times(), _get_committed_until_s(record)
    late_s = POLLED_TERMS["settle_s"] + POLLED_TERMS["clock_allowance_s"]
    for frame in frames:
        held_s = min(frame["terms_end_s"], frame["polled_duration_s"].max()) / (1 - CLOCK_DRIFT)
        excess_s = token_times[get_token_key(frame)] + held_s + late_s - end_s
        excess_w = frame.fields.get("terms_excess_w", 0)
        yield (
            excess_s <= 0 and excess_w <= 0,
            f"shard {frame['shard']}, lease {frame['lease_id']}: {excess_s:+.2f} s, {excess_w:+} W",
        )


def _get_requests(record: Record) -> tuple[Exchange, Exchange]:
    start, cancellation = (each for each in record.exchanges if SCHEDULE_PATH in each.path)
    return start, cancellation


def _get_committed_until_s(record: Record) -> float:
    committed_until = datetime.fromisoformat(_get_requests(record)[1].response["committed_until"])
    return committed_until.timestamp() - record.wall_clock_offset_s
