"""A run's verdicts and figures as text, for the HTML report and for `cellvpp compare`."""

from collections.abc import Mapping
from typing import Final, NamedTuple

from cellvpp.audit.records import RESERVE_CASES, ExcursionEvent
from cellvpp.audit.voltage import NORMAL_ALLOWANCE_PU
from cellvpp.market.performance import compute_performance_score
from cellvpp.simulator.report.run import Run
from cellvpp.simulator.summary import Excursions, Summary
from cellvpp.simulator.tracking_summary import ReportAccuracy, Statistics

MISSING: Final = "n/a"
_DEVIATION_FIELDS: Final = {
    "Understated shortfalls": "understated_shortfall",
    "Overstated shortfalls": "overstated_shortfall",
    "Overshoots": "overshoot",
    "Unreported overshoots": "unreported_overshoot",
}


class Promise(NamedTuple):
    name: str
    statement: str
    counters: tuple[str, ...]  # keys of `Summary.violations`


PROMISES: Final = (
    Promise(
        "P1 Lease",
        "Devices act only on live leases, and voltages and currents stay within limits.",
        ("expired_lease", "voltage", "overload"),
    ),
    Promise("P2 Headroom", "Live envelopes never exceed a feeder's headroom.", ("headroom",)),
    Promise(
        "P3 Log",
        "Accepted dispatches survive and apply in order.",
        ("lost_dispatch", "dispatch_order"),
    ),
    Promise("P4 Shortfall", "Reports state what was not delivered.", ("false_report",)),
    Promise("Operator limits", "True power stays inside each operator limit.", ("operator_limit",)),
)


class Verdict(NamedTuple):
    text: str
    severity: str  # a CSS class: good, warning or bad

    @property
    def terminal_color(self) -> str:
        return {"good": "green", "warning": "yellow", "bad": "red"}[self.severity]


def compute_verdict(summary: Summary) -> Verdict:
    text, severity = _judge_checks(summary)
    if not summary.skipped_fraction:
        return Verdict(text, severity)
    advice = " Use more cores or --virtual-time." * summary.has_skipped_too_much
    return Verdict(
        f"{text} The overloaded simulator skipped {summary.skipped_physics_step_count:,} physics "
        f"steps and {summary.skipped_worst_case_count:,} worst-case checks "
        f"(up to {summary.skipped_fraction:.1%}).{advice}",
        "bad" if severity == "bad" else "warning",
    )


def _judge_checks(summary: Summary) -> Verdict:
    if any(summary.violations.values()):
        return Verdict("A promise was broken.", "bad")
    if summary.failures:
        return Verdict("The run failed.", "bad")
    if summary.has_skipped_too_much:
        return Verdict("No violation was found, but this run does not show safety.", "warning")
    if summary.excused_voltage_count:
        return Verdict("No promise was broken, but voltages left their limits.", "warning")
    return Verdict("All four promises held.", "good")


def compute_promise_verdict(summary: Summary, promise: Promise) -> Verdict:
    counts = [
        f"{count:,} {counter.replace('_', ' ')}"
        for counter, count in summary.violations.items()
        if count and counter in promise.counters
    ]
    if counts:
        return Verdict(f"broken: {', '.join(counts)}", "bad")
    if summary.failures:
        return Verdict("not verified: the run failed", "warning")
    if summary.has_skipped_too_much and "voltage" in promise.counters:
        return Verdict("not verified: checks were skipped", "warning")
    if summary.excused_voltage_count and "voltage" in promise.counters:
        return Verdict("held, with voltage excursions", "warning")
    return Verdict("held", "good")


def _format_number(value: float | None, template: str) -> str:
    return MISSING if value is None else template.format(value)


def select_unit(value: float, base_unit: str) -> tuple[float, str]:
    """Return the factor from mega-units to the unit that suits `value`, and that unit."""
    if abs(value) >= 1 or value == 0:
        return 1.0, f"M{base_unit}"
    return (1e3, f"k{base_unit}") if abs(value) >= 1e-3 else (1e6, base_unit)


def _format_quantity(value: float | None, base_unit: str) -> str:
    if value is None:
        return MISSING
    factor, unit = select_unit(value, base_unit)
    return f"{factor * value:,.2f} {unit}" if value else f"0 {unit}"


def format_power(power_mw: float | None) -> str:
    return _format_quantity(power_mw, "W")


def format_energy(energy_mwh: float) -> str:
    return _format_quantity(energy_mwh, "Wh")


def _format_range(range_pu: Mapping[str, float | None]) -> str:
    minimum_pu, maximum_pu = range_pu.get("min"), range_pu.get("max")
    return MISSING if minimum_pu is None else f"{minimum_pu:.3f} to {maximum_pu:.3f} pu"


def _format_errors(errors_mw: Statistics | None) -> str:
    if errors_mw is None:
        return MISSING
    mean, p95, maximum = map(format_power, (errors_mw.mean, errors_mw.p95, errors_mw.max))
    return f"{mean} (p95 {p95}, max {maximum})"


def _format_settling(summary: Summary) -> str:
    times_s, unsettled_count = summary.settling_time_s, summary.unsettled_step_count
    if times_s is None:
        return MISSING
    return (
        f"{'over ' if unsettled_count else ''}{times_s.mean:,.1f} s (max {times_s.max:,.1f}, "
        f"{summary.step_count - unsettled_count:,} of {summary.step_count:,} steps settled)"
    )


def _format_curtailment(summary: Summary) -> str:
    causes = summary.curtailed_mwh_by_cause.items()
    details = ", ".join(f"{cause} {format_energy(energy_mwh)}" for cause, energy_mwh in causes)
    total = (
        f"{format_energy(summary.curtailed_mwh)} of {format_energy(summary.solar_available_mwh)}"
    )
    return f"{total} ({details})" if details else total


def _format_charging(summary: Summary) -> str:
    if summary.ev_delivered_mwh is None or summary.ev_requested_mwh is None:
        return MISSING
    delivered, requested = map(format_energy, (summary.ev_delivered_mwh, summary.ev_requested_mwh))
    return f"{delivered} (requested {requested})"


def describe_service(summary: Summary) -> str:
    """Return what customers got. It follows the verdict, because zero limits keep every promise."""
    clauses = []
    if available_mwh := summary.solar_available_mwh:
        clauses.append(f"{summary.curtailed_mwh / available_mwh:.1%} of solar energy curtailed")
    if requested_mwh := summary.ev_requested_mwh:
        withheld_mwh = summary.ev_withheld_mwh or 0
        clauses.append(f"{withheld_mwh / requested_mwh:.1%} of requested EV energy not delivered")
    if departure_count := summary.ev_departure_count:
        undercharged_count = summary.ev_undercharged_count
        clauses.append(f"{undercharged_count:,} of {departure_count:,} vehicles left undercharged")
    return f"Service: {'; '.join(clauses)}." if clauses else ""


def describe_cause(event: ExcursionEvent) -> str:
    """Devices cause an excursion that load alone would not, or deepen it beyond their allowance."""
    added_pu = (event.voltage_pu - event.load_alone_pu) * (1 if event.voltage_pu > 1 else -1)
    if added_pu >= event.depth_pu:
        return "devices"
    return "load and devices" if added_pu > NORMAL_ALLOWANCE_PU else "load or source"


def describe_excursion(event: ExcursionEvent) -> str:
    return (
        f"at {event.start_s:,.1f} s for {event.duration_s:,.1f} s, {event.cell_name} reached "
        f"{event.voltage_pu:.4f} pu, {event.depth_pu:.4f} beyond its limit; cause: "
        f"{describe_cause(event)} (load alone: {event.load_alone_pu:.4f})"
        f"{'; a violation' * event.is_violation}"
    )


def _format_excursions(excursions: Excursions) -> str:
    times = f" ({excursions.cell_seconds:,.1f} cell-seconds, longest {excursions.longest_s:,.1f} s)"
    return f"{excursions.count:,}{times if excursions.count else ''}"


def list_voltage_figures(summary: Summary) -> dict[str, str]:
    excursions, reserves_pu = summary.excursions, summary.reserve_voltage_pu
    means_pu = {"min": excursions.mean_min_pu, "max": excursions.mean_max_pu} if excursions else {}
    return {
        "10-minute means": _format_range(means_pu),
        "Envelope worst case": _format_range(summary.worst_case_voltage_pu),
        **{f"Reserve: {case}": _format_range(reserves_pu.get(case, {})) for case in RESERVE_CASES},
        "Voltage excursions": _format_excursions(excursions) if excursions else MISSING,
    }


def _list_accuracy_figures(accuracy: ReportAccuracy | None) -> dict[str, str]:
    figures = dict.fromkeys(("Inaccurate reports", *_DEVIATION_FIELDS), MISSING)
    if accuracy:
        count, longest_s = accuracy.inaccurate_count, accuracy.longest_inaccurate_run_s
        runs = f" (runs {accuracy.inaccurate_run_count:,}, longest {longest_s:,g} s)"
        figures["Inaccurate reports"] = f"{count:,}{runs if count else ''}"
        for label, name in _DEVIATION_FIELDS.items():
            count, max_mw = getattr(accuracy, name).count, getattr(accuracy, name).max_mw
            figures[label] = f"{count:,} (max {format_power(max_mw)})" if count else "0"
    return figures


def list_tracking_figures(summary: Summary) -> dict[str, str]:
    """Return the figures that lead the terminal's summary and the report, by label."""
    of_all = f"of {summary.dispatch_count:,}"
    near_mw = format_power(summary.near_target_error_mw)
    width_mw = format_power(summary.expected_range_width_mw)
    return {
        "Mean error": _format_errors(summary.tracking_error_mw),
        "Settling time": _format_settling(summary),
        "Solar curtailed": _format_curtailment(summary),
        "EV energy delivered": _format_charging(summary),
        "Vehicles undercharged": _format_number(
            summary.ev_undercharged_count, f"{{:,}} of {summary.ev_departure_count or 0:,}"
        ),
        "End-of-interval error": _format_errors(summary.end_error_mw),
        "Intervals on target": f"{summary.on_target_count:,} {of_all}",
        "Intervals near target": _format_number(
            summary.near_target_count, f"{{:,}} {of_all} (within {near_mw})"
        ),
        "Infeasible targets": _format_number(
            summary.feasible_delivered_fraction,
            f"{summary.infeasible_count:,} {of_all} ({{:.1%}} of the feasible power delivered)",
        ),
        "Shortfall": format_energy(summary.shortfall_mwh),
        "Report error": _format_errors(summary.report_error_mw),
        "Range coverage": _format_number(
            summary.expected_range_coverage, f"{{:.1%}} (mean width {width_mw})"
        ),
        **_list_accuracy_figures(summary.report_accuracy),
        "Field model": summary.field_model,
        "Missed deadlines": f"{summary.missed_deadline_count:,}",
        "Unforced lapses": f"{summary.unforced_lapse_count:,}",
    }


def list_figures(run: Run) -> dict[str, str]:
    """Return the formatted figures by label. An interval without records scores as no response."""
    summary = run.summary
    score = compute_performance_score(
        [interval.target_mw for interval in run.intervals],
        [interval.true_mw or 0.0 for interval in run.intervals],
        summary.interval_s,
    )
    return {
        **list_tracking_figures(summary),
        "PJM-style score": _format_number(score.composite if score else None, "{:.3f}"),
        "Correlation score": _format_number(score.correlation if score else None, "{:.3f}"),
        "Delay score": _format_number(score.delay if score else None, "{:.3f}"),
        "Precision score": _format_number(score.precision if score else None, "{:.3f}"),
        "Voltage range": _format_range(summary.voltage_pu),
        **list_voltage_figures(summary),
        "Peak loading": _format_number(summary.peak_loading, "{:.1%}"),
        "Latency p50": _format_number(summary.latency_ms["p50"], "{:,.1f} ms"),
        "Latency p99": _format_number(summary.latency_ms["p99"], "{:,.1f} ms"),
        "Latency maximum": _format_number(summary.latency_ms["max"], "{:,.1f} ms"),
        "Control CPU": _format_number(summary.cpu_s["control"], "{:,.1f} s"),
        "Peak memory": _format_number(summary.peak_rss_mb, "{:,.0f} MB"),
    }
