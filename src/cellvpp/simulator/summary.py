"""The content of `summary.json`."""

import heapq
from collections import Counter
from collections.abc import Sequence
from typing import Any, Final

import msgspec
import numpy as np

from cellvpp.audit import ratings
from cellvpp.audit.records import (
    CURTAILMENT_BIN_COUNT,
    CURTAILMENT_CAUSES,
    RESERVE_CASES,
    CellSummary,
    ExcursionEvent,
    IntervalSample,
    VoltageExcursion,
)
from cellvpp.audit.run import AuditResult
from cellvpp.audit.run_records import RunRecords
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.tracking_summary import TrackingSummary, summarise_tracking

MAX_FINDINGS_PER_COUNTER: Final = 5
MAX_SKIPPED_FRACTION: Final = 0.01  # above which a run supports no claim of safety
MAX_BASELINE_FALL_PER_HOME_MW: Final = 300e-6  # above which a run has a warning


class Execution(msgspec.Struct, frozen=True, kw_only=True):
    """How a run was played, and what it used. A figure that was not measured is None."""

    flaw: str | None = None
    virtual_time: bool = False
    startup_s: float | None = None
    control_cpu_s: float | None = None
    fleet_cpu_s: float | None = None
    peak_rss_mb: float | None = None
    failures: list[str] = []


class Excursions(msgspec.Struct, frozen=True):
    """Every excursion beyond the normal band, whatever its cause."""

    count: int
    cell_seconds: float
    longest_s: float
    mean_min_pu: float | None  # of 10-minute means, or of a shorter run's means
    mean_max_pu: float | None
    events: list[ExcursionEvent]  # by start time


class Baseline(msgspec.Struct, frozen=True):
    """Fields of `Summary`, for the same homes without a control system."""

    curtailed_mwh: float
    voltage_pu: dict[str, float | None]
    excursions: Excursions
    ev_requested_mwh: float
    ev_delivered_mwh: float
    ev_departure_count: int
    ev_undercharged_count: int


class Summary(TrackingSummary, frozen=True, kw_only=True):
    """`docs/audit.md` describes each field."""

    name: str
    seed: int
    flaw: str | None
    field_model: str = "ideal"
    virtual_time: bool
    start_time: str
    duration_s: float
    interval_s: float
    home_count: int
    device_count: int
    node_count: int
    dispatch_count: int
    on_target_count: int
    resource_on_target_counts: dict[str, int] = msgspec.field(default_factory=dict)
    off_target_reason_counts: dict[str, int] = msgspec.field(default_factory=dict)
    missed_deadline_count: int
    unforced_lapse_count: int
    latency_ms: dict[str, float | None]
    voltage_pu: dict[str, float | None]
    worst_case_voltage_pu: dict[str, float | None]
    voltage_limits_pu: dict[str, float]
    reserve_voltage_pu: dict[str, dict[str, float | None]] = msgspec.field(default_factory=dict)
    excursions: Excursions | None = None  # None in the output of 0.3.0
    excused_voltage_count: int
    longest_voltage_excursion_s: float | None = None  # None in the output of 0.2.0
    skipped_physics_step_count: int | None = None  # summed over the shards
    load_window_count: int | None = None  # periods of the change bound, times cells
    change_bound_exit_count: int | None = None
    peak_loading: float | None = None
    diverged_corner_count: int = 0
    skipped_worst_case_count: int = 0
    skipped_fraction: float | None = None  # of the steps or of the worst cases, whichever is larger
    violations: dict[str, int]
    requested_target_met_count: int
    shortfall_mwh: float
    curtailed_mwh: float
    curtailed_mwh_by_cause: dict[str, float] = msgspec.field(default_factory=dict)
    solar_available_mwh: float
    curtailment_histogram: list[int]
    ev_requested_mwh: float | None = None  # the EV keys are None in the output of 0.3.0
    ev_delivered_mwh: float | None = None
    ev_withheld_mwh: float | None = None
    ev_departure_count: int | None = None
    ev_undercharged_count: int | None = None
    baselines: dict[str, Baseline] | None = None
    cpu_s: dict[str, float | None]
    peak_rss_mb: float | None
    startup_s: float | None
    events: list[dict[str, Any]]
    findings: list[str]
    failures: list[str]

    @property
    def has_skipped_too_much(self) -> bool:
        return (self.skipped_fraction or 0) > MAX_SKIPPED_FRACTION

    @property
    def has_passed(self) -> bool:
        return self.has_passed_within(MAX_SKIPPED_FRACTION)

    def has_passed_within(self, max_skipped_fraction: float) -> bool:
        is_complete = (self.skipped_fraction or 0) <= max_skipped_fraction
        return is_complete and not self.failures and not any(self.violations.values())

    def list_deepest_excursions(self, max_count: int) -> list[ExcursionEvent]:
        """Select violations first, and then by depth. Return the selection by start time."""
        events = self.excursions.events if self.excursions else []
        events = heapq.nlargest(max_count, events, lambda item: (item.is_violation, item.depth_pu))
        return sorted(events, key=lambda event: event.start_s)

    def list_warnings(self) -> list[str]:
        """Return what went wrong without breaking a promise."""
        counts = {
            "Worst cases of a feeder whose power flow did not converge": self.diverged_corner_count,
            "Exits of a cell's load from the change bound": self.change_bound_exit_count,
            "Vehicles that departed undercharged": self.ev_undercharged_count,
            "Missed deadlines": self.missed_deadline_count,
            "Unforced lapses": self.unforced_lapse_count,
            "Intervals off target": self.dispatch_count - self.on_target_count,
        }
        warnings = [f"{label}: {count:,}." for label, count in counts.items() if count]
        if (self.baseline_fall_mw or 0) > MAX_BASELINE_FALL_PER_HOME_MW * self.home_count:
            warnings.append(f"Lower limits cut the baseline by {self.baseline_fall_mw:,.2f} MW.")
        if self.peak_loading and self.peak_loading > 1 + ratings.TOLERANCE:
            warnings.append(f"A branch reached {self.peak_loading:.1%} of its rating.")
        return warnings


def summarise_run(
    scenario: Scenario, records: RunRecords, result: AuditResult, execution: Execution
) -> Summary:
    scores, shards, planning = result.scores, records.topology.shards, scenario.planning
    end_s = records.dispatch_count * records.interval_s
    cells = list_cell_summaries(records)
    samples = records.list_field_records(IntervalSample)
    devices = {sample.shard: sample.devices for sample in samples}.values()  # each shard's newest
    latencies_ms = [score.desk_latency_ms for score in scores if score.desk_latency_ms is not None]
    shortfall_mw = sum(score.true_shortfall_mw or 0.0 for score in scores)
    histograms = [np.zeros(CURTAILMENT_BIN_COUNT, np.int64)]
    histograms += [part.curtailment_histogram for part in cells]
    excursion_s = max((part.longest_voltage_excursion_s for part in cells), default=0.0)
    peak_loading = max((part.peak_loading for part in cells), default=0.0)
    failures = [*execution.failures, *result.missing_records]
    if diverged_count := sum(part.diverged_step_count for part in cells):
        failures.append(f"the power flow did not converge in {diverged_count:,} feeder-steps")
    return Summary(
        **msgspec.structs.asdict(summarise_tracking(records)),
        name=scenario.name,
        seed=scenario.seed,
        flaw=execution.flaw,
        field_model=scenario.field.model,
        virtual_time=execution.virtual_time,
        start_time=scenario.start_time,
        duration_s=scenario.duration_s,
        interval_s=records.interval_s,
        home_count=records.home_count,
        device_count=sum(shard.device_count for shard in shards),
        node_count=records.node_count,
        dispatch_count=records.dispatch_count,
        on_target_count=sum(score.on_target for score in scores),
        resource_on_target_counts={
            name: sum(score.on_target for score in own) for name, own in result.other_scores.items()
        },
        off_target_reason_counts=dict(
            Counter(reason for score in scores for reason in score.off_target_reasons)
        ),
        missed_deadline_count=sum(score.missed_deadline for score in scores),
        unforced_lapse_count=result.unforced_lapse_count,
        latency_ms=_compute_percentiles(latencies_ms, p50=50, p99=99, max=100),
        voltage_pu=_compute_range(
            [(part.voltage_min_pu.min(), part.voltage_max_pu.max()) for part in cells]
        ),
        worst_case_voltage_pu=_compute_range(
            [(part.worst_case_min_pu, part.worst_case_max_pu) for part in cells]
        ),
        voltage_limits_pu={"min": planning.voltage_min_pu, "max": planning.voltage_max_pu},
        reserve_voltage_pu={
            case: _compute_range([part.reserve_ranges_pu.get(case, ()) for part in cells])
            for case in RESERVE_CASES
        },
        excursions=_summarise_excursions(records, cells),
        excused_voltage_count=sum(part.excused_voltage_count for part in cells),
        longest_voltage_excursion_s=round(excursion_s, 2),
        load_window_count=sum(part.load_window_count for part in cells),
        change_bound_exit_count=sum(part.change_bound_exit_count for part in cells),
        skipped_physics_step_count=sum(part.skipped_step_count for part in cells),
        peak_loading=round(peak_loading, 4) if planning.thermal_limits else None,
        diverged_corner_count=sum(part.diverged_corner_count for part in cells),
        skipped_worst_case_count=sum(part.skipped_worst_case_count for part in cells),
        skipped_fraction=_compute_skipped_fraction(cells),
        violations=result.count_violations(),
        requested_target_met_count=sum(score.requested_target_met for score in scores),
        shortfall_mwh=round(shortfall_mw * records.interval_s / 3600, 6),
        curtailed_mwh=round(sum(float(part.curtailed_wh.sum()) for part in cells) / 1e6, 6),
        curtailed_mwh_by_cause={
            cause: round(sum(part.curtailed_wh_by_cause.get(cause, 0) for part in cells) / 1e6, 6)
            for cause in CURTAILMENT_CAUSES
        },
        solar_available_mwh=round(
            sum(float(part.solar_available_wh.sum()) for part in cells) / 1e6, 6
        ),
        curtailment_histogram=np.sum(histograms, axis=0).tolist(),
        ev_requested_mwh=round(sum(part.ev_requested_wh for part in devices) / 1e6, 6),
        ev_delivered_mwh=round(sum(part.ev_delivered_wh for part in devices) / 1e6, 6),
        ev_withheld_mwh=round(sum(part.ev_withheld_wh for part in devices) / 1e6, 6),
        ev_departure_count=sum(part.ev_departure_count for part in devices),
        ev_undercharged_count=sum(part.ev_undercharged_count for part in devices),
        cpu_s={"control": execution.control_cpu_s, "fleet": execution.fleet_cpu_s},
        peak_rss_mb=execution.peak_rss_mb,
        startup_s=execution.startup_s,
        events=[msgspec.to_builtins(event) for event in scenario.events if event.at_s < end_s],
        findings=_select_findings(result),
        failures=failures,
    )


def list_cell_summaries(records: RunRecords) -> list[CellSummary]:
    """Return each shard's newest summary, in cell order."""
    return list({part.shard: part for part in records.list_field_records(CellSummary)}.values())


def _summarise_excursions(records: RunRecords, cells: Sequence[CellSummary]) -> Excursions:
    recorded = (record.event for record in records.list_field_records(VoltageExcursion))
    newest = {(event.start_s, event.cell): event for event in recorded}
    events = [newest[key] for key in sorted(newest)]
    means_pu = _compute_range([part.mean_range_pu for part in cells])
    return Excursions(
        count=len(events),
        cell_seconds=round(sum((event.duration_s for event in events), 0.0), 2),
        longest_s=max((event.duration_s for event in events), default=0.0),
        mean_min_pu=means_pu["min"],
        mean_max_pu=means_pu["max"],
        events=events,
    )


def _compute_skipped_fraction(cells: Sequence[CellSummary]) -> float:
    skipped_counts = [(part.skipped_step_count, part.skipped_worst_case_count) for part in cells]
    due_counts = [(part.due_step_count, part.due_worst_case_count) for part in cells]
    fractions = np.sum(skipped_counts, axis=0) / np.maximum(np.sum(due_counts, axis=0), 1)
    return round(min(float(np.max(fractions)), 1.0), 6)


def _compute_percentiles(values: Sequence[float], **percentiles: int) -> dict[str, float | None]:
    """Use the nearest rank, so that each figure is one of `values`."""
    return {
        name: round(float(np.percentile(values, rank, method="inverted_cdf")), 5)
        if values
        else None
        for name, rank in percentiles.items()
    }


def _compute_range(ranges: Sequence[Sequence[Any]]) -> dict[str, float | None]:
    ends = [end for pair in ranges for end in pair if np.isfinite(end)]
    return _compute_percentiles(ends, min=0, max=100)


def _select_findings(result: AuditResult) -> list[str]:
    details: dict[str, list[str]] = {}
    for finding in result.findings:
        details.setdefault(finding.counter, []).append(f"{finding.counter}: {finding.detail}")
    return [line for lines in details.values() for line in lines[:MAX_FINDINGS_PER_COUNTER]]
