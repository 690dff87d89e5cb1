"""Reports that miss the true change, although no event starts within their own interval."""

import random

import msgspec
import numpy as np
import pytest

from cellvpp.audit.false_report import list_outcomes
from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.field_events import CloudEdge, FieldLink
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.node_events import KillNode
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.checkers.promises import watch_promises
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from checks.acceptance.measures import compute_series

GRID = GridSpec(homes=600, cells=3, feeders=1)


def play_targets(targets_mw, *events, grid=GRID, **field):
    """Post one of `targets_mw` every 4 s, and return each report with the true change."""
    scenario = Scenario(
        grid=grid,
        duration_s=4 * len(targets_mw),
        field=FieldSettings(**field),
        desk=DeskTable(targets=tuple(Target(4 * index, mw) for index, mw in enumerate(targets_mw))),
        events=events,
    )
    return list_outcomes(VirtualRun(VirtualCluster(scenario, physics_step_s=1)).play_to_end())


def list_inaccuracies(outcomes):
    return [outcome.inaccuracy for outcome in outcomes if outcome.inaccuracy]


def find_covered_net_exports(scenario):
    records = VirtualRun(VirtualCluster(scenario, physics_step_s=1)).play_to_end()
    true_mw = compute_series(records)["true_net_export_mw"]
    low_mw, high_mw = np.array([each.net_export_range_mw for each in records.stored_reports]).T
    return (low_mw <= true_mw) & (true_mw <= high_mw)


def test_range_allows_for_unresponsive_devices_between_zero_targets():
    outcomes = play_targets([-0.4, 0] * 4, unresponsive_fraction=0.15)
    for outcome in outcomes[2:]:
        low_mw, high_mw = outcome.report.expected_range_mw
        assert low_mw - 0.005 <= outcome.true_mw <= high_mw + 0.005


def test_report_allows_for_unresponsive_devices_between_zero_targets():
    """With a steady target, the reports are accurate from the third."""
    outcomes = play_targets([-0.4, 0] * 4, unresponsive_fraction=0.15)
    assert list_inaccuracies(outcomes[2:]) == []


def test_shortfall_is_not_understated_during_the_ramp_of_a_cloud():
    cloud = CloudEdge(at_s=13, solar_systems=1400, ramp_s=30)
    outcomes = play_targets([-8] * 11, cloud, grid=GridSpec(homes=1800, cells=9, feeders=3))
    assert list_inaccuracies(outcomes[6:]) == []  # from 11 s after the onset


@pytest.mark.parametrize("has_failover", [False, True])
def test_delivered_power_allows_for_earlier_commands_over_slow_and_lossy_links(has_failover):
    link = FieldLink(at_s=48, delay_s=6, loss=0.3)
    kills = [KillNode(at_s=55, node="cell_head")] * has_failover
    scenario = Scenario(
        duration_s=68,
        grid=GridSpec(homes=600, ev_chargers=200, cells=3, feeders=1),
        field=FieldSettings(polled_fraction=0.7, poll_interval_s=32),
        desk=DeskTable(targets=(Target(0, -9), Target(56, 0.05))),
        events=(link, *kills),
    )
    cluster = VirtualCluster(scenario, physics_step_s=1, shard_count=1)
    checker, run = watch_promises(cluster), VirtualRun(cluster)
    run.desk.observers.append(checker.check_report)
    assert list_inaccuracies(list_outcomes(run.play_to_end())[14:]) == []


def test_reports_of_an_absolute_target_are_accurate_after_an_overload():
    scenario = Scenario(
        grid=GridSpec(homes=600, cells=12, feeders=6),
        duration_s=100,
        desk=DeskTable(targets=(Target(0, net_export_mw=1.5),)),
    )
    run = VirtualRun(cluster := VirtualCluster(scenario, physics_step_s=1, shard_count=6))
    processes = [node.process for node in cluster.nodes]
    cluster.run_for(4)
    initial_counts = [process.pass_count for process in processes]
    cluster.run_for(12)
    for process, initial_count in zip(processes, initial_counts, strict=True):
        process.pass_duration_s = 8 * 12 / (process.pass_count - initial_count)  # a load of 8
    cluster.run_for(53)
    for process in processes:
        process.pass_duration_s = 0.0
    ended_at = cluster.read_wall_clock()
    outcomes = list_outcomes(run.play_to_end())
    assert list_inaccuracies(each for each in outcomes if each.report.issued_at > ended_at) == []


@pytest.mark.parametrize("has_failovers", [False, True])
def test_expected_power_has_a_median_error_within_10_percent_on_three_phases(has_failovers):
    """The limit and the least compared power are those of the live check of the promises."""
    rng = random.Random(3)
    kills = [KillNode(at_s=at_s, node="cell_head", duration_s=3) for at_s in range(9, 120, 8)]
    outcomes = play_targets(
        [round(rng.uniform(-1.2, 0.3), 3) for _ in range(30)],
        *kills * has_failovers,
        grid=GridSpec(homes=600, cells=3, feeders=1, phases=3),
        model="realistic",
        volt_var=True,
        volt_watt=True,
    )
    downward = [each for each in outcomes if each.report.expected_mw < -40e-6 * 600]
    errors = [abs(each.true_mw / each.report.expected_mw - 1) for each in downward]
    assert np.median(errors) <= 0.1


def test_net_export_range_allows_for_a_cloud_that_polled_homes_have_not_reported():
    scenario = Scenario(
        grid=GridSpec(homes=1800, cells=9, feeders=3),
        duration_s=72,
        field=FieldSettings("realistic", polled_fraction=0.8, poll_interval_s=60),
        desk=DeskTable(targets=(Target(0, net_export_mw=2),)),
        events=(CloudEdge(at_s=24, solar_systems=700, ramp_s=20),),
    )
    assert find_covered_net_exports(scenario)[8:].all()  # from 8 s after the onset


def test_net_export_range_allows_for_limits_that_keep_rising():
    limit = {"kind": "operator_limit", "name": "storm", "feeders": [0, 1], "export_limit_mw": 1.2}
    table = {
        "seed": 1,
        "duration_s": 56,
        "grid": {"homes": 6000, "cells": 30, "feeders": 3},
        "field": {"model": "realistic", "battery_state_of_charge": 0.6},
        "desk": {"targets": [{"at_s": 0, "net_export_mw": 2.4}]},
        "events": [limit | {"at_s": 0, "duration_s": 44}],
    }
    assert find_covered_net_exports(msgspec.convert(table, Scenario))[8:].all()
