"""The absolute totals of a report include an estimate for the homes without a meter reading."""

from collections import defaultdict

from checks.promises.promise import ROUNDING_MW, Results
from checks.promises.record import Frame, Record

MAX_UNMETERED_FRACTION = 0.05
DEFAULT_LIMIT_MW = 0.0015  # an unmetered home counts as an average home on its defaults


def check_net_export_estimate(record: Record) -> Results:
    """`metered_net_export_mw` is null, or adds a bounded estimate for at most 5% of the homes."""
    readings, home_count = group_readings(record), record.count_elements("status")
    for report in record.history:
        if report["metered_net_export_mw"] is not None:
            frames = readings[report["sequence"]].values()
            fraction = 1 - sum(int(frame["home_count"].sum()) for frame in frames) / home_count
            metered_mw = sum(int(frame["net_export_w"].sum()) for frame in frames) / 1e6
            estimate_mw = abs(report["metered_net_export_mw"] - metered_mw)
            yield (
                fraction <= MAX_UNMETERED_FRACTION
                and (estimate_mw > ROUNDING_MW) == (fraction > 0)
                and estimate_mw <= DEFAULT_LIMIT_MW * fraction * home_count + ROUNDING_MW,
                f"report {report['sequence']}: {estimate_mw:.6f} MW for {fraction:.4%} of homes",
            )


def check_baseline_estimate(record: Record) -> Results:
    """`baseline_mw` includes 0.5 to 2 times the last metered baseline of a dead gateway."""
    outage, readings = record.get_gateway_outage(), group_readings(record)
    last_frames: dict[int, Frame] = {}
    for report in record.history:
        frames = readings[report["sequence"]]
        last_frames |= frames
        missing_frames = [frame for cell, frame in last_frames.items() if cell not in frames]
        if missing_frames and outage.started_s < record.get_issue_time_s(report) < outage.ended_s:
            estimate_mw = report["baseline_mw"] - sum(map(_compute_baseline_mw, frames.values()))
            ratio = estimate_mw / sum(map(_compute_baseline_mw, missing_frames))
            yield 0.5 <= ratio <= 2, f"report {report['sequence']}: ratio {ratio:.2f}"


def group_readings(record: Record) -> dict[int, dict[int, Frame]]:
    """Return each shard's first `MeterReading`, by sequence and shard."""
    readings = defaultdict(dict)
    for frame in record.list_frames("MeterReading"):
        readings[frame["sequence"]].setdefault(frame["shard"], frame)
    return readings


def _compute_baseline_mw(reading: Frame) -> float:
    return (int(reading["net_export_w"].sum()) - reading["total_w"]) / 1e6
