"""A pulse is short, and setpoints that no later frame corrects stay within their target."""

import numpy as np

from checks.promises.promise import (
    CSIP_GATEWAY,
    ENVELOPE_LEASE_S,
    INTERVAL_S,
    Results,
    compute_tolerance_mw,
)
from checks.promises.record import Record
from checks.promises.true_power_checks import MAX_EXCUSED_MW_PER_HOME

MAX_PULSE_S = INTERVAL_S + 0.25
SAMPLE_STEP_S = 0.5


def check_pulse_terms(record: Record) -> Results:
    """A pulse lasts at most 4.25 s, and a gateway whose homes follow none gets no pulse."""
    for frame in record.list_frames("Setpoints"):
        pulse_s = frame.fields.get("pulse_s") or 0
        has_pulse = frame.fields.get("pulsed_device_count", 0) > 0
        yield (
            pulse_s <= MAX_PULSE_S and not (has_pulse and frame["gateway"] == CSIP_GATEWAY),
            f"dispatch {frame['lease_id']} has pulse_s = {pulse_s} for gateway {frame['gateway']}",
        )


def check_uncorrected_power(record: Record) -> Results:
    """P4: after the loss of every quorum, true power moves no further beyond the last target."""
    home_count, frames = record.count_elements("status"), record.list_frames("Setpoints")
    reports = {report["sequence"]: report for report in record.history}
    for phase in record.phases:
        if len(phase.nodes_without_quorum) <= 1:
            continue
        last = next(frame for frame in reversed(frames) if frame.delivered_s < phase.ended_s)
        report = reports[last["lease_id"][1]]
        end_s = min(phase.ended_s, last.sent_s + ENVELOPE_LEASE_S - INTERVAL_S)  # before a lapse
        change_mw, net_export_mw = _sample_power_mw(record, last.sent_s, end_s)
        errors_mw = change_mw - report["target_mw"]
        if report["target_net_export_mw"] is not None:
            errors_mw = net_export_mw - report["target_net_export_mw"]
        excess_mw = np.sign(report["target_mw"]) * errors_mw
        growth_mw = excess_mw.max() - max(excess_mw[0], 0)
        tolerance_mw = compute_tolerance_mw(report["target_mw"], home_count)
        yield (
            growth_mw <= tolerance_mw + MAX_EXCUSED_MW_PER_HOME * home_count,
            f"{growth_mw:+.3f} MW beyond {report['target_mw']:.3f} MW in {phase.name!r}",
        )


def _sample_power_mw(record: Record, start_s: float, end_s: float) -> np.ndarray:
    """Return the plant's true change and net export, of shape (2, times)."""
    times_s = np.arange(start_s, end_s, SAMPLE_STEP_S)
    powers_w = np.zeros((2, len(times_s)))
    for steps in record.group_true_steps().values():
        powers_w += steps[1:, steps[0].searchsorted(times_s, "right") - 1]
    return powers_w / 1e6
