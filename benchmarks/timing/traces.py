"""Divides the time of each traced process by activity, and of each request by phase."""

import itertools
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterator
from operator import attrgetter
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.timing.stage_points import EVENT, POINTS, Activity, Point

USES = ("messages", "background", "sockets", "descheduled", "disk", "waiting")
_BUSY_ACTIVITIES = Activity.MESSAGES, Activity.BACKGROUND, Activity.SOCKETS


class Trace:
    """One process. It is on disk while its event loop is idle and its log is being written."""

    def __init__(self, path: Path) -> None:
        events = np.asarray(np.memmap(path, EVENT, "r"))
        self.role = path.suffix[1:]
        self.events = events = events[: _count_events(events)].copy()
        loop = events[events["code"] < Activity.LOG_WRITE]
        writes = events[events["code"] == Activity.LOG_WRITE]
        self._times_s, activities = loop["time_s"], loop["code"][:-1]
        wall_s, is_idle = np.diff(self._times_s), activities == Activity.IDLE
        cpu_s = np.minimum(np.diff(loop["cpu_s"]), wall_s)
        write_edges_s = np.c_[writes["time_s"] - writes["cpu_s"], writes["time_s"]].ravel()
        written_s = np.c_[np.zeros(len(writes)), writes["cpu_s"]].ravel().cumsum()
        disk_s = np.diff(np.interp(self._times_s, np.r_[0, write_edges_s], np.r_[0, written_s]))
        uses_s = [cpu_s * (activities == activity) for activity in _BUSY_ACTIVITIES]
        uses_s += [(wall_s - cpu_s) * ~is_idle, disk_s * is_idle, (wall_s - disk_s) * is_idle]
        self._totals_s = np.pad(np.cumsum(uses_s, axis=1), [(0, 0), (1, 0)])

    def measure_uses_s(self, start_s: float, end_s: float) -> np.ndarray:
        """Return the time of each of `USES` from `start_s` to `end_s`."""
        edges_s = start_s, max(start_s, end_s)
        return np.diff([np.interp(edges_s, self._times_s, row) for row in self._totals_s])[:, 0]

    def select_events(self, point: Point) -> np.ndarray:
        return self.events[self.events["code"] == len(Activity) + POINTS.index(point)]


def _count_events(events: np.ndarray) -> int:
    """Search by bisection, because a read of the unused rest would allocate it."""
    return bisect_left(events, True, key=lambda event: event["time_s"] == 0)


class Finish(NamedTuple):
    """The end of a phase of one request in one process, with its last shard."""

    start_s: float  # of the request
    elapsed_s: float
    home_count: int  # of all its shards


Request = dict[Point, dict[Trace, Finish]]


def group_requests(
    traces: list[Trace],
    points: list[Point],
    find_request: Callable[[int, float], tuple[int, float] | None],
) -> dict[int, Request]:
    """`find_request` maps an event's key and time to its request and that one's start, or None."""
    requests: dict[int, Request] = defaultdict(lambda: {point: {} for point in points})
    for trace, point in itertools.product(traces, points):
        for time_s, _, _, home_count, key in trace.select_events(point).tolist():
            if found := find_request(key, time_s):
                finishes, start_s = requests[found[0]][point], found[1]
                finish = Finish(start_s, time_s - start_s, home_count)
                if earlier := finishes.get(trace):
                    slowest = max(earlier, finish, key=attrgetter("elapsed_s"))
                    finish = slowest._replace(home_count=earlier.home_count + home_count)
                finishes[trace] = finish
    return dict(requests)


class Phase(NamedTuple):
    """One phase of one request, over the processes that took part."""

    quantiles_s: np.ndarray  # since the request's start: half of them, 90%, and the last
    uses_s: np.ndarray  # by use, the mean from the previous phase until the 90%
    excess_s: np.ndarray  # by use, what the last process took beyond the median of each use
    work_ratio: float  # of the last process's homes to the median process's


def measure_phases(request: Request) -> Iterator[tuple[Point, Phase]]:
    """A process that took no part in the previous phase counts from that phase's median."""
    previous: dict[Trace, Finish] = {}
    previous_s = 0.0
    for point, finishes in request.items():
        if not finishes:
            continue
        elapsed_s = [finish.elapsed_s for finish in finishes.values()]
        quantiles_s = np.quantile(elapsed_s, [0.5, 0.9, 1], method="inverted_cdf")
        early_s, whole_s = [], []
        for trace, (start_s, duration_s, _) in finishes.items():
            from_s = start_s + (previous[trace].elapsed_s if trace in previous else previous_s)
            early_s.append(trace.measure_uses_s(from_s, start_s + min(duration_s, quantiles_s[1])))
            whole_s.append(trace.measure_uses_s(start_s, start_s + duration_s))
        last = int(np.argmax(elapsed_s))
        home_counts = [max(finish.home_count, 1) for finish in finishes.values()]
        excess_s = whole_s[last] - np.median(whole_s, axis=0)
        work_ratio = home_counts[last] / np.median(home_counts)
        yield point, Phase(quantiles_s, np.mean(early_s, axis=0), excess_s, work_ratio)
        previous, previous_s = finishes, quantiles_s[0]
