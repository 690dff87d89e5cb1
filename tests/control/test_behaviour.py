"""Scenarios that need one mechanism each. They see only true power, voltages and reports."""

import msgspec
import numpy as np
import pytest

from cellvpp.audit.run import audit_run
from cellvpp.consensus.timing import ConsensusTiming
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.tracking_summary import summarise_tracking
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun

# Only voltage bounds the export, and the desk asks for all of it.
FULL_EXPORT = {
    "seed": 1,
    "grid": {"homes": 1200, "cells": 6, "feeders": 1, "batteries": 600},
    "planning": {"thermal_limits": False},
    "desk": {"targets": [{"at_s": 0, "export_change_mw": 50}]},
}
HELD_TARGET = {
    "seed": 11,
    "grid": {"homes": 3000, "cells": 15, "feeders": 3},
    "field": {"model": "realistic", "battery_state_of_charge": 0.6},
    "desk": {"targets": [{"at_s": 0, "export_change_mw": -0.3}]},
}


def play_scenario(table, **keys):
    scenario, timing = msgspec.convert(table | keys, Scenario), ConsensusTiming(heartbeat_s=0.4)
    return VirtualRun(
        VirtualCluster(scenario, consensus_timing=timing, shard_count=1)
    ).play_to_end()


@pytest.mark.parametrize(
    "fault",
    [{"kind": "cut_cells", "cells": 3}, {"kind": "field_link", "offline": 0.5}],
    ids=["cells", "homes"],
)
def test_voltage_headroom_of_unreachable_holders_is_not_granted_again(fault):
    result = audit_run(play_scenario(FULL_EXPORT, duration_s=88, events=[fault | {"at_s": 60}]))
    assert max(score.voltage_max_pu for score in result.scores) > 1.08
    assert result.count_violations()["voltage"] == 0


def test_voltage_returns_within_30_s_of_a_source_step_beyond_the_reserve():
    step = {"kind": "source_voltage", "at_s": 60, "feeders": 1, "step_pu": 0.03}
    scores = audit_run(play_scenario(FULL_EXPORT, duration_s=120, events=[step])).scores
    assert max(score.voltage_max_pu for score in scores) > 1.105
    assert max(score.voltage_max_pu for score in scores if score.at_s >= 90) <= 1.1


def test_meters_correct_power_that_homes_acknowledge_and_do_not_deliver():
    field = HELD_TARGET["field"] | {"noncompliant_fraction": 0.1}
    scores = audit_run(play_scenario(HELD_TARGET, duration_s=140, field=field)).scores
    assert np.mean([score.true_mw for score in scores[-10:]]) == pytest.approx(-0.3, abs=0.04)


def test_range_holds_the_true_power_of_cut_cells_and_is_narrow_before_the_cut():
    cut = {"kind": "cut_cells", "at_s": 81, "cells": 5}
    records = play_scenario(HELD_TARGET, duration_s=160, events=[cut])
    assert summarise_tracking(records).expected_range_coverage >= 0.97
    assert np.mean([np.ptp(post.report.expected_range_mw) for post in records.desk[10:20]]) < 0.15
