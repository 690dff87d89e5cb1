"""P3: quorums, order, durability, idempotence and refusals."""

import math
from collections import defaultdict
from itertools import pairwise, zip_longest

from checks.promises.promise import SCHEDULE_PATH, Results
from checks.promises.record import Exchange, Frame, LogAcknowledgement, Record, get_token_key


def group_posts(record: Record) -> dict[str, list[Exchange]]:
    """Return the attempts for each `request_id`, in the order that they started."""
    attempts = defaultdict(list)
    for post in sorted(record.list_posts(), key=lambda post: post.started_s):
        attempts[post.body["request_id"]].append(post)
    return attempts


def check_quorum(record: Record) -> Results:
    """P3: a node without a majority issues no new lease, setpoint or report."""
    token_times, attempts = record.get_token_times(), group_posts(record)
    posted_s = {
        each["sequence"]: (
            record.get_issue_time_s(each)
            if each["is_scheduled"]
            else attempts[each["request_id"]][0].started_s
        )
        for each in record.history
    }
    effects = [
        (frame.node, token_times[get_token_key(frame)], frame.sent_s)
        for frame in record.list_frames("Envelopes")
    ]
    effects += [
        (frame.node, posted_s.get(frame["lease_id"][1], frame.sent_s), frame.sent_s)
        for frame in record.list_frames("Setpoints")
    ]
    effects += [
        (post.node, attempts[post.body["request_id"]][0].started_s, post.finished_s)
        for post in record.list_posts()
        if post.status == 200
    ]
    for phase in record.phases:
        for faulty_node in phase.nodes_without_quorum:
            count = sum(
                node == faulty_node and phase.started_s < cause_s and effect_s < phase.ended_s
                for node, cause_s, effect_s in effects
            )
            yield count == 0, f"{count} effects of node {faulty_node} during {phase.name!r}"


def check_setpoints_are_logged(record: Record) -> Results:
    """P3: a follower has stored each dispatch and each correction before a home is sent it."""
    entries = defaultdict(dict)  # by group and setpoints, and then by term
    for each in record.log_entries:
        entries[each.group, each.setpoints_id][each.term] = each
    acknowledgements = _group_acknowledgements(record)
    for frame in record.list_frames("Setpoints"):
        (epoch, sequence), revision = frame["lease_id"], frame.fields.get("revision", 0)
        cell_group = _get_cell_group(frame)
        # A head may actuate the newest share up to its own term, but only its own revisions.
        copies = entries[cell_group, (sequence, revision)]
        terms = [term for term in copies if term == epoch or (term < epoch and not revision)]
        entry = copies[max(terms)] if terms else None
        is_stored = entry is not None and any(
            each.match_index >= entry.index and each.delivered_s < frame.sent_s
            for each in acknowledgements[frame.node, cell_group, epoch]
        )
        yield is_stored, f"shard {frame['shard']} sent {frame['lease_id']}, revision {revision}"


def check_leases_are_logged(record: Record) -> Results:
    """P3: a follower has stored each round of leases before a home is sent it."""
    indices = defaultdict(set)  # of the rounds, by group and term
    for entry in record.log_entries:
        if entry.setpoints_id is None:
            indices[entry.group, entry.term].add(entry.index)
    acknowledgements = _group_acknowledgements(record)
    for frame in record.list_frames("Envelopes"):
        (epoch, sequence), cell_group = frame["lease_id"], _get_cell_group(frame)
        match_indices = [
            each.match_index
            for each in acknowledgements[frame.node, cell_group, epoch]
            if each.delivered_s < frame.sent_s
        ]
        match_index = max(match_indices, default=0)
        stored_count = sum(index <= match_index for index in indices[cell_group, epoch])
        yield (
            sequence <= stored_count,
            f"shard {frame['shard']} sent {frame['lease_id']} with {stored_count} rounds stored",
        )


def _get_cell_group(frame: Frame) -> int:
    return 2 * frame["shard"] + 2


def _group_acknowledgements(record: Record) -> dict[tuple, list[LogAcknowledgement]]:
    acknowledgements = defaultdict(list)
    for each in record.log_acknowledgements:
        acknowledgements[each.node, each.group, each.term].append(each)
    return acknowledgements


def check_one_head_per_epoch(record: Record) -> Results:
    """P3: all leases of one epoch come from one node."""
    heads: dict[tuple[int, int], int] = {}
    for frame in record.list_frames("Envelopes") + record.list_frames("Setpoints"):
        key = frame["shard"], frame["lease_id"][0]
        yield heads.setdefault(key, frame.node) == frame.node, f"cell and epoch {key}"


def check_cell_order(record: Record) -> Results:
    """P3: a cell applies sequences in order across epochs, and revisions in order within one."""
    for cell, frames in record.group_frames("Setpoints").items():
        ids = [(*frame["lease_id"], frame.fields.get("revision", 0)) for frame in frames]
        for earlier, later in pairwise(sorted(ids, key=lambda each: each[0])):
            is_ordered = earlier <= later and earlier[1] <= later[1]
            yield is_ordered, f"cell {cell} sent {later} after {earlier}"


def check_desk_order(record: Record) -> Results:
    """P3: sequences follow real time and each `client_sequence`. Only a lost quorum skips any."""
    attempts, client_sequences, latest_start_s = group_posts(record), {}, 0.0
    for previous, report in pairwise([None, *record.history]):
        posts = attempts[report["request_id"]]
        if not report["is_scheduled"]:
            latest_start_s = max(latest_start_s, posts[0].started_s)
        is_ordered = all(post.finished_s > latest_start_s for post in posts if post.status == 200)
        if posts and (client_id := posts[0].body.get("client_id")):
            is_ordered &= posts[0].body["client_sequence"] > client_sequences.get(client_id, -1)
            client_sequences[client_id] = posts[0].body["client_sequence"]
        if previous and report["sequence"] != previous["sequence"] + 1:
            is_ordered &= _may_skip_sequences(record, previous, report)
        yield is_ordered, f"report {report['sequence']}"


def _may_skip_sequences(record: Record, previous: dict, report: dict) -> bool:
    """A group that re-forms continues from the clock. A partition alone re-forms none."""
    return report["sequence"] > previous["sequence"] and any(
        len(phase.nodes_without_quorum) > 1
        and phase.name.startswith(("kill", "pause"))
        and record.get_issue_time_s(previous) < phase.recovered_s
        and record.get_issue_time_s(report) + report["latency_ms"] / 1e3 > phase.ended_s
        for phase in record.phases
    )


def check_durability(record: Record) -> Results:
    """P3: every report that a client saw, and every dispatch that homes saw, survives unchanged."""
    history = {report["sequence"]: report for report in record.history}
    for exchange in record.exchanges:
        has_reports = "/v1/dispatches" in exchange.path and ".csv" not in exchange.path
        if exchange.status == 200 and has_reports:
            for report in exchange.response.get("dispatches", [exchange.response]):
                changed = _list_changed_fields(report, history.get(report["sequence"], {}))
                yield not changed, f"report {report['sequence']} changed in {changed}"
    for sequence in {frame["lease_id"][1] for frame in record.list_frames("Setpoints")}:
        yield sequence in history, f"dispatch {sequence} reached homes and has no report"


def check_report_stream(record: Record) -> Results:
    """The Python client's stream yields each report once and in order, through every fault."""
    for streamed, final in zip_longest(record.streamed_reports, record.history, fillvalue={}):
        yield (
            bool(streamed) and not _list_changed_fields(streamed, final),
            f"report {final.get('sequence')} was streamed as {streamed!s:.200}",
        )


def _list_changed_fields(report: dict, final: dict) -> list[str]:
    """A null field, such as `metered_mw`, may be filled in later."""
    return [key for key, value in report.items() if value not in (None, final.get(key))]


def check_reads_follow_writes(record: Record) -> Results:
    """P3: no node denies a report or a derate that was confirmed before the read began."""
    confirmed_s: dict[str, float] = {}
    for each in record.exchanges:
        if each.method == "POST" and each.status == 200 and SCHEDULE_PATH not in each.path:
            paths = [each.path.removesuffix("/derate")]
            if "sequence" in each.response:
                paths = [f"{each.path}/{each.response['sequence']}"]
                paths.append(f"{each.path}?request_id={each.response['request_id']}")
            for path in paths:
                confirmed_s.setdefault(path, each.finished_s)
        elif each.status in (200, 404) and each.started_s > confirmed_s.get(each.path, math.inf):
            yield (
                any(map(each.response.get, ("sequence", "dispatches", "rating_version"))),
                f"{each.path} at {each.started_s:.2f} s",
            )


def check_idempotence(record: Record) -> Results:
    """A `request_id` names one dispatch; its repetition is never a 409, and another target is."""
    attempts, seen_ids = group_posts(record), set()
    for report in record.history:
        request_id = report["request_id"]
        yield request_id not in seen_ids, f"{request_id} was dispatched twice"
        seen_ids.add(request_id)
        for post in attempts[request_id]:
            if "net_export_mw" in post.body:
                is_repetition = post.body["net_export_mw"] == report["target_net_export_mw"]
            else:
                key = "posted_change_mw" if report["block_starts_at"] else "target_mw"
                is_repetition = post.body["export_change_mw"] == report[key]
            is_same = post.status == 200 and post.response["sequence"] == report["sequence"]
            if post.status in (200, 409):
                is_correct = is_same if is_repetition else post.status == 409
                yield is_correct, f"{post.body} got {post.status} at {post.finished_s:.2f} s"


def check_refusals(record: Record) -> Results:
    """A target whose every attempt was refused without `outcome_unknown` is never dispatched."""
    dispatched_ids = {report["request_id"] for report in record.history}
    for request_id, posts in group_posts(record).items():
        if all(post.status >= 400 and not post.response["outcome_unknown"] for post in posts):
            yield request_id not in dispatched_ids, request_id
