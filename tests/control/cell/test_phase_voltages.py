"""`Telemetry.opposite_voltage_mpu`, in a cluster of polled homes."""

import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.numerics.arrays import EXPORT, IMPORT
from cellvpp.protocol.gateway_frames import Telemetry
from cellvpp.simulator.field_events import EvSurge
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.control.cell.test_validation import alter_frames, list_alarms
from tests.simulator.virtual.clusters import CELL_GROUP, GRID


def run_cluster(opposite_mpu):
    """Return the alarms, and the sums of the limits before and after the homes report it."""
    field = FieldSettings(polled_fraction=1, poll_interval_s=16)
    events = (EvSurge(at_s=0, ev_chargers=3, ramp_s=0),)
    cluster = VirtualCluster(Scenario(grid=GRID, field=field, events=events), gateway_count=1)
    cluster.wait_until_ready()
    cluster.start_scenario()
    cluster.run_for(60)
    ledger = cluster.list_heads(CELL_GROUP)[-1].envelopes.issuer.ledger
    before_w = ledger.limits.clip(0).sum(axis=1)

    def add_voltages(frame):
        return replace(frame, opposite_voltage_mpu=np.full_like(frame.voltage_mpu, opposite_mpu))

    alter_frames(cluster, Telemetry, add_voltages)
    cluster.run_for(20)
    return " ".join(list_alarms(cluster)), before_w, ledger.limits.clip(0).sum(axis=1)


@pytest.mark.parametrize(
    ("opposite_mpu", "side", "expected_alarm"),
    [(880, IMPORT, "voltage is below the limit"), (1160, EXPORT, "voltage is above the limit")],
)
def test_one_phase_beyond_a_limit_ends_the_power_that_worsens_it(
    opposite_mpu, side, expected_alarm
):
    alarms, before_w, after_w = run_cluster(opposite_mpu)
    assert expected_alarm in alarms
    assert after_w[side] < 0.1 * before_w[side]


def test_impossible_opposite_voltage_is_ignored():
    alarms, before_w, after_w = run_cluster(0)
    assert "opposite_voltage_mpu" in alarms and "voltage is" not in alarms
    assert (after_w > 0.5 * before_w).all()
