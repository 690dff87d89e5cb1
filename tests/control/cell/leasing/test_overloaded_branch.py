"""Two cells on a weak feeder. Load alone overloads the small one, and the other has batteries."""

import pytest

from cellvpp.audit.run import audit_run
from cellvpp.grid.spec import GridSpec
from cellvpp.simulator.field_events import HeatWave
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.run import run_virtual

TABLES = {
    "buses": "name,voltage_kv,source_voltage_pu\nsubstation,11,1.0\ntee,11,\na,0.415,\nb,0.415,\n",
    "branches": "name,from_bus,to_bus,resistance_ohm,reactance_ohm,rating_kva\n"
    "line,substation,tee,12,6,3200\nsmall,tee,a,0.01,0.03,55\nlarge,tee,b,0.004,0.013,500\n",
    "homes": "name,bus,battery_kw,battery_kwh\n"
    + "".join(f"a{index},a,,\nb{index},b,15,30\n" for index in range(12)),
}


def audit_heat_wave(directory, tables, target_mw):
    for name, content in tables.items():
        (directory / f"{name}.csv").write_text(content)
    scenario = Scenario(
        start_time="18:30",
        duration_s=72,
        grid=GridSpec(network=str(directory)),
        field=FieldSettings(battery_state_of_charge=0.3),
        desk=DeskTable(targets=(Target(0, target_mw),)),
        events=(HeatWave(at_s=0, factor=5, ramp_s=0),),
    )
    return audit_run(run_virtual(scenario, None, lambda _: None)).findings


@pytest.mark.parametrize("target_mw", [0, -1])
def test_import_in_another_cell_adds_no_current_to_an_overloaded_branch(tmp_path, target_mw):
    assert audit_heat_wave(tmp_path, TABLES, target_mw) == []


@pytest.mark.parametrize("target_mw", [0, -1])
def test_import_in_another_cell_adds_no_current_to_an_overloaded_mv_branch(tmp_path, target_mw):
    branches = TABLES["branches"].replace(
        "small,tee,a,0.01,0.03,55", "spur,tee,pole,0.5,0.3,55\nsmall,pole,a,0.004,0.013,500"
    )
    tables = TABLES | {"buses": TABLES["buses"] + "pole,11,\n", "branches": branches}

    assert audit_heat_wave(tmp_path, tables, target_mw) == []
