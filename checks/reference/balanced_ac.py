"""AC power flow of one balanced radial tree in power-grid-model."""

import numpy as np
from power_grid_model import (
    CalculationMethod,
    ComponentType,
    DatasetType,
    PowerGridModel,
    initialize_array,
)

BASE_VOLTAGE_V = 400.0


class BalancedAcModel:
    """A tree with impedances in per unit on a base of 1 W, and one load on each bus."""

    def __init__(self, parent, resistance_pu, reactance_pu, source_pu):
        count = len(parent)
        nodes = np.arange(1, count + 1)  # node 0 is the source
        components = {
            ComponentType.node: {"id": np.arange(count + 1), "u_rated": BASE_VOLTAGE_V},
            ComponentType.line: {
                "id": nodes + count,
                "from_node": parent + 1,
                "to_node": nodes,
                "from_status": 1,
                "to_status": 1,
                "r1": resistance_pu * BASE_VOLTAGE_V**2,
                "x1": reactance_pu * BASE_VOLTAGE_V**2,
                "c1": 0,
                "tan1": 0,
            },
            ComponentType.sym_load: {
                "id": nodes + 2 * count,
                "node": nodes,
                "status": 1,
                "type": 0,
            },
            ComponentType.source: {
                "id": [3 * count + 1],
                "node": 0,
                "status": 1,
                "u_ref": source_pu,
                "sk": 1e20,
            },
        }
        data = {}
        for component, columns in components.items():
            data[component] = initialize_array(DatasetType.input, component, len(columns["id"]))
            for name, values in columns.items():
                data[component][name] = values
        self._model = PowerGridModel(data)
        self._loads = initialize_array(DatasetType.update, ComponentType.sym_load, count)
        self._loads["id"] = nodes + 2 * count

    def solve(self, load_va):
        """Return each bus's voltage, and its branch's current as VA at 1 pu, for complex loads."""
        self._loads["p_specified"], self._loads["q_specified"] = load_va.real, load_va.imag
        self._model.update(update_data={ComponentType.sym_load: self._loads})
        result = self._model.calculate_power_flow(
            calculation_method=CalculationMethod.iterative_current,
            max_iterations=100,
            output_component_types={ComponentType.node: ["u_pu"], ComponentType.line: ["i_to"]},
        )
        current_va = result[ComponentType.line]["i_to"] * BASE_VOLTAGE_V * 3**0.5
        return result[ComponentType.node]["u_pu"][1:], current_va
