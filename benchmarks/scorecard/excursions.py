"""Counts the voltage excursions that devices deepen, in the same way for every checkout.

A node is *deepened* if it is beyond a limit, and also 0.002 pu beyond its voltage under load alone
where that is outside too. A cell's excursion ends once none of its nodes has been for 30 s.
"""

import numpy as np

from cellvpp.audit.power_flow import PowerFlow

TOLERANCE_PU = 1e-4
DEVICE_ALLOWANCE_PU = 0.002
MIN_CLEAR_S = 30
MEAN_WINDOW_S = 600


def remove_device_power(equipment, injections, reactive_ratio):
    """Return the injections of load alone."""
    active_w = -equipment.powers.load_w.astype(np.float32)
    reactive_var = np.float32(reactive_ratio) * active_w
    equipment.loads.set_reactive_power(equipment.solar_time_s, reactive_var, reactive_ratio)
    return injections._replace(active_w=active_w, reactive_var=reactive_var)


class ExcursionCounter:
    """Observes one shard. The last mean covers the rest of the run, however short that is."""

    def __init__(self, equipment, planning, step_s):
        self._equipment, self._planning, self._step_s = equipment, planning, step_s
        self._flow, grid = PowerFlow(equipment.grid, TOLERANCE_PU), equipment.grid
        self._node_start = grid.lv.bus_start * grid.lv.resistance_pu.shape[1]
        self._node_cell = np.arange(grid.cell_count).repeat(np.diff(self._node_start))
        self._deepened_at_s = np.full(grid.cell_count, -np.inf)
        self._duration_s = np.zeros(grid.cell_count)
        # Per node, over the present window: the voltage, the steps and the deepened steps.
        self._sums, self._window_index = np.zeros((3, len(self._node_cell))), 0
        self.count = self.outside_mean_count = 0
        self.longest_s = self.deepest_pu = 0.0

    def observe_step(self, solution, injections, feeders, time_s):
        if time_s // MEAN_WINDOW_S > self._window_index:
            self.close_window()
        cells = self._equipment.grid.mv.connection_start[[feeders.start, feeders.stop]]
        nodes = slice(*self._node_start[cells])
        voltage_pu = np.abs(solution.lv.voltage_pu[nodes])
        self._sums[0, nodes] += voltage_pu
        self._sums[1, nodes] += 1
        excess_pu = self._compute_excess_pu(voltage_pu)
        if excess_pu.max() <= TOLERANCE_PU:
            return
        load_alone = remove_device_power(self._equipment, injections, self._planning.reactive_ratio)
        reference = self._flow.try_solve_feeders(load_alone, feeders)
        load_excess_pu = self._compute_excess_pu(np.abs(reference.lv.voltage_pu[nodes]))
        allowed_pu = (load_excess_pu + DEVICE_ALLOWANCE_PU) * (load_excess_pu > 0)
        depth_pu = (excess_pu - allowed_pu).max(axis=0)
        self._sums[2, nodes] += depth_pu > TOLERANCE_PU
        if len(cells := np.unique(self._node_cell[nodes][depth_pu > TOLERANCE_PU])):
            is_new = time_s - self._deepened_at_s[cells] > MIN_CLEAR_S
            self._duration_s[cells] = self._duration_s[cells] * ~is_new + self._step_s
            self._deepened_at_s[cells] = time_s
            self.count += int(is_new.sum())
            self.longest_s = max(self.longest_s, float(self._duration_s.max()))
            self.deepest_pu = max(self.deepest_pu, float(depth_pu.max()))

    def close_window(self):
        """Count the cells with a node whose mean is outside, and that devices have deepened."""
        total_pu, step_count, deepened_count = self._sums
        is_outside = self._compute_excess_pu(total_pu / step_count.clip(1)).max(axis=0) > 0
        self.outside_mean_count += len(set(self._node_cell[is_outside & (deepened_count > 0)]))
        self._sums[:], self._window_index = 0, self._window_index + 1

    def _compute_excess_pu(self, voltage_pu):
        """Return the distance beyond the lower and the upper limit, of shape (2, nodes)."""
        planning = self._planning
        return np.array(
            [planning.voltage_min_pu - voltage_pu, voltage_pu - planning.voltage_max_pu]
        )
