import numpy as np
import pytest

from cellvpp.audit.power_flow import Injections, PowerFlow
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.preparation import prepare_grid
from checks.replay.circuit import Circuit

TWO_CELLS = """
new circuit.rural basekv=11 pu=1 mvasc3=200 mvasc1=200
new line.feeder bus1=sourcebus bus2=far r1=6 x1=5 r0=9 x0=20 c1=0 c0=0 normamps=100
new transformer.small buses=[far a] conns=[delta wye] kvs=[11 0.416] kvas=[100 100] xhl=4
new transformer.large buses=[far b] conns=[delta wye] kvs=[11 0.41] kvas=[1000 1000] xhl=4
new load.balanced phases=3 bus1=a kv=0.4 kw=1
new load.single phases=1 bus1=b.1 kv=0.23 kw=1
"""


def test_balanced_cell_sees_the_imbalance_of_its_neighbour_as_in_opendss(tmp_path):
    path = tmp_path / "rural.dss"
    path.write_text(TWO_CELLS)
    source = open_grid(prepare_grid(GridSpec(network=str(path)), Planning(), tmp_path)[0])
    grid, names = source.build(range(1)), source.names.homes.tolist()
    active_w = np.float32([{"balanced": 9_000, "single": 200_000}[name] for name in names])
    circuit = Circuit(path, names, None)
    for name, power_w in zip(names, active_w.tolist(), strict=True):
        circuit.set_net_export(name, power_w / 1000)
    expected = circuit.solve_power_flow()

    injections = Injections(active_w, 0 * active_w, grid.source_voltage_pu, (0.0, 0.0))
    solution = PowerFlow(grid, 1e-5).solve_feeders(injections, range(1))

    assert np.ptp(expected.voltage_v[np.char.startswith(circuit.node_names, "a.")]) > 3
    expected_pu = np.sort(expected.voltage_v) / 230
    assert np.sort(abs(solution.lv.voltage_pu)) == pytest.approx(expected_pu, abs=1e-4)
    feeder_loading = abs(solution.mv.current_pu[-3:]).max() / grid.mv.rating_va[-1]
    assert feeder_loading == pytest.approx(expected.loading[0], rel=0.16)  # the 30 degree shift
