"""The absolute totals of a report include an estimate for the homes without a meter reading."""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from checks.promises.promise import ROUNDING_MW, Results
from checks.promises.record import Record

MAX_UNMETERED_FRACTION = 0.05


class MeterTotals(NamedTuple):
    """Sums over the homes that have a reading for one dispatch."""

    unmetered_fraction: float
    net_export_mw: float
    baseline_mw: float

    def extrapolate_baseline_mw(self) -> float:
        """Return the baseline that the unmetered homes have if each is an average metered home."""
        return self.baseline_mw * self.unmetered_fraction / (1 - self.unmetered_fraction)


def check_net_export_estimate(record: Record) -> Results:
    """`metered_net_export_mw` is null, or adds a bounded estimate for at most 5% of the homes."""
    for report, totals in _iterate_metered_reports(record):
        if report["metered_net_export_mw"] is not None:
            estimate_mw = report["metered_net_export_mw"] - totals.net_export_mw
            fraction = totals.unmetered_fraction
            yield (
                fraction <= MAX_UNMETERED_FRACTION
                and (abs(estimate_mw) > ROUNDING_MW) == (fraction > 0)
                and abs(estimate_mw) <= abs(totals.extrapolate_baseline_mw()) + ROUNDING_MW,
                f"report {report['sequence']}: {estimate_mw:.6f} MW for {fraction:.4%} of homes",
            )


def check_baseline_estimate(record: Record) -> Results:
    """`baseline_mw` counts each home of a dead gateway as 0.5 to 2 average homes."""
    outage = record.get_gateway_outage()
    for report, totals in _iterate_metered_reports(record):
        if outage.started_s < record.get_issue_time_s(report) < outage.ended_s:
            estimate_mw = report["baseline_mw"] - totals.baseline_mw
            if totals.unmetered_fraction > 0.25:  # the gateway serves at least a third of homes
                ratio = estimate_mw / totals.extrapolate_baseline_mw()
                yield 0.5 <= ratio <= 2, f"report {report['sequence']}: {ratio:.2f} average homes"


def _iterate_metered_reports(record: Record) -> Iterator[tuple[dict, MeterTotals]]:
    readings = defaultdict(dict)
    for frame in record.list_frames("MeterReading"):
        readings[frame["sequence"]].setdefault(frame["first_cell"], frame)
    for report in record.history:
        if frames := readings[report["sequence"]].values():
            home_count = sum(int(frame["home_count"].sum()) for frame in frames)
            net_export_mw = sum(int(frame["net_export_w"].sum()) for frame in frames) / 1e6
            baseline_mw = net_export_mw - sum(frame["total_w"] for frame in frames) / 1e6
            unmetered_fraction = 1 - home_count / len(record.default_limits_w["export"])
            yield report, MeterTotals(unmetered_fraction, net_export_mw, baseline_mw)
