import numpy as np
import pytest

from cellvpp.audit.run import audit_run
from cellvpp.errors import InputError
from cellvpp.grid.source import open_grid
from cellvpp.simulator.scenario import load_scenario
from cellvpp.simulator.virtual.run import run_virtual
from tests.live_cluster import write_scenario

REALISTIC = {"model": "realistic"}


@pytest.mark.parametrize(
    ("tables", "expected_s"),
    [
        ({"seed": 1}, (1, 20)),
        ({"field": REALISTIC}, (15, 35)),
        ({"field": REALISTIC, "timing": {"grant_lease_s": 50}}, (15, 50)),
        (
            {"field": REALISTIC, "timing": {"grant_lease_s": 50, "margins": {"settle_s": 20}}},
            (20, 50),
        ),
    ],
)
def test_field_model_sets_the_settle_time_and_a_grant_lease_to_match(tmp_path, tables, expected_s):
    timing = load_scenario(write_scenario(tmp_path, **tables)).timing
    assert (timing.margins.settle_s, timing.grant_lease_s) == expected_s


@pytest.mark.parametrize(
    ("tables", "message"),
    [
        ({"field": {"model": "real"}}, r"field\.model"),
        ({"field": {"battery_state_of_charge": 60}}, "battery_state_of_charge"),
        ({"field": REALISTIC, "timing": {"margins": {"settle_s": 2}}}, "settle_s = 2, .* 15 s"),
        ({"events": [{"at_s": 0, "kind": "voltage_reading_fault", "home": 10**8}]}, "homes are 0"),
    ],
)
def test_invalid_field_value_is_refused_by_name(tmp_path, tables, message):
    with pytest.raises(InputError, match=message):
        scenario = load_scenario(write_scenario(tmp_path, **tables))
        scenario.check_events(open_grid(scenario.grid).layout, 3)


@pytest.fixture(scope="module")
def failover_result(tmp_path_factory):
    path = write_scenario(
        tmp_path_factory.mktemp("failover"),
        duration_s=60,
        grid={"homes": 600, "cells": 6, "feeders": 2},
        field=REALISTIC,
        desk={"targets": [{"at_s": 0, "export_change_mw": -0.3}]},
        events=[
            {"at_s": 5, "duration_s": 20, "kind": "cloud_edge", "solar_systems": 100, "ramp_s": 9},
            {"at_s": 20, "duration_s": 9, "kind": "kill_node", "node": "cell_head"},
        ],
    )
    return audit_run(run_virtual(load_scenario(path), None, lambda _: None))


def test_reports_are_accurate_in_the_realistic_field_through_a_failover(failover_result):
    assert failover_result.findings == []


def test_cluster_keeps_its_promises_in_the_realistic_field_through_a_failover(failover_result):
    assert [finding for finding in failover_result.findings if not finding.is_statistical] == []
    true_mw = np.array([score.true_mw for score in failover_result.scores])
    assert true_mw[-1] < -0.24 < true_mw[0] < 0
