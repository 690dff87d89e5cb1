"""Each final range holds the true mean change of its interval, through every fault."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from itertools import pairwise
from typing import Final

import numpy as np

from cellvpp.audit.false_report import ROUNDING_MW
from cellvpp.audit.records import IntervalSample, StepSample
from cellvpp.audit.run_records import RunRecords
from cellvpp.audit.true_power import select_step_w
from cellvpp.numerics.arrays import Float64Array
from cellvpp.protocol.timing import Timing

_MIN_INTERVAL_S: Final = 0.5  # a racing post can start and end between two physics steps


def find_false_final_values(
    records: RunRecords, origin_unix_s: float, timings: Mapping[int, Timing]
) -> Iterator[str]:
    """`origin_unix_s` is the nodes' wall clock at the start. `timings` has each sequence's."""
    for resource in records.list_resources():
        yield from _check_resource(records.select_resource(resource), origin_unix_s, timings)


def _check_resource(
    records: RunRecords, origin_unix_s: float, timings: Mapping[int, Timing]
) -> Iterator[str]:
    steps_by_shard: dict[int, list[tuple[float, int]]] = defaultdict(list)
    for step in records.list_field_records(StepSample):
        steps_by_shard[step.shard].append((step.time_s, select_step_w(step, records.resource)[0]))
    # A target can start after one step and end before the next. Only these samples show it.
    for sample in records.list_field_records(IntervalSample):
        true_w = records.select_sample(sample, 0).tracking.true_w
        steps_by_shard[sample.shard].append((sample.time_s, true_w))
    series = [np.array(sorted(steps)).T for steps in steps_by_shard.values()]
    reports = [each for each in records.stored_reports or () if each.resource == records.resource]
    for report, next_report in pairwise(reports):
        if report.final_mw is None or report.final_range_mw is None:
            continue
        low_mw, high_mw = report.final_range_mw
        if not low_mw <= report.final_mw <= high_mw:
            yield f"final_value: report {report.sequence} has final_mw outside its range"
        start_s = report.issued_at.timestamp() - origin_unix_s
        end_s = min(
            start_s + timings[report.sequence].dispatch_interval_s,
            next_report.issued_at.timestamp() - origin_unix_s,
        )
        is_sampled = all(times_s[0] <= start_s and end_s <= times_s[-1] for times_s, _ in series)
        if not is_sampled or end_s - start_s < _MIN_INTERVAL_S:
            continue
        true_low_w, true_high_w = bound_mean_change_w(series, start_s, end_s)
        error_w = max(1e6 * low_mw - true_high_w, true_low_w - 1e6 * high_mw)
        if error_w > 1e6 * ROUNDING_MW:
            yield (
                f"final_value: the report of {report.resource} at {start_s:.1f} s has "
                f"final_range_mw = [{low_mw}, {high_mw}], but the true mean change was "
                f"{true_low_w / 1e6:.6f} to {true_high_w / 1e6:.6f} MW"
            )


def bound_mean_change_w(
    series: Sequence[Float64Array], start_s: float, end_s: float
) -> Float64Array:
    """Return the lowest and the highest mean of the sum of `series` from `start_s` to `end_s`.

    The first two rows of each series are a shard's step times and changes. Between two steps, the
    change is anywhere between their samples.
    """
    bounds_w = np.zeros(2)
    for times_s, change_w, *_ in series:
        weights = np.diff(times_s.clip(start_s, end_s)) / (end_s - start_s)
        bounds_w += np.sort([change_w[:-1], change_w[1:]], axis=0) @ weights
    return bounds_w
