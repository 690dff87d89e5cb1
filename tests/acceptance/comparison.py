"""Plays histories that send the same frames, but have different true power.

No controller can tell them apart, so no point value is right in all of them. Only a range is. It
may be as wide as `MAX_WIDTH_FACTOR` times the distance of the farthest pair, plus its usual width.
"""

from typing import NamedTuple

import msgspec
import numpy as np

from cellvpp.audit.false_report import ROUNDING_MW
from cellvpp.protocol.gateway_frames import (
    COUNTER_FIELDS,
    COUNTER_MODULUS,
    OFFLINE,
    Telemetry,
    iterate_arrays,
)
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.network import GATEWAY
from cellvpp.simulator.virtual.run import VirtualRun
from checks.acceptance.measures import compute_series

MAX_WIDTH_FACTOR = 1.5
CALM_INTERVAL_COUNT = 3  # before the histories diverge; they give the usual width
MAX_ROUNDING_WS = 5  # of one home's counter
_VALID_OFFLINE_FIELDS = ("status", "capabilities")


class History(NamedTuple):
    frames: list  # that reached the observing nodes, with their times
    series: dict
    reports: list

    def get_reported(self, name):
        values = [getattr(report, name) for report in self.reports]
        assert None not in values, f"a report has no {name}"
        return np.array(values, float)


def play_history(scenario, prepare=None, is_observer=lambda node_id: True, **options):
    """Call `prepare(cluster)` at the first dispatch."""
    cluster, frames = VirtualCluster(scenario, physics_step_s=1, **options), []
    run, deliver_packet = VirtualRun(cluster), cluster.network.deliver_packet

    def record_packet(packet):
        time_s = cluster.loop.now_s - cluster.origin_s
        is_observed = packet.source == GATEWAY and is_observer(packet.destination)
        if is_observed and time_s < scenario.duration_s:
            frames.append((time_s, packet.destination, list_fields(cluster, packet.message)))
        deliver_packet(packet)

    cluster.network.deliver_packet = record_packet
    if prepare:  # it may wrap `deliver_packet`, to change frames before they are recorded
        prepare(cluster)
    records = run.play_to_end()
    reports = [post.report for post in sorted(records.desk, key=lambda post: post.index)]
    return History(frames, compute_series(records), reports)


def list_fields(cluster, frame):
    """Omit the values of offline homes, which the simulator fills in and the protocol ignores."""
    fields = {"type": type(frame).__name__} | msgspec.structs.asdict(frame)
    masks = {}
    if isinstance(frame, Telemetry):
        table = cluster.fleet.machine.simulations[frame.shard].homes.equipment.table
        is_online = frame.status != OFFLINE
        masks = {"homes": is_online, "devices": is_online[table.home]}
        masks["cells"] = np.logical_and.reduceat(is_online, table.home_start[:-1])
    for name, axis, values in iterate_arrays(frame):
        is_masked = axis in masks and name not in _VALID_OFFLINE_FIELDS
        fields[name] = (values[masks[axis]] if is_masked else values).tolist()
    return fields


def check_equal_messages(histories):
    first, *others = histories
    assert len(first.frames) > len(first.reports)
    for other in others:
        for expected, actual in zip(first.frames, other.frames, strict=True):
            (*header, fields), (*actual_header, actual_fields) = expected, actual
            assert actual_header == header
            names = [key for key in fields if not is_equal(key, fields[key], actual_fields[key])]
            assert names == [], header
        for name in ("expected_mw", "expected_range_mw", "baseline_mw", "shortfall_mw"):
            assert abs(first.get_reported(name) - other.get_reported(name)).max() < 1e-4, name


def is_equal(name, first, second):
    """The simulator rounds a shard's counters at each lapse of any home, even an offline one."""
    if name in COUNTER_FIELDS and first and second:
        errors_ws = (np.subtract(first, second) + MAX_ROUNDING_WS) % COUNTER_MODULUS
        return errors_ws.max() <= 2 * MAX_ROUNDING_WS
    if name == "change_series" and first and second:
        first_ws, second_ws = (sum(each.change_ws for each in points) for points in (first, second))
        return abs(first_ws - second_ws) <= MAX_ROUNDING_WS * first[-1].home_count
    return first == second


def compute_distance_mw(histories, name="true_mw"):
    return np.ptp([history.series[name] for history in histories], axis=0)


def list_uncovered_intervals(histories, range_name="expected_range_mw", name="true_mw"):
    low_mw, high_mw = histories[0].get_reported(range_name).T
    truths_mw = np.array([history.series[name] for history in histories])
    is_outside = abs(truths_mw - truths_mw.clip(low_mw, high_mw)).max(axis=0) > ROUNDING_MW
    return np.flatnonzero(is_outside).tolist()


def list_too_wide_intervals(histories, range_name="expected_range_mw", name="true_mw"):
    """Intervals with equal truths do not count: there the range may hold some other history."""
    widths_mw = np.diff(histories[0].get_reported(range_name)).ravel()
    usual_mw, distance_mw = (
        widths_mw[:CALM_INTERVAL_COUNT].max(),
        compute_distance_mw(histories, name),
    )
    is_too_wide = widths_mw > MAX_WIDTH_FACTOR * distance_mw + usual_mw
    return np.flatnonzero(is_too_wide & (distance_mw > usual_mw + ROUNDING_MW)).tolist()
