"""History, as its readers saw it through the faults."""

from collections import defaultdict
from collections.abc import Iterator
from datetime import datetime

from checks.promises.promise import HISTORY_PERIOD_S, Results
from checks.promises.record import Exchange, Record

SAMPLE_INTERVAL_S = 12
MAX_SAMPLE_GAP_S = 30  # beyond which time is not observed
MIN_ONLINE_FRACTION = 0.9  # of all homes, outside the faults
MAX_SUM_DELAY_S = 60  # from the end of a period to its rows


def check_history_is_durable(record: Record) -> Results:
    """A row that claims to be final has all the time that any earlier reader was shown."""
    shown = defaultdict(list)  # by path and period: when each new maximum of `observed_s` was read
    for read, row, start_s, observed_s in _iterate_rows(record):
        maxima = shown[read.path, start_s]
        if earlier_s := [each_s for read_s, each_s in maxima if read_s < read.started_s]:
            yield (
                observed_s >= earlier_s[-1] or not is_row_final(row, read.response),
                f"{read.path} at {read.started_s:.2f} s: {observed_s} s, after {earlier_s[-1]} s",
            )
        if observed_s > (maxima[-1][1] if maxima else 0):
            maxima.append((read.finished_s, observed_s))


def check_history_covers_service(record: Record) -> Results:
    """History covers the time outside outages, through failovers, and invents none inside them."""
    observed = defaultdict(dict)  # by period and feeder
    for read, _, start_s, observed_s in _iterate_rows(record):
        is_due = start_s + HISTORY_PERIOD_S + MAX_SUM_DELAY_S < read.started_s
        if read.expected_status and is_due and "/feeders/" in read.path:
            observed[start_s][read.path] = observed_s
    first_s = record.phases[0].started_s
    for start_s, by_feeder in observed.items():
        lost_s, unobserved_s = _compute_overlap_s(start_s, 0, first_s), 0.0
        for phase in record.phases:
            if not phase.is_tolerated:
                end_s = phase.recovered_s + SAMPLE_INTERVAL_S
                lost_s += _compute_overlap_s(start_s, phase.started_s - SAMPLE_INTERVAL_S, end_s)
            is_long = phase.ended_s - phase.started_s > MAX_SAMPLE_GAP_S
            if is_long and len(phase.nodes_without_quorum) > 1:
                end_s = phase.ended_s - SAMPLE_INTERVAL_S
                unobserved_s += _compute_overlap_s(start_s, phase.started_s, end_s)
        mean_s = sum(by_feeder.values()) / len(by_feeder)
        least_s = MIN_ONLINE_FRACTION * (HISTORY_PERIOD_S - lost_s)
        yield (
            least_s <= mean_s <= HISTORY_PERIOD_S - unobserved_s,
            f"{mean_s:.0f} s from {start_s:.0f} s, not {least_s:.0f} to "
            f"{HISTORY_PERIOD_S - unobserved_s:.0f} s",
        )


def is_row_final(row: dict, view: dict) -> bool:
    """Every row of a view with `is_complete` is final. One pending row does not excuse others."""
    if row["status"] == "partial":
        return not view["unreachable_nodes"]
    return row["status"] in ("complete", "gap")


def list_history_reads(record: Record) -> list[Exchange]:
    return [each for each in record.exchanges if each.status == 200 and "/history?" in each.path]


def _iterate_rows(record: Record) -> Iterator[tuple[Exchange, dict, float, float]]:
    """Yield each read in the order of the answers, with each row, its start and its time."""
    for read in list_history_reads(record):
        for row in read.response["rows"]:
            start_s = datetime.fromisoformat(row["start"]).timestamp() - record.wall_clock_offset_s
            yield read, row, start_s, row["observed_s"] or 0


def _compute_overlap_s(period_start_s: float, start_s: float, end_s: float) -> float:
    return max(min(end_s, period_start_s + HISTORY_PERIOD_S) - max(start_s, period_start_s), 0)
