"""Operator limits, against the envelopes on the wire and against true power."""

import numpy as np

from checks.promises.desk import LIMIT_PATH
from checks.promises.live_envelopes import DIRECTIONS, iterate_shards
from checks.promises.promise import Results
from checks.promises.record import Record


def check_limit_bounds_envelopes(record: Record) -> Results:
    """Once an operator limit `is_met`, live envelopes, defaults and measured load fit it."""
    limit, met_s, lifted_s = _get_met_period(record)
    times_s = [met_s, *(frame.sent_s for frame in record.list_frames("Envelopes"))]
    times_s = [time_s for time_s in times_s if met_s <= time_s < lifted_s]
    totals_w = np.zeros((len(times_s), 2))
    for shard in iterate_shards(record):
        feeder_ids = shard.grid.first_feeder + np.arange(shard.grid.feeder_count)
        if (is_limited := np.isin(feeder_ids, limit["feeders"])).any():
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


def _get_met_period(record: Record) -> tuple[dict, float, float]:
    """Return the limit's terms, when a client first read `is_met`, and when it was lifted."""
    exchanges = [each for each in record.exchanges if (each.path, each.status) == (LIMIT_PATH, 200)]
    return (
        next(each.body for each in exchanges if each.method == "PUT"),
        next(each.finished_s for each in exchanges if each.response.get("is_met")),
        next(each.started_s for each in exchanges if each.method == "DELETE"),
    )
