from types import SimpleNamespace

import numpy as np
import pytest

from cellvpp.arrays import EXPORT
from cellvpp.control.cell.absorption import AbsorptionLedger
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.envelopes.measured.inverters import InverterState
from cellvpp.leases.ledger import Round
from cellvpp.leases.terms import LeaseId
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.fleet.thresholds import VAR_PER_KW
from tests.control.cell.backstop.support import CELL_GROUP
from tests.control.cell.test_measured_state import start_weak_cell

TIMING = Timing()


def test_ratio_waits_for_the_feeder_and_the_charges_and_narrows_once_homes_have_settled():
    telemetry = TelemetryStore(SimpleNamespace(home_start=np.int32([0, 2]), home=[]), {})
    ledger = AbsorptionLedger(telemetry, TIMING, np.zeros((3, 1), np.int32))

    def run_round(sequence, now_s, charges_fit=True, is_capable=True):
        """Return the least, the most and the announced ratio, and the one that is sent."""
        ledger.update_ranges(np.ones(2, np.bool_), np.array([is_capable]), now_s)
        ledger.select_ratios(Round(LeaseId(1, sequence), None, np.full((3, 1), charges_fit)), now_s)
        return *ledger.list_home_ranges()[:, 0], ledger.summarise_ratios()[-1, 0]

    ledger.target[:] = 400
    assert run_round(1, 0) == run_round(2, TIMING.longest_grant_lease_s) == (0, 0, 400, 0)
    assert run_round(3, 100, charges_fit=False) == (0, 400, 400, 0)
    assert run_round(4, 104) == (0, 400, 400, 400)
    telemetry.settled_id[:] = LeaseId(1, 4).pack(), LeaseId(1, 3).pack()
    assert run_round(5, 108) == (0, 400, 400, 400)
    telemetry.settled_id[:] = LeaseId(1, 5).pack()
    assert run_round(6, 112) == (400, 400, 400, 400)
    assert run_round(7, 116, is_capable=False) == (0, 400, 400, 0)
    assert run_round(8, 300, is_capable=False) == (0, 0, 0, 0)


def test_absorption_survives_a_failover_and_ends_with_the_leases():
    plant = start_weak_cell()
    leases = plant.shard.homes.leases
    ratios = leases.response.terms[VAR_PER_KW].copy()
    assert ratios.min() > 0
    plant.cluster.kill_node(plant.cluster.find_head_node(CELL_GROUP))
    plant.run_for(12)
    absorption = plant.cluster.list_heads(CELL_GROUP)[-1].envelopes.measured.absorption
    least, most, _ = absorption.summarise_ratios()
    assert 0 < least <= ratios[0] <= most
    for process in plant.cluster.list_running_processes():
        plant.cluster.kill_node(process.machine.settings.node_id)
    plant.cluster.run_for(TIMING.lease_expiry_s)
    assert not leases.state.applied_w[EXPORT].any() and not leases.response.terms[VAR_PER_KW].any()


@pytest.mark.parametrize(("available_w", "consumed_w"), [(5000, 0), (5000, 2000), (4000, 3000)])
def test_export_cap_fills_the_inverter(available_w, consumed_w):
    inverter = InverterState(*np.float32([[5000], [available_w], [consumed_w]]))
    (cap_w,) = inverter.compute_export_cap_w(600)
    apparent_va = np.hypot(min(cap_w + consumed_w, available_w), 0.6 * cap_w)
    assert apparent_va == pytest.approx(5000, abs=2)
