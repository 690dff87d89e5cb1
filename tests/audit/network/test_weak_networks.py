"""The product passes the audit on networks that the generated grids do not resemble."""

import csv

import pytest

from cellvpp.audit.records import CellSummary
from cellvpp.audit.run import audit_run
from cellvpp.simulator.scenario import load_scenario
from cellvpp.simulator.virtual.run import run_virtual
from tests.live_cluster import write_scenario


class Tables:
    def __init__(self, source_pu=1.0):
        self.buses = [{"name": "source", "voltage_kv": 11, "source_voltage_pu": source_pu}]
        self.branches, self.homes, self.loads_kw = [], [], {}

    def add_bus(self, name, parent, voltage_kv, impedance_ohm, rating_kva, **columns):
        self.buses.append({"name": name, "voltage_kv": voltage_kv})
        ends = {"name": f"to-{name}", "from_bus": parent, "to_bus": name, "rating_kva": rating_kva}
        impedance = {"resistance_ohm": impedance_ohm.real, "reactance_ohm": impedance_ohm.imag}
        self.branches.append(ends | impedance | columns)

    def add_transformer(self, name, parent, voltage_kv, rating_kva):
        impedance_ohm = (12 + 38j) * voltage_kv**2 / rating_kva
        self.add_bus(name, parent, voltage_kv, impedance_ohm, rating_kva)

    def add_homes(self, bus, count, loads_kw=(0.3, 0.3), **devices):
        """`loads_kw` are those of the first minute after noon and before it, and of later ones."""
        for _ in range(count):
            name = f"home-{len(self.homes)}"
            self.homes.append({"name": name, "bus": bus, "phases": "ABC", **devices})
            self.loads_kw[name] = loads_kw

    def play_scenario(self, directory, **scenario):
        """Return the audit's findings, and the summary of the only shard."""
        loads = [
            {"time_min": minute}
            | {f"{name} (kW)": each[minute > 720] for name, each in self.loads_kw.items()}
            for minute in range(1440)
        ]
        (directory / "network").mkdir()
        tables = {f"network/{name}": vars(self)[name] for name in ("buses", "branches", "homes")}
        for name, rows in (tables | {"loads": loads}).items():
            with (directory / f"{name}.csv").open("w") as file:
                writer = csv.DictWriter(file, dict.fromkeys(key for row in rows for key in row))
                writer.writeheader()
                writer.writerows(rows)
        path = write_scenario(
            directory,
            start_time="12:00",
            grid={"network": "network"},
            field={"load_profiles": "loads.csv"},
            **scenario,
        )
        records = run_virtual(load_scenario(path), None, lambda _: None)
        summary = records.list_field_records(CellSummary)[-1]
        return [finding.detail for finding in audit_run(records).findings], summary


def build_regulated_line(source_pu, band_pu, home_count, **devices):
    tables = Tables(source_pu)
    tables.add_bus("line-end", "source", 11, 7 + 3j, 4000)
    band = {"regulator_min_pu": band_pu[0], "regulator_max_pu": band_pu[1]}
    tables.add_bus("regulated", "line-end", 11, 0.01 + 0.1j, 4000, **band)
    for cell in range(5):
        tables.add_transformer(f"transformer-{cell}", "regulated", 0.4, 500)
        tables.add_bus(f"street-{cell}", f"transformer-{cell}", 0.4, 0.015 + 0.005j, 500)
        tables.add_homes(f"street-{cell}", home_count, **devices)
    return tables


def test_import_behind_a_regulator_may_end_before_the_tap_moves(tmp_path):
    tables = build_regulated_line(1.06, (1.05, 1.07), 30, battery_kw=10, battery_kwh=50)
    targets = [{"at_s": 0, "export_change_mw": -2}, {"at_s": 60, "export_change_mw": 0}]

    findings, summary = tables.play_scenario(tmp_path, duration_s=72, desk={"targets": targets})

    assert findings == []
    assert summary.voltage_max_pu.max() < 1.10


def test_export_behind_a_regulator_may_end_before_the_tap_moves(tmp_path):
    tables = build_regulated_line(1.0, (0.99, 1.01), 40, solar_kw=10)
    cloud = {"at_s": 90, "kind": "cloud_edge", "solar_systems": 200, "ramp_s": 4, "irradiance": 0.1}

    findings, summary = tables.play_scenario(tmp_path, duration_s=100, events=[cloud])

    assert findings == []
    assert summary.voltage_min_pu.min() > 0.94


def test_export_does_not_overload_a_spur_while_its_trunk_imports(tmp_path):
    tables = Tables()
    tables.add_bus("mv", "source", 11, 1 + 1j, 5000)
    tables.add_transformer("transformer", "mv", 0.433, 500)
    tables.add_bus("trunk", "transformer", 0.433, 0.04 + 0.02j, 400)
    tables.add_bus("spur", "trunk", 0.433, 0.02 + 0.005j, 50)
    tables.add_homes("spur", 9, solar_kw=10)
    tables.add_homes("trunk", 60, (1, 1), ev_charger_kw=7.4)
    surge = {"at_s": 0, "kind": "ev_surge", "ev_chargers": 60}

    findings, summary = tables.play_scenario(tmp_path, duration_s=60, events=[surge])

    assert findings == []
    assert summary.peak_loading > 0.8


@pytest.mark.parametrize("load_kw", [0.3, 7.3])
def test_voltage_stays_in_the_band_when_one_load_ends(tmp_path, load_kw):
    tables = Tables()
    tables.add_bus("mv", "source", 11, 1 + 1j, 5000)
    tables.add_transformer("transformer", "mv", 0.425, 200)
    tables.add_bus("street", "transformer", 0.425, 0.45 + 0.12j, 150)
    tables.add_homes("street", 6, solar_kw=10)
    tables.add_homes("street", 1, (load_kw, 0.3), ev_charger_kw=7.4)

    findings, summary = tables.play_scenario(tmp_path, duration_s=72)

    assert findings == []
    assert 1.07 < summary.voltage_max_pu.max() < 1.102


def test_self_supply_on_other_phases_leaves_room_for_an_appliance(tmp_path):
    tables = Tables()
    tables.add_bus("mv", "source", 11, 1 + 1j, 5000)
    tables.add_transformer("transformer", "mv", 0.415, 100)
    tables.add_bus("street", "transformer", 0.415, 0.33 + 0.05j, 100)
    tables.add_homes("street", 1, (4, 8), phases="B", ev_charger_kw=3.7)
    for phase in "AC":
        tables.add_homes("street", 2, (1.5, 1.5), phases=phase, solar_kw=5)

    findings, _ = tables.play_scenario(tmp_path, duration_s=72)

    assert findings == []
