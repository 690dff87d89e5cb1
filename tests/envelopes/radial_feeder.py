"""A balanced feeder with one-bus cells, and an AC power flow that shares no code with the rows."""

from dataclasses import dataclass

import numpy as np

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.offline import converge_limits, run_steps
from cellvpp.envelopes.safety.estimation import Readings, StateEstimator
from cellvpp.envelopes.safety.grants import Demand
from cellvpp.envelopes.safety.rows import NO_POWER_W
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.grid.equipment import Compensation, Regulators
from cellvpp.grid.ids import create_ids
from cellvpp.grid.model import Forest, Grid, Homes

REACTIVE_RATIO = Planning().reactive_ratio
TAP_STEP, MAX_TAP = 0.0125, 8


def build_forest(bus_start, parent, impedance_pu, rating_va, connection_start, connection_bus):
    impedance_pu = np.asarray(impedance_pu, complex)[:, None, None]
    return Forest(
        np.int32(bus_start),
        np.int32(parent),
        impedance_pu.real.astype(np.float32),
        impedance_pu.imag.astype(np.float32),
        np.full(len(parent), rating_va, np.float32),
        np.ones(len(bus_start) - 1, np.float32),
        np.int32(connection_start),
        np.int32(connection_bus),
        np.ones(len(connection_bus), np.uint8),
    )


@dataclass
class RadialFeeder:
    """Impedances are in pu on 1 MW. Bus 0 is the source's."""

    parent: list
    impedance_pu: list
    cell_buses: list
    homes_per_cell: int = 30
    transformer_pu: complex = 0.02 + 0.08j
    device_w: int = 10_000
    source_pu: float = 1.0
    rating_va: object = 1e9
    bands_pu: tuple = ()  # the bus, minimum and maximum of each regulator
    compensation_pu: float = 0.0

    def __post_init__(self):
        cell_count, bus_count = len(self.cell_buses), len(self.parent)
        self.home_count = cell_count * self.homes_per_cell
        self.home_cells = np.arange(cell_count).repeat(self.homes_per_cell)
        self.taps = np.zeros(bus_count)
        mv_pu, lv_pu = np.divide(self.impedance_pu, 1e6), [self.transformer_pu / 1e6] * cell_count
        mv = build_forest(
            [0, bus_count], self.parent, mv_pu, self.rating_va, [0, cell_count], self.cell_buses
        )
        starts, home_buses = np.arange(cell_count + 1), 0 * self.home_cells
        lv = build_forest(
            starts, [-1] * cell_count, lv_pu, 1e9, self.homes_per_cell * starts, home_buses
        )
        rating_w = np.full(self.home_count, self.device_w, np.int32)
        homes = Homes(rating_w, 0 * rating_w, 0 * rating_w, rating_w)
        ids = create_ids((1, cell_count, self.home_count))
        self.grid = Grid(ids, mv, lv, homes, np.float32([self.source_pu]))
        if self.bands_pu:
            table = {name: np.zeros(bus_count, np.float32) for name in Regulators._fields}
            compensation = np.zeros((6, bus_count), np.float32)
            for bus, min_pu, max_pu in self.bands_pu:
                values = TAP_STEP, 1, min_pu, max_pu, -MAX_TAP, MAX_TAP
                for name, value in zip(table, values, strict=False):
                    table[name][bus] = value
                compensation[0, bus] = 3 * self.compensation_pu / 1e6  # per phase
            self.grid = self.grid._replace(
                regulators=Regulators(**table), compensation=Compensation(*compensation)
            )

    def solve_flow(self, load_w, device_w=0):
        """Return the voltages of the MV buses and then the cells, and their branches' currents."""
        export_va = np.broadcast_to(device_w - load_w * (1 + 1j * REACTIVE_RATIO), self.home_count)
        parent = [*self.parent, *self.cell_buses]
        impedance_pu = [*self.impedance_pu, *[self.transformer_pu] * len(self.cell_buses)]
        ratio = np.append(1 + TAP_STEP * self.taps, np.ones(len(self.cell_buses)))
        bus_va = np.append(0 * self.taps, export_va.reshape(-1, self.homes_per_cell).sum(1) / 1e6)
        voltage_pu = np.ones(len(parent), complex)
        for _ in range(200):
            current_pu = np.conj(bus_va / voltage_pu)
            for bus in range(len(parent) - 1, 0, -1):
                current_pu[parent[bus]] += ratio[bus] * current_pu[bus]
            for bus in range(len(parent)):
                input_pu = voltage_pu[parent[bus]] if bus else self.source_pu
                voltage_pu[bus] = ratio[bus] * input_pu + impedance_pu[bus] * current_pu[bus]
        self._sensed_pu = abs(voltage_pu + self.compensation_pu * current_pu)
        return abs(voltage_pu), 1e6 * abs(current_pu)

    def settle_taps(self, load_w, device_w=0):
        for _ in range(4 * MAX_TAP):
            self.solve_flow(load_w, device_w)
            for bus, min_pu, max_pu in self.bands_pu:
                step = int(self._sensed_pu[bus] < min_pu) - int(self._sensed_pu[bus] > max_pu)
                self.taps[bus] = np.clip(self.taps[bus] + step, -MAX_TAP, MAX_TAP)
                if step and abs(self.taps[bus]) < MAX_TAP:
                    break

    def estimate_state(self, tiers, load_w, device_w=0, **options):
        """Return the state from exact readings at the present taps."""
        readings = Readings.from_load(tiers, np.full(self.home_count, load_w, np.int32))
        voltage_pu = self.solve_flow(load_w, device_w)[0][len(self.parent) + self.home_cells]
        readings = readings._replace(
            device_va=readings.device_va + device_w, voltage_pu=np.float32(voltage_pu)
        )
        return run_steps(StateEstimator(tiers).estimate_state(readings, **options))

    def plan_power_w(self, load_w, device_w=0, request_w=None):
        """Return the largest export and import that the limits admit, with no reserve."""
        tiers = Tiers(self.grid, Planning(minimum_headroom_fraction=1))
        request_w = np.full((2, self.home_count), self.device_w if request_w is None else request_w)
        request_w, defaults_w = np.int32(request_w), NO_POWER_W.repeat(self.home_count, axis=1)
        state, demand = self.estimate_state(tiers, load_w, device_w), Demand(request_w, request_w)
        allocation = converge_limits(tiers, state, demand, defaults_w, request_w)
        return allocation.rows.reach.compute_power_w(allocation.limits_w)
