"""Operator limits, against the envelopes on the wire and against true power."""

import numpy as np

from checks.promises.desk import LIMIT_PATH
from checks.promises.live_envelopes import DIRECTIONS, ShardEnvelopes, iterate_shards
from checks.promises.promise import INTERVAL_S, Results
from checks.promises.record import Exchange, Record


def check_limit_binds_in_time(record: Record) -> Results:
    """One renewal period after an operator limit is set, online homes were sent limits that fit."""
    request = _get_limit_request(record)
    due_s, total_w = request.finished_s + INTERVAL_S, np.zeros(2)
    for shard in iterate_shards(record):
        limits_w = shard.get_newest_limits_w(due_s) * ~shard.find_offline_homes(request.started_s)
        is_limited = _find_limited_feeders(shard, request.body)
        total_w += shard.sum_by_feeder(limits_w, due_s) @ is_limited
    limits_mw = [request.body[f"{name}_limit_mw"] for name in DIRECTIONS]
    yield (total_w / 1e6 <= limits_mw).all(), f"{total_w} W at {due_s:.2f} s, for {limits_mw} MW"


def check_limit_bounds_envelopes(record: Record) -> Results:
    """Once an operator limit `is_met`, live envelopes, defaults and measured load fit it."""
    limit, met_s, lifted_s = _get_met_period(record)
    times_s = [met_s, *(frame.sent_s for frame in record.list_frames("Envelopes"))]
    times_s = [time_s for time_s in times_s if met_s <= time_s < lifted_s]
    totals_w = np.zeros((len(times_s), 2))
    for shard in iterate_shards(record):
        if (is_limited := _find_limited_feeders(shard, limit)).any():
            for time_s, total_w in zip(times_s, totals_w, strict=True):
                limits_w = shard.compute_live_limits(time_s, time_s)
                limits_w[1] += shard.get_measured_load_w(time_s)
                total_w += shard.sum_by_feeder(limits_w, time_s)[:, is_limited].sum(axis=1)
    limits_mw = [limit[f"{name}_limit_mw"] for name in DIRECTIONS]
    for time_s, total_w in zip(times_s, totals_w, strict=True):
        yield (
            (total_w / 1e6 <= limits_mw).all(),
            f"{total_w} W at {time_s:.2f} s, for {limits_mw} MW",
        )


def check_limit_bounds_true_power(record: Record) -> Results:
    """Once an operator limit `is_met`, its homes' true net power fits it in every physics step."""
    limit, met_s, lifted_s = _get_met_period(record)
    export_by_shard_w = {}
    for sample in record.true_samples:
        if sample.change_w is None and met_s <= sample.time_s < lifted_s:
            export_by_shard_w[sample.shard] = sample.net_export_w
            total_w = sum(export_by_shard_w.values())
            yield (
                -limit["import_limit_mw"] <= total_w / 1e6 <= limit["export_limit_mw"],
                f"{total_w} W at {sample.time_s:.2f} s",
            )


def _get_limit_request(record: Record) -> Exchange:
    return next(
        each for each in record.exchanges if (each.method, each.path) == ("PUT", LIMIT_PATH)
    )


def _find_limited_feeders(shard: ShardEnvelopes, limit: dict) -> np.ndarray:
    return np.isin(shard.grid.first_feeder + np.arange(shard.grid.feeder_count), limit["feeders"])


def _get_met_period(record: Record) -> tuple[dict, float, float]:
    """Return the limit's terms, when a client first read `is_met`, and when it was lifted."""
    exchanges = [each for each in record.exchanges if (each.path, each.status) == (LIMIT_PATH, 200)]
    return (
        _get_limit_request(record).body,
        next(each.finished_s for each in exchanges if each.response.get("is_met")),
        next(each.started_s for each in exchanges if each.method == "DELETE"),
    )
