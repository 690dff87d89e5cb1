"""Availability under faults, and the documented routes, fields and status codes."""

import csv
from datetime import datetime
from itertools import accumulate, pairwise
from urllib.parse import parse_qsl, urlsplit

import numpy as np

from checks.promises.live_envelopes import iterate_shards
from checks.promises.promise import ENVELOPE_LEASE_S, INTERVAL_S, Results
from checks.promises.record import UNKNOWN, Frame, Record

SLOW_DISPATCH_S = 1.0  # half of the report cutoff
DOCUMENTED_STATUSES = {200, 401, 403, 404, 409, 413, 422, 429, 503}
ERROR_FIELDS = "error message outcome_unknown"
HISTORY_FIELDS = "rows observed_fraction unreachable_nodes is_complete"
REPORT_FIELDS = """sequence request_id target_mw accepted_mw delivered_mw unconfirmed_mw metered_mw
    confirmed_mw expected_mw expected_range_mw metered_home_fraction
    fallback_mw shortfall_mw overshoot_mw shortfall_by_cause_mw capacity stale unreachable no_quorum
    unconfirmed unavailable_cell_count affected_feeders latency_ms issued_at valid_for_s baseline_mw
    metered_net_export_mw"""
FIELDS_BY_PATH_PREFIX = {
    "/v1/dispatches?": "dispatches next_cursor",
    "/v1/dispatches.csv": "",
    "/v1/dispatches": REPORT_FIELDS,
    "/v1/capacity": "baseline_mw bands band up_mw down_mw stored_mwh",
    "/v1/feeders/": "export_headroom_mw import_headroom_mw pending_export_headroom_mw epoch grant",
    "/v1/cells/": "epoch grant lease envelope",
    "/v1/homes/": "envelope default lease setpoints_w",
    "/v1/status": "nodes id pid url state groups",
    "/": "",
}


def check_reports_continue(record: Record) -> Results:
    """A fault of one node costs at most one interval of reports that reach most of the cells."""
    cell_count = record.count_elements("stored_wh")
    posts = {
        post.response["sequence"]: post
        for post in reversed(record.list_posts())
        if post.status == 200 and post.response["unavailable_cell_count"] < 0.1 * cell_count
    }.values()
    for phase in record.phases:
        start_s = phase.started_s if phase.is_tolerated else phase.recovered_s
        end_s = phase.recovered_s + INTERVAL_S
        times_s = sorted(
            min(post.finished_s, end_s)
            for post in posts
            if start_s < post.finished_s < end_s + INTERVAL_S and post.started_s < end_s
        )
        gap_s = max(later - earlier for earlier, later in pairwise([start_s, *times_s, end_s]))
        yield bool(times_s) and gap_s <= 2 * INTERVAL_S, f"none for {gap_s:.1f} s in {phase.name!r}"


def check_leases_continue(record: Record) -> Results:
    """A fault of one node lapses no lease of a home that stays online."""
    shards = list(iterate_shards(record))
    for (shard_id, _), frames in record.group_frames_by_link("Envelopes").items():
        shard = shards[shard_id]
        for previous, frame in list_round_pairs(frames):
            phases = [
                phase
                for phase in record.phases
                if phase.started_s < frame.delivered_s < phase.ended_s + 2 * ENVELOPE_LEASE_S
            ]
            if all(phase.is_tolerated for phase in phases):
                is_leased = shard.find_leased_homes(previous.delivered_s, frame.delivered_s)
                # An overtaken round says nothing of which homes are online now.
                current = previous if frame["lease_id"] < previous["lease_id"] else frame
                lowest_w = np.minimum(previous["export_limit_w"], current["export_limit_w"])
                is_online = lowest_w != UNKNOWN
                count = (is_online & ~is_leased).sum()
                yield count == 0, f"{count} homes had lapsed at {frame.delivered_s:.2f} s"


def list_round_pairs(frames: list[Frame]) -> list[tuple[Frame, Frame]]:
    """Pair each delivered round of one link with the newest one that had arrived before it."""
    delivered = [frame for frame in frames if frame.delivered_s < np.inf]
    delivered.sort(key=lambda each: each.delivered_s)
    newest = accumulate(
        delivered, lambda old, new: max(new, old, key=lambda each: each["lease_id"])
    )
    return list(zip(newest, delivered[1:], strict=False))


def check_readings_arrive(record: Record) -> Results:
    """A report has metered homes, unless a fault or a change of heads lost its readings."""
    views = [each for each in record.exchanges if (each.path, each.status) == ("/v1/status", 200)]
    for report in record.history:
        start_s = record.get_issue_time_s(report) - INTERVAL_S / 2
        end_s = start_s + 2 * INTERVAL_S
        epochs = {
            tuple(group["epoch"] for group in view.response["groups"])
            for view in views
            if start_s < view.finished_s < end_s
        }
        has_fault = any(
            each.started_s < end_s and start_s < each.recovered_s for each in record.phases
        )
        if len(epochs) == 1 and not has_fault and end_s < views[-1].finished_s:
            yield bool(report["metered_home_fraction"]), f"report {report['sequence']}"


def check_heads_are_stable(record: Record) -> Results:
    """No head moves while a gateway is down for every node, or a link between two nodes is."""
    for phase in record.phases:
        if phase.has_stable_heads:
            epochs = {
                tuple(group["epoch"] for group in each.response["groups"])
                for each in record.exchanges
                if (each.path, each.status) == ("/v1/status", 200)
                and phase.started_s < each.started_s < phase.recovered_s
            }
            yield len(epochs) == 1, f"{len(epochs)} sets of epochs in {phase.name!r}"


def check_dead_gateway_delay(record: Record) -> Results:
    """At most one dispatch waits for a dead gateway. Time in the dispatcher's queue is excluded."""
    outage, previous_end_s, slow_sequences = record.get_gateway_outage(), 0.0, []
    for report in record.history:
        issued_s = record.get_issue_time_s(report)
        end_s = issued_s + report["latency_ms"] / 1e3
        start_s, previous_end_s = max(issued_s, previous_end_s, outage.started_s), end_s
        if min(end_s, outage.ended_s) - start_s > SLOW_DISPATCH_S:
            slow_sequences.append(report["sequence"])
    yield len(slow_sequences) <= 1, f"dispatches {slow_sequences} took over {SLOW_DISPATCH_S} s"


def check_recovery(record: Record) -> Results:
    """The cluster recovers from each fault within 60 s, and completes the model change."""
    yield not record.failed_steps, "; ".join(record.failed_steps)


def check_processes_survive(record: Record) -> Results:
    """No process exits by itself."""
    yield not record.crashed_processes, f"{record.crashed_processes} exited"


def check_responses(record: Record) -> Results:
    """Every response has the expected or a documented status code, and the documented fields."""
    for each in record.exchanges:
        if each.status or each.expected_status:
            prefix = next(filter(each.path.startswith, FIELDS_BY_PATH_PREFIX))
            fields = HISTORY_FIELDS if "/history?" in each.path else FIELDS_BY_PATH_PREFIX[prefix]
            fields = fields if each.status == 200 else ERROR_FIELDS
            missing = set(fields.split()) - _collect_keys(each.response)
            statuses = {each.expected_status} if each.expected_status else DOCUMENTED_STATUSES
            yield (
                each.status in statuses and not missing,
                f"{each.path}: {each.status}, missing {missing}, {each.response!s:.200}",
            )


def check_time_filter(record: Record) -> Results:
    """A list of reports includes `since` and excludes `until`."""
    for each in record.exchanges:
        if "until" in (query := dict(parse_qsl(urlsplit(each.path).query))):
            since, until = map(datetime.fromisoformat, (query["since"], query["until"]))
            expected = [
                report
                for report in record.history
                if since <= datetime.fromisoformat(report["issued_at"]) < until
            ]
            yield each.response["dispatches"] == expected, each.path


def check_csv_export(record: Record) -> Results:
    """The CSV export has one row for each report, in order, with the same delivered power."""
    expected = [(report["sequence"], report["delivered_mw"]) for report in record.history]
    for each in record.exchanges:
        if each.path == "/v1/dispatches.csv":
            rows = csv.DictReader(each.response.splitlines())
            actual = [(int(row["sequence"]), float(row["delivered_mw"])) for row in rows]
            yield actual == expected, f"{len(actual)} rows differ from {len(expected)} reports"


def _collect_keys(value: object) -> set[str]:
    """Return the keys at any depth of a JSON value, with the first item standing for a list."""
    if isinstance(value, dict):
        return set(value).union(*map(_collect_keys, value.values()))
    return _collect_keys(value[0]) if isinstance(value, list) and value else set()
