"""Every check, with an edit of the record that it must detect."""

from collections.abc import Callable
from itertools import pairwise

import numpy as np
from msgspec.structs import replace

from checks.promises import (
    block_checks,
    csip_checks,
    envelope_checks,
    estimate_checks,
    final_value_checks,
    history_checks,
    limit_checks,
    log_checks,
    operator_log_checks,
    pulse_checks,
    report_checks,
    service_checks,
    true_power_checks,
    voltage_checks,
)
from checks.promises.deployment import LIMITS_W_PER_HOME
from checks.promises.desk import CLIENT_LIMIT_PATH, LIMIT_PATH
from checks.promises.promise import CSIP_GATEWAY, Check
from checks.promises.record import UNKNOWN, Exchange, Record, get_token_key


def list_successes(record: Record, path_prefix: str) -> list[Exchange]:
    return [e for e in record.exchanges if e.status == 200 and e.path.startswith(path_prefix)]


def extend_lease(record: Record) -> None:
    record.list_frames("Envelopes")[-1]["duration_s"][0] = 48.1


def shorten_leases(record: Record) -> None:
    for frame in record.list_frames("Envelopes"):
        frame["duration_s"][0] = 3


def raise_export_limits(record: Record) -> None:
    for frame in record.list_frames("Envelopes"):
        frame["export_limit_w"][frame["export_limit_w"] > 0] += 200


def raise_voltages(record: Record) -> None:
    for frame in record.list_frames("Envelopes"):
        frame["export_limit_w"][frame["export_limit_w"] > 0] += 600


def lower_voltages(record: Record) -> None:
    """At the load of noon, the ratings of all devices do not reach the lower limit."""
    for frame in record.list_frames("Envelopes"):
        if frame.sent_s > record.phases[-1].started_s:
            frame["import_limit_w"][frame["import_limit_w"] != UNKNOWN] = 30_000
    for frame in record.list_frames("Telemetry"):
        frame["load_w"][frame["load_w"] != UNKNOWN] += 1500


def raise_stored_defaults(record: Record) -> None:
    for frame in record.list_frames("Telemetry"):
        frame.fields["default_export_w"] = frame["default_export_w"].clip(0) + 3000


def raise_measured_voltage(record: Record) -> None:
    record.list_frames("Telemetry")[-1].fields["voltage_range_pu"] = [
        1,
        1.101 if record.settings.phase_count == 1 else 1.131,
    ]


def shorten_polled_leases(record: Record) -> None:
    for frame in record.list_frames("Envelopes"):
        frame.fields["polled_duration_s"] -= 1


def release_charges_with_gateway(record: Record) -> None:
    crash = next(phase for phase in record.phases if f"gateway {CSIP_GATEWAY}" in phase.name)
    for exchange in list_successes(record, CLIENT_LIMIT_PATH):
        if exchange.started_s > crash.started_s:
            exchange.response["permitted_export_mw"] = 0


def drop_client_polls(record: Record) -> None:
    for exchanges in record.client_exchanges.values():
        exchanges[:] = [each for each in exchanges if each.started_s < record.phases[0].started_s]


def activate_model_early(record: Record) -> None:
    for frame in record.list_frames("Poll"):
        frame.fields["model_version"] += frame.sent_s > record.phases[0].started_s
    raise_voltages(record)  # limits with a reserve may fit both models


def report_limit_met_early(record: Record) -> None:
    for exchange in list_successes(record, "/v1/limits/"):
        exchange.response["is_met"] = True


def exceed_limit_in_sum(record: Record) -> None:
    """Give each of the two shards 51% of the limit, whatever target was in force."""
    limit = next(exchange.body for exchange in list_successes(record, LIMIT_PATH) if exchange.body)
    for sample in record.true_samples:
        sample.net_export_w = round(0.51e6 * limit["export_limit_mw"])


def send_correction_early(record: Record) -> None:
    """Send the newest revision at the time of its predecessor, which is before its commit."""
    for frames in record.group_frames("Setpoints").values():
        pairs = [
            (previous, frame)
            for previous, frame in pairwise(frames)
            if frame.fields.get("revision", 0) > previous.fields.get("revision", 0)
        ]
        for previous, frame in pairs[-1:]:
            frame.sent_s = previous.sent_s


def send_lease_early(record: Record) -> None:
    """Send the last round as soon as its token has arrived, which is before its commit."""
    frame = record.list_frames("Envelopes")[-1]
    frame.sent_s = record.get_token_times()[get_token_key(frame)]


def ignore_operator_limit(record: Record) -> None:
    for frame in record.list_frames("Envelopes"):
        limits_w = frame["export_limit_w"]
        limits_w[limits_w != UNKNOWN] = 1.5 * LIMITS_W_PER_HOME["export_limit_mw"]


def hide_shortfalls(record: Record) -> None:
    for report in record.history:
        report["target_mw"] *= 2
        report["shortfall_mw"] = 0


def hide_overshoots(record: Record) -> None:
    for report in record.history:
        report["target_mw"] = report["overshoot_mw"] = 0


def reverse_deliveries(record: Record) -> None:
    for report in record.history:
        report["delivered_mw"] *= -1


def repeat_streamed_report(record: Record) -> None:
    record.streamed_reports.append(record.streamed_reports[-1])


def invent_fallback(record: Record) -> None:
    for report in record.history:
        report["fallback_mw"] -= 0.1 * abs(report["baseline_mw"])


def deepen_derates(record: Record) -> None:
    for exchange in list_successes(record, "/v1/feeders/"):
        if exchange.body:
            exchange.body["factor"] /= 2


def remove_quorum(record: Record) -> None:
    for phase in record.phases:
        phase.nodes_without_quorum = [0, 1, 2]


def add_second_head(record: Record) -> None:
    frame = record.list_frames("Envelopes")[-1]
    record.frames.append(replace(frame, node=frame.node + 1))


def replay_older_sequence(record: Record) -> None:
    *_, previous, last = record.group_frames("Setpoints")[0]
    last["lease_id"][1] = previous["lease_id"][1] - 1


def swap_requests(record: Record) -> None:
    first, second = [report for report in record.history if report["request_id"][0] == "a"][:2]
    first["request_id"], second["request_id"] = second["request_id"], first["request_id"]


def lose_report(record: Record) -> None:
    del record.history[4]


def forget_derate(record: Record) -> None:
    for exchange in list_successes(record, "/v1/feeders/"):
        exchange.response["rating_version"] = 0


def dispatch_twice(record: Record) -> None:
    record.history.append(record.history[0] | {"sequence": record.history[-1]["sequence"] + 1})


def dispatch_refused_target(record: Record) -> None:
    record.history[-1]["request_id"] = "refused"


def misstate_cause(record: Record) -> None:
    record.history[-1]["shortfall_by_cause_mw"]["stale"] += 0.001


def overstate_delivery(record: Record) -> None:
    for report in record.history:
        report["confirmed_mw"] = 1.0001 * report["confirmed_mw"] or report["delivered_mw"]


def narrow_ranges(record: Record) -> None:
    for report in record.history:
        report["expected_range_mw"] = [report["target_mw"]] * 2


def lower_true_power(record: Record) -> None:
    for sample in record.true_samples:
        sample.change_w = sample.change_w and round(0.8 * sample.change_w)


def discard_readings(record: Record) -> None:
    for report in record.history:
        report["metered_mw"] = report["metered_home_fraction"] = 0


def misstate_metered_power(record: Record) -> None:
    lowest_mw, highest_mw = report_checks.compute_rebound_range_mw(record)
    report = next(report for report in record.history if report["metered_mw"])
    report["metered_mw"] += 0.001 + highest_mw - lowest_mw


def exceed_targets(record: Record) -> None:
    for frame in record.list_frames("Setpoints"):
        frame.fields["total_w"] *= 1.01


def deliver_for_zero_target(record: Record) -> None:
    lowest_mw, highest_mw = report_checks.compute_rebound_range_mw(record)
    for report in record.history:
        if report["target_mw"] == 0:
            report["delivered_mw"] += 0.001 + 2 * (highest_mw - lowest_mw)


def overstate_net_export(record: Record) -> None:
    home_mw = 1e-6 if record.settings.is_ideal else 50e-6 * record.settings.phase_count
    error_mw = home_mw * record.count_elements("status")
    for report in record.history:
        if report["metered_net_export_mw"] is not None:
            report["metered_net_export_mw"] += error_mw


def lower_baselines(record: Record) -> None:
    error_mw = 0.2 * max(report["baseline_mw"] for report in record.history)
    for report in record.history:
        report["baseline_mw"] -= error_mw


def delay_partial_reports(record: Record) -> None:
    for report in record.history:
        if report["unavailable_cell_count"]:
            report["latency_ms"] = 2001


def extend_setpoints(record: Record) -> None:
    for frame in record.list_frames("Setpoints"):
        frame.fields["duration_s"] += 2


def drop_responses(record: Record) -> None:
    for post in record.list_posts():
        if post.finished_s > record.phases[0].started_s:
            post.finished_s = np.inf


def move_heads(record: Record) -> None:
    for epoch, exchange in enumerate(list_successes(record, "/v1/status")):
        exchange.response["groups"][0]["epoch"] = epoch


def add_field_violation(record: Record) -> None:
    record.field_violations.append("cell 0 is at 1.2 pu")


def lose_operation(record: Record) -> None:
    """Remove the record of a limit that is still in force."""
    names = {each["name"] for each in list_successes(record, "/v1/limits")[-1].response["limits"]}
    record.operations.remove(
        next(
            each
            for each in record.operations
            if each["operator"]
            and each["outcome"] == "done"
            and each["arguments"].get("name") in names
        )
    )


def lose_limits(record: Record) -> None:
    list_successes(record, "/v1/limits")[-1].response["limits"].clear()


def lose_final_history(record: Record) -> None:
    for read in history_checks.list_history_reads(record):
        for row in read.response["rows"] if read.expected_status else ():
            row["observed_s"] = None


def fail_recovery(record: Record) -> None:
    record.failed_steps.append("the cluster is not healthy")


def crash_node(record: Record) -> None:
    record.crashed_processes.append("node-0")


def remove_field(record: Record) -> None:
    views = [each for each in list_successes(record, "/v1/homes/") if "/history" not in each.path]
    del views[0].response["lease"]


def forget_block(record: Record) -> None:
    for report in record.history[len(record.history) // 2 :]:
        report["target_mw"] = report["posted_change_mw"] or 0


def drop_scheduled_reports(record: Record) -> None:
    record.history[:] = [report for report in record.history if not report["is_scheduled"]]


def send_terms_after_cancellation(record: Record) -> None:
    frames = [
        each for each in record.list_frames("Envelopes") if "polled_duration_s" in each.fields
    ]
    frames[-1].fields["terms_end_s"] = 60.0


def remove_final_value(record: Record) -> None:
    record.history[len(record.history) // 2]["final_mw"] = None


def scale_final_values(record: Record) -> None:
    for report in record.history:
        if report["final_mw"] is not None:
            report["final_mw"] *= 2
            report["final_range_mw"] = [2 * end_mw for end_mw in report["final_range_mw"]]


def extend_pulse(record: Record) -> None:
    record.list_frames("Setpoints")[-1].fields["pulse_s"] = 5.0


def overdrive_without_quorum(record: Record) -> None:
    """The direction alternates every second, so it passes a target of either sign."""
    phases = [phase for phase in record.phases if len(phase.nodes_without_quorum) > 1]
    for sample in record.true_samples:
        if sample.change_w is not None and any(
            phase.started_s + 1 < sample.time_s < phase.ended_s for phase in phases
        ):
            sample.change_w = sample.net_export_w = (-1) ** int(sample.time_s) * 10**10


def narrow_net_export_ranges(record: Record) -> None:
    for report in record.history:
        if report["net_export_range_mw"]:
            report["net_export_range_mw"] = [report["net_export_range_mw"][1]] * 2


MUTATIONS: dict[Check, Callable[[Record], None]] = {
    pulse_checks.check_pulse_terms: extend_pulse,
    pulse_checks.check_uncorrected_power: overdrive_without_quorum,
    true_power_checks.check_net_export_ranges: narrow_net_export_ranges,
    final_value_checks.check_final_values_arrive: remove_final_value,
    final_value_checks.check_final_ranges: scale_final_values,
    final_value_checks.check_final_accuracy: scale_final_values,
    block_checks.check_targets_include_block: forget_block,
    block_checks.check_block_needs_no_desk: drop_scheduled_reports,
    block_checks.check_block_terms: send_terms_after_cancellation,
    envelope_checks.check_lease_terms: extend_lease,
    envelope_checks.check_homes_obey_expiry: shorten_leases,
    envelope_checks.check_lapse_raises_no_limit: raise_stored_defaults,
    voltage_checks.check_upper_voltages: raise_voltages,
    voltage_checks.check_lower_voltages: lower_voltages,
    voltage_checks.check_measured_voltages: raise_measured_voltage,
    voltage_checks.check_default_voltages: raise_stored_defaults,
    voltage_checks.check_model_activation: activate_model_early,
    voltage_checks.check_field_audit: add_field_violation,
    envelope_checks.check_published_headroom: raise_export_limits,
    envelope_checks.check_feeder_ratings: deepen_derates,
    limit_checks.check_limit_binds_in_time: ignore_operator_limit,
    limit_checks.check_limit_bounds_envelopes: report_limit_met_early,
    limit_checks.check_limit_bounds_true_power: exceed_limit_in_sum,
    operator_log_checks.check_limits_are_durable: lose_limits,
    operator_log_checks.check_operations_are_logged: lose_operation,
    operator_log_checks.check_operator_log_is_durable: lose_operation,
    history_checks.check_history_is_durable: lose_final_history,
    history_checks.check_history_covers_service: lose_final_history,
    csip_checks.check_controls_fit_leases: shorten_polled_leases,
    csip_checks.check_clients_are_charged: release_charges_with_gateway,
    csip_checks.check_clients_keep_service: drop_client_polls,
    log_checks.check_quorum: remove_quorum,
    log_checks.check_setpoints_are_logged: send_correction_early,
    log_checks.check_leases_are_logged: send_lease_early,
    log_checks.check_one_head_per_epoch: add_second_head,
    log_checks.check_cell_order: replay_older_sequence,
    log_checks.check_desk_order: swap_requests,
    log_checks.check_durability: lose_report,
    log_checks.check_report_stream: repeat_streamed_report,
    log_checks.check_reads_follow_writes: forget_derate,
    log_checks.check_idempotence: dispatch_twice,
    log_checks.check_refusals: dispatch_refused_target,
    report_checks.check_report_arithmetic: misstate_cause,
    report_checks.check_delivered_power: overstate_delivery,
    report_checks.check_shortfall_is_explicit: narrow_ranges,
    report_checks.check_metered_power: misstate_metered_power,
    service_checks.check_readings_arrive: discard_readings,
    report_checks.check_setpoints_fit_target: exceed_targets,
    report_checks.check_fallback_has_lapses: invent_fallback,
    true_power_checks.check_reports_match_true_power: narrow_ranges,
    true_power_checks.check_true_shortfall: hide_shortfalls,
    true_power_checks.check_true_overshoot: hide_overshoots,
    true_power_checks.check_delivered_direction: reverse_deliveries,
    true_power_checks.check_expected_power: lower_true_power,
    report_checks.check_zero_targets: deliver_for_zero_target,
    report_checks.check_target_expiry: extend_setpoints,
    estimate_checks.check_net_export_estimate: overstate_net_export,
    estimate_checks.check_baseline_estimate: lower_baselines,
    service_checks.check_reports_continue: drop_responses,
    service_checks.check_leases_continue: shorten_leases,
    service_checks.check_heads_are_stable: move_heads,
    service_checks.check_dead_gateway_delay: delay_partial_reports,
    service_checks.check_recovery: fail_recovery,
    service_checks.check_processes_survive: crash_node,
    service_checks.check_responses: remove_field,
    service_checks.check_time_filter: lose_report,
    service_checks.check_csv_export: lose_report,
}
