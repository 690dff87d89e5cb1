"""The AC state at which volt-var curves settle, for given active powers.

Arrays of rows have all LV buses and then all MV buses. A *fraction* is an inverter's exported var
over its rating. Reactive power has priority within that rating.
"""

from collections.abc import Generator
from typing import Final, NamedTuple

import numpy as np

from cellvpp.envelopes.safety.estimation import State
from cellvpp.envelopes.safety.flows import Phasors
from cellvpp.envelopes.safety.network import PHASE_SHARE
from cellvpp.envelopes.safety.residuals import gather_voltages
from cellvpp.envelopes.safety.tier_flows import solve_tiers
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.numerics.arrays import EXPORT, IMPORT, Float32Array

_MAX_ITERATION_COUNT: Final = 30
_FIRST_STEP: Final = 0.5  # of a fraction's error. It halves whenever that error changes its sign
_TOLERANCE: Final = 0.003  # of a fraction
# N is the middle of its bounds, but at most this far below the upper one. The lower one includes
# assumed load, under which no curve would act.
_MAX_UNCERTAINTY_PU: Final = 0.01


class Flow(NamedTuple):
    """Arrays have shape (buses, P)."""

    voltage_pu: Float32Array
    flow_va: Phasors


class CurveSolver:
    """Adds device power to one state of the uncontrolled power."""

    def __init__(
        self,
        tiers: Tiers,
        uncontrolled_va: Phasors,
        idle_pu: Float32Array | None = None,
        source_sign: int = 0,
        relief_va: Phasors | float = 0.0,
    ) -> None:
        """`idle_pu` is N at every bus. Without it, each source is at one end of its band."""
        self.tiers, self._uncontrolled_va, self._relief_va = tiers, uncontrolled_va, relief_va
        model = solve_tiers(tiers, uncontrolled_va, 0.0, relief_va=relief_va)
        model_pu = np.vstack([model.voltage_pu, model.feeder_voltage_pu])
        self._tap_pu = model.tap_pu
        if idle_pu is None:
            source_pu = source_sign * tiers.source_error_pu[:, None] + 0 * model.feeder_voltage_pu
            cell_pu = tiers.cells.trees.expand_to_buses(tiers.refer_to_cells(source_pu))
            idle_pu = model_pu + np.vstack([cell_pu, source_pu])
        offset_pu = idle_pu - model_pu
        self._terminal_offset_pu = offset_pu[tiers.cells.trees.bus_start[:-1]]
        self._offset_pu = np.zeros_like(model_pu)
        idle = self.solve_flow(np.zeros_like(uncontrolled_va))
        self.idle = idle._replace(voltage_pu=idle_pu)
        self._offset_pu = self.idle.voltage_pu - idle.voltage_pu

    @classmethod
    def from_state(cls, tiers: Tiers, state: State) -> "CurveSolver":
        room_pu = np.vstack([state.cells.voltage_room_pu, state.feeders.voltage_room_pu])
        highest_pu = tiers.planning.voltage_max_pu - room_pu[..., EXPORT]
        lowest_pu = tiers.planning.voltage_min_pu + room_pu[..., IMPORT]
        idle_pu = highest_pu - ((highest_pu - lowest_pu) / 2).clip(max=_MAX_UNCERTAINTY_PU)
        return cls(tiers, state.uncontrolled_va, idle_pu)

    def solve_flow(self, device_va: Phasors) -> Flow:
        injected_va = (self._uncontrolled_va + device_va).astype(np.complex64)
        solution = solve_tiers(
            self.tiers, injected_va, self._terminal_offset_pu, self._tap_pu, self._relief_va
        )
        return Flow(
            np.vstack([solution.voltage_pu, solution.feeder_voltage_pu]) + self._offset_pu,
            np.vstack([solution.flow_va, solution.feeder_flow_va]),
        )

    def settle_curves(
        self,
        device_va: Phasors,
        rating_va: Float32Array,
        fractions: Float32Array,
        margin_pu: float = 0.0,
    ) -> Generator[None, None, Flow]:
        """Iterate `fractions` in place. `rating_va` is zero for a home with no curve.

        Each curve acts as if its voltage were `margin_pu` further from its deadband.
        """
        trees, curve = self.tiers.cells.trees, self.tiers.planning.volt_var
        steps, previous = np.full_like(fractions, _FIRST_STEP), np.zeros_like(fractions)
        for _ in range(_MAX_ITERATION_COUNT):
            yield
            flow = self.solve_flow(add_responses(device_va, rating_va, fractions))
            home_pu = np.nan_to_num(gather_voltages(trees, flow.voltage_pu), nan=1.0)
            targets = curve.compute_fractions(home_pu + margin_pu)
            if margin_pu:
                targets = targets.clip(max=0) + curve.compute_fractions(home_pu - margin_pu).clip(0)
            errors = (targets - fractions) * (rating_va > 0)
            if abs(errors).max() < _TOLERANCE:
                break
            steps[errors * previous < -(_TOLERANCE**2)] /= 2
            fractions += steps * errors
            previous = errors
        return flow


def add_responses(device_va: Phasors, rating_va: Float32Array, fractions: Float32Array) -> Phasors:
    ceiling_w = np.where(rating_va > 0, rating_va * np.sqrt(1 - fractions**2), np.inf)
    reactive_var = device_va.imag + fractions * rating_va
    return np.asarray(np.minimum(device_va.real, ceiling_w) + 1j * reactive_var, np.complex64)


def compute_feeder_phase_shares(tiers: Tiers) -> Float32Array:
    """Return the part of each home's power on each MV phase, of shape (P, homes)."""
    trees, (_, port_phases) = tiers.cells.trees, tiers.port_nodes
    own_shares = PHASE_SHARE[trees.connection_set, : trees.phase_count].T
    phases = trees.expand_to_connections(port_phases.T)
    shares = [(own_shares * (phases == phase)).sum(axis=0) for phase in range(trees.phase_count)]
    return np.array(shares, np.float32)


def list_corner_shares(tiers: Tiers) -> Float32Array:
    """Return each home's position from its import limit, 0, to its export limit, 1, by corner.

    A corner has some MV phases exporting and the others importing, so one phase exports alone in
    three of the eight. The result has shape (2**P, homes).
    """
    phase_count = tiers.cells.trees.phase_count
    is_exporting = np.arange(2**phase_count)[:, None] >> np.arange(phase_count) & 1
    return is_exporting.astype(np.float32) @ compute_feeder_phase_shares(tiers)
