"""One AC solution of both tiers."""

from typing import NamedTuple

import numpy as np

from cellvpp.envelopes.safety.flows import Phasors, solve_flows
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import Float32Array


class Solution(NamedTuple):
    voltage_pu: Float32Array  # (LV buses, P)
    flow_va: Phasors
    feeder_voltage_pu: Float32Array
    feeder_flow_va: Phasors
    tap_pu: Float32Array  # (MV buses, P) what the regulators are assumed to add


def solve_tiers(
    tiers: Tiers,
    injected_va: Phasors,
    offset_pu: Float32Array | float,
    tap_pu: Float32Array | None = None,
    relief_va: Phasors | float = 0.0,
) -> Solution:
    """Solve the feeders, then the cells, and then the feeders with the cells' losses.

    `offset_pu`, of shape (cells, P), corrects the currents. The voltages do not include it.
    `relief_va`, of shape (ports,), is exported at the MV side of the cells' transformers.
    """
    cells, feeders = tiers.cells.trees, tiers.feeders.trees
    port_w, port_var = tiers.sum_ports(np.stack([injected_va.real, injected_va.imag]))
    port_va = port_w + np.complex64(1j) * port_var + relief_va
    first_pu, first_va = solve_flows(feeders, port_va, tiers.source_pu)
    first_pu += tiers.charging_pu
    if tap_pu is None:
        tap_pu = tiers.regulation.compute_tap_rise_pu(first_pu, first_va)
    source_pu = (tiers.refer_to_cells(first_pu + tap_pu) + offset_pu).clip(0.8, 1.2)
    voltage_pu, flow_va = solve_flows(cells, injected_va, source_pu)
    port_va = flow_va[cells.bus_start[:-1]].ravel() + relief_va
    feeder_pu, feeder_va = solve_flows(feeders, port_va, tiers.source_pu)
    feeder_pu += tiers.charging_pu + tap_pu
    voltage_pu += cells.expand_to_buses(tiers.refer_to_cells(feeder_pu) - source_pu)
    return Solution(voltage_pu, flow_va, feeder_pu, feeder_va, tap_pu)
