"""The absolute totals of a report include an estimate for the homes without a meter reading."""

from collections import defaultdict
from itertools import product

import numpy as np

from checks.promises.live_envelopes import ShardEnvelopes, iterate_shards
from checks.promises.promise import CSIP_GATEWAY, INTERVAL_S, OFFLINE, ROUNDING_MW, Results
from checks.promises.record import Frame, Record

MAX_UNMETERED_FRACTION = 0.05
MAX_BASELINE_ERROR = 0.1
DEFAULT_LIMIT_MW = 0.0015  # bounds the mean net power of unmetered homes without a lease


def check_net_export_estimate(record: Record) -> Results:
    """`metered_net_export_mw` is null, or adds a bounded estimate for at most 5% of the homes."""
    readings, home_count = group_readings(record), record.count_elements("status")
    shards = list(iterate_shards(record))
    for report in record.history:
        if report["metered_net_export_mw"] is not None:
            # A gateway can send another reading to a new head.
            results = [
                _check_estimate(report, frames, shards, home_count)
                for frames in product(*readings[report["sequence"]].values())
            ]
            yield max(results)


def _check_estimate(
    report: dict, frames: tuple[Frame, ...], shards: list[ShardEnvelopes], home_count: int
) -> tuple[bool, str]:
    fraction = 1 - sum(int(frame["home_count"].sum()) for frame in frames) / home_count
    metered_mw = sum(int(frame["net_export_w"].sum()) for frame in frames) / 1e6
    estimate_mw = abs(report["metered_net_export_mw"] - metered_mw)
    bound_mw = DEFAULT_LIMIT_MW * fraction * home_count + ROUNDING_MW
    if estimate_mw > bound_mw:
        time_s = max(frame.sent_s for frame in frames)
        bound_mw += sum(_sum_offline_leases_w(shard, time_s) for shard in shards) / 1e6
    return (
        fraction <= MAX_UNMETERED_FRACTION
        and (estimate_mw > ROUNDING_MW) == (fraction > 0)
        and estimate_mw <= bound_mw,
        f"report {report['sequence']}: {estimate_mw:.6f} MW for {fraction:.4%} of homes",
    )


def check_baseline_estimate(record: Record) -> Results:
    """While a gateway is dead, `baseline_mw` is true to within 10% of the run's peak baseline."""
    outage, (times_s, true_mw) = record.get_gateway_outage(), _list_true_baselines(record)
    tolerance_mw = MAX_BASELINE_ERROR * np.abs(true_mw).max()
    for report in record.history:
        if outage.started_s < (issued_s := record.get_issue_time_s(report)) < outage.ended_s:
            # The plan's telemetry is up to two intervals old, and it predicts one interval.
            near_mw = true_mw[abs(times_s - issued_s + INTERVAL_S / 2) <= 1.5 * INTERVAL_S]
            lowest_mw, highest_mw = near_mw.min(), near_mw.max()
            yield (
                lowest_mw - tolerance_mw <= report["baseline_mw"] <= highest_mw + tolerance_mw,
                f"report {report['sequence']}: {report['baseline_mw']:.1f} MW, "
                f"not {lowest_mw:.1f} to {highest_mw:.1f} within {tolerance_mw:.1f}",
            )


def group_readings(record: Record) -> dict[int, dict[tuple[int, int], list[Frame]]]:
    """Return each `MeterReading` by sequence, and then by shard and gateway."""
    readings = defaultdict(dict)
    for frame in record.list_frames("MeterReading"):
        readings[frame["sequence"]].setdefault(frame.link, []).append(frame)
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


def _list_true_baselines(record: Record) -> np.ndarray:
    """Return the times of the physics steps, and the plant's true baseline in MW after each."""
    newest_w, rows = {}, []
    for sample in record.true_samples:
        if sample.change_w is not None:
            newest_w[sample.shard] = sample.net_export_w - sample.change_w
            rows.append((sample.time_s, sum(newest_w.values()) / 1e6))
    return np.transpose(rows)
