"""History's change of full batteries, whose counters omit their wish to recharge."""

import pytest

from cellvpp.simulator.targets import Target
from tests.control.cell.history.test_long_dispatch import record_feeder_row


def test_dispatched_energy_includes_the_rebound(tmp_path):
    target_mw = 0.05
    row = record_feeder_row(tmp_path, (Target(0, target_mw),), (), battery_state_of_charge=1.0)

    assert row["dispatched_wh"] == pytest.approx(1e6 * target_mw * 300 / 3600, rel=0.03)
