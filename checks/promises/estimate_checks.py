"""The absolute totals of a report include an estimate for the homes without a meter reading."""

from collections import defaultdict

import numpy as np

from checks.promises.live_envelopes import ShardEnvelopes, iterate_shards
from checks.promises.promise import CSIP_GATEWAY, INTERVAL_S, OFFLINE, ROUNDING_MW, Results
from checks.promises.record import Frame, Record

MAX_UNMETERED_FRACTION = 0.05
DEFAULT_LIMIT_MW = 0.0015  # bounds the mean net power of unmetered homes without a lease


def check_net_export_estimate(record: Record) -> Results:
    """`metered_net_export_mw` is null, or adds a bounded estimate for at most 5% of the homes."""
    readings, home_count = group_readings(record), record.count_elements("status")
    shards = list(iterate_shards(record))
    for report in record.history:
        if report["metered_net_export_mw"] is not None:
            frames = readings[report["sequence"]].values()
            fraction = 1 - sum(int(frame["home_count"].sum()) for frame in frames) / home_count
            metered_mw = sum(int(frame["net_export_w"].sum()) for frame in frames) / 1e6
            estimate_mw = abs(report["metered_net_export_mw"] - metered_mw)
            bound_mw = DEFAULT_LIMIT_MW * fraction * home_count + ROUNDING_MW
            if estimate_mw > bound_mw:
                time_s = max(frame.sent_s for frame in frames)
                bound_mw += sum(_sum_offline_leases_w(shard, time_s) for shard in shards) / 1e6
            yield (
                fraction <= MAX_UNMETERED_FRACTION
                and (estimate_mw > ROUNDING_MW) == (fraction > 0)
                and estimate_mw <= bound_mw,
                f"report {report['sequence']}: {estimate_mw:.6f} MW for {fraction:.4%} of homes",
            )


def check_baseline_estimate(record: Record) -> Results:
    """`baseline_mw` includes 0.5 to 2 times the last metered baseline of a dead gateway."""
    outage, readings = record.get_gateway_outage(), group_readings(record)
    newest_mw: dict[tuple[int, int], float] = {}
    totals_mw = []  # by report: the baseline of the other gateways
    for report in record.history:
        frames = readings[report["sequence"]]
        newest_mw |= {link: _compute_baseline_mw(frame) for link, frame in frames.items()}
        dead_mw = sum(each_mw for (_, gateway), each_mw in newest_mw.items() if gateway == 0)
        totals_mw.append(sum(newest_mw.values()) - dead_mw)
        is_missing = all(gateway != 0 for _, gateway in frames)
        if is_missing and outage.started_s < record.get_issue_time_s(report) < outage.ended_s:
            # The plan's telemetry is up to two intervals older than its own readings.
            ratios = [(report["baseline_mw"] - live_mw) / dead_mw for live_mw in totals_mw[-3:]]
            yield (
                min(ratios) <= 2 and max(ratios) >= 0.5,
                f"report {report['sequence']}: ratio {min(ratios):.2f} to {max(ratios):.2f}",
            )


def group_readings(record: Record) -> dict[int, dict[tuple[int, int], Frame]]:
    """Return the first `MeterReading` of each sequence, by shard and gateway."""
    readings = defaultdict(dict)
    for frame in record.list_frames("MeterReading"):
        readings[frame["sequence"]].setdefault(frame.link, frame)
    return readings


def _sum_offline_leases_w(shard: ShardEnvelopes, time_s: float) -> int:
    """Return what live leases add to the defaults of the homes that are offline near `time_s`."""
    is_offline = np.zeros(shard.grid.home_count, bool)
    for frame in shard.telemetry:
        if abs(frame.sent_s - time_s) < 2 * INTERVAL_S and frame["gateway"] != CSIP_GATEWAY:
            is_offline |= frame["status"] == OFFLINE
    offered_s = time_s - 2 * INTERVAL_S  # the estimate uses offers, which can be this old
    limits_w = np.max(
        [shard.compute_live_limits(each_s, each_s) for each_s in (offered_s, time_s)], axis=(0, 1)
    )
    return (limits_w - 1e6 * DEFAULT_LIMIT_MW).clip(0) @ is_offline


def _compute_baseline_mw(reading: Frame) -> float:
    return (int(reading["net_export_w"].sum()) - reading["total_w"]) / 1e6
