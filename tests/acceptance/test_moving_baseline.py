"""Ranges hold while limits and weather move the baseline and the offers."""

from datetime import timedelta

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.protocol.limits import LimitList, LimitView, OperatorLimit
from cellvpp.protocol.requests import ListLimits, SetLimit
from cellvpp.simulator.field_events import CloudEdge
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from checks.acceptance.measures import compute_series
from checks.acceptance.workloads import draw_scenario
from tests.acceptance.comparison import (
    History,
    check_equal_messages,
    compute_distance_mw,
    play_history,
)

GRID = {"homes": 1200, "cells": 6, "feeders": 2}
FIELD = {"model": "realistic", "battery_state_of_charge": 0.6}


def play_scenario(duration_s, target, *events, grid=GRID, field=FIELD, **keys):
    table = {"duration_s": duration_s, "grid": grid, "field": field, "events": events} | keys
    scenario = msgspec.convert(table | {"desk": {"targets": [{"at_s": 0} | target]}}, Scenario)
    records = VirtualRun(VirtualCluster(scenario, physics_step_s=1)).play_to_end()
    return compute_series(records)


def test_net_export_follows_the_limits_that_polled_homes_fetch():
    """A polled home's reading precedes the limits that it fetches with it."""
    field = FIELD | {"polled_fraction": 0.8, "poll_interval_s": 300}
    field |= {"volt_var": True, "volt_watt": True}
    grid = {"homes": 1800, "cells": 9, "feeders": 2, "size_skew": 1.0, "phases": 3}
    series = play_scenario(48, {"net_export_mw": 1.6}, grid=grid, field=field, start_time="14:30")
    assert series["net_export_covered"].all()
    assert series["baseline_covered"].all()
    assert np.median(abs(series["true_net_export_mw"] - 1.6)) < 0.04


def test_range_of_an_unmet_target_allows_for_limits_that_grow_after_the_report():
    limit = {"kind": "operator_limit", "name": "works", "feeders": [0, 1], "export_limit_mw": 0.2}
    limit |= {"at_s": 0, "duration_s": 25}
    series = play_scenario(36, {"export_change_mw": 0.5}, limit, field=FIELD | {"model": "ideal"})
    assert np.diff(series["true_mw"]).max() > 0.2
    assert series["covered"][2:].all()


def test_ranges_allow_for_a_load_that_polled_homes_have_not_reported():
    heat_wave = {"kind": "heat_wave", "at_s": 16, "factor": 1.6, "ramp_s": 20}
    field = FIELD | {"polled_fraction": 0.8, "poll_interval_s": 120}
    series = play_scenario(56, {"net_export_mw": 2.2}, heat_wave, field=field)
    assert series["net_export_covered"][6:].all()  # from 8 s after the onset
    assert series["baseline_covered"][6:].all()


def test_only_the_report_that_precedes_every_sign_of_a_cloud_misses_its_range():
    """No finite range holds both truths, because a cloud can be of any speed and size."""
    cloud = CloudEdge(at_s=40.5, solar_systems=300, ramp_s=20)
    table = {"duration_s": 64, "grid": GRID | {"cells": 24}, "field": FIELD}
    table["desk"] = {"targets": [{"at_s": 0, "net_export_mw": 2.2}]}
    scenario, index = msgspec.convert(table, Scenario), 40 // 4
    pair = [play_history(replace(scenario, events=events)) for events in ((), (cloud,))]

    until_report = [
        History([each for each in frames if each[0] < 41], series, reports[: index + 1])
        for frames, series, reports in pair
    ]
    check_equal_messages(until_report)
    assert compute_distance_mw(pair, "true_net_export_mw")[index] > 0.005
    for history in pair:
        for name in ("covered", "baseline_covered", "net_export_covered"):
            assert np.delete(history.series[name], index).all(), name


def test_range_allows_for_a_visible_cloud_to_reach_the_largest_cell():
    grid = {"homes": 1800, "cells": 18, "feeders": 3, "size_skew": 2.0, "seed": 0}
    cloud = {"kind": "cloud_edge", "at_s": 32.5, "solar_systems": 1400}
    series = play_scenario(64, {"export_change_mw": 0}, cloud, grid=grid)
    assert series["baseline_covered"][9:].all()


def test_range_allows_for_the_baseline_of_homes_that_return():
    scenario = msgspec.convert(draw_scenario("cuts", 3001, 6000), Scenario)
    cluster = VirtualCluster(replace(scenario, duration_s=112))  # the cut ends at 102 s
    assert compute_series(VirtualRun(cluster).play_to_end())["baseline_covered"].all()


def test_range_allows_for_limits_that_fall_after_many_homes_go_offline():
    scenario = msgspec.convert(draw_scenario("cuts", 7101, 3000), Scenario)
    cluster = VirtualCluster(replace(scenario, duration_s=76))  # the cut starts at 54 s
    series = compute_series(VirtualRun(cluster).play_to_end(), from_s=52)
    assert np.ptp(series["true_baseline_mw"]) > 0.2
    assert series["baseline_covered"].all()


@pytest.mark.parametrize("target", [{"export_change_mw": -0.2}, {"net_export_mw": 0.1}])
def test_ranges_allow_for_the_expiry_of_an_operator_limit(target):
    table = {"duration_s": 48, "grid": GRID, "field": FIELD}
    table["desk"] = {"targets": [{"at_s": 0} | target]}
    run = VirtualRun(cluster := VirtualCluster(msgspec.convert(table, Scenario), physics_step_s=1))
    expires_at = cluster.read_wall_clock() + timedelta(seconds=37)
    limit = OperatorLimit(name="works", feeders=(0, 1), export_limit_mw=0.6, expires_at=expires_at)
    version = cluster.send_request(ListLimits(), LimitList).version
    cluster.send_request(SetLimit(limit, version), LimitView)
    series = compute_series(run.play_to_end(), from_s=24)
    assert np.diff(series["true_baseline_mw"]).max() > 1
    for name in ("covered", "baseline_covered", "net_export_covered"):
        assert series[name].all(), name
