import csv
import errno
import os
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.study import study_network
from checks.harness.processes import run_cli
from tests.envelopes.cable import CABLE_SCRIPT
from tests.grid.support import EXAMPLE_DIRECTORY, copy_example


@pytest.fixture(autouse=True)
def working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def run_envelopes(network, options=""):
    return run_cli("envelopes", network, *options.split())


def read_rows(path):
    with path.open(encoding="utf-8") as file:
        return list(csv.DictReader(file))


@pytest.mark.parametrize("policy", ["proportional", "equal", "max-total"])
def test_limits_lie_between_the_default_and_the_request(tmp_path, capsys, policy):
    options = f"--output out.csv --export-kw 20 --import-kw 2 --load-kw 1 --policy {policy}"
    assert run_envelopes(EXAMPLE_DIRECTORY, options) == 0

    rows = read_rows(tmp_path / "out.csv")
    assert len(rows) == 30
    for row in rows:
        assert 0 < float(row["default_export_kw"]) <= float(row["export_limit_kw"]) <= 20
        assert 0 < float(row["default_import_kw"]) <= float(row["import_limit_kw"]) <= 2
    # Only max-total moves enough export toward the transformer to reach its rating.
    expected = (
        "rating of the branch to mill-" if policy == "max-total" else "maximum voltage at hill-"
    )
    assert any(expected in row["binding_constraint"] for row in rows)
    assert "Wrote out.csv\nNext: cellvpp" in capsys.readouterr().out


def test_options_override_the_planning_table(tmp_path, capsys):
    (tmp_path / "plan.toml").write_text("[planning]\nvoltage_max_pu = 1.08\npower_factor = 0.9")
    options = "--planning plan.toml --power-factor 1 --source-voltage-pu 0.99 1.01"

    assert run_envelopes(EXAMPLE_DIRECTORY, f"{options} --no-thermal-limits") == 0

    output = capsys.readouterr().out
    for expected in ("0.94 to 1.08 pu", "limits off", "power factor 1,", "0.9900 to 1.0100 pu"):
        assert expected in output


def test_names_stay_text_in_both_tables(tmp_path):
    network = copy_example(tmp_path, homes=["=1+1,hill-4,B"])

    assert run_envelopes(network, "--sensitivities matrix.csv") == 0

    assert "'=1+1" in [row["connection_point"] for row in read_rows(tmp_path / "envelopes.csv")]
    rows = [row for row in read_rows(tmp_path / "matrix.csv") if row["connection_point"] == "'=1+1"]
    strongest = max(rows, key=lambda row: float(row["voltage_pu_per_kw"]))
    assert (len(rows), strongest["bus"], strongest["phase"]) == (5 * 3, "hill-4", "B")


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("--export-kw nan", "export_kw must be from 0"),
        ("--import-kw -1", "import_kw must be from 0"),
        ("--power-factor 1.5", "power_factor must be"),
        ("--source-voltage-pu 1.05 1.0", "source_voltage_pu must be"),
        ("--source-voltage-pu 1.0 1.08 --keep-load-bound", "must be under about 1.0"),
        ("--load-kw 30 --keep-load-bound", "unsafe before any dispatch"),
        ("--planning missing.toml", "cannot read the planning table"),
        ("--output missing/out.csv", "existing directory"),
        ("--output network/homes.csv", "would overwrite an input"),
        ("--sensitivities envelopes.csv", "the other output"),
    ],
)
def test_bad_input_exits_with_2_and_writes_nothing(tmp_path, capsys, options, message):
    network = copy_example(tmp_path)

    assert run_envelopes(network, options) == 2

    assert message in capsys.readouterr().err
    assert list(tmp_path.iterdir()) == [network]


def test_fitted_load_bound_replaces_the_default_one(tmp_path, capsys):
    (tmp_path / "meters.csv").write_text("time_s,typical_kw\n0,0.25\n1800,0.5\n")
    options = "--fit-load --loads meters.csv --column typical_kw=load_kw"

    assert run_envelopes(EXAMPLE_DIRECTORY, options) == 0

    output = capsys.readouterr().out
    assert "load_kw = 0.5, load_diversity_kw = 0, load_appliance_kw = 7.4" in output
    assert "n homes draw up to 0.5 n + 7.4 kW" in output
    assert len(read_rows(tmp_path / "envelopes.csv")) == 30


def test_load_bound_is_fitted_to_the_loads_of_an_opendss_file(tmp_path, capsys):
    (tmp_path / "cable.dss").write_text(CABLE_SCRIPT.replace("kw=1 pf=0.95", "kw=0.25 pf=1"))

    assert run_envelopes("cable.dss", "--fit-load") == 0
    assert "n homes draw up to 0.25 n + 7.4 kW" in capsys.readouterr().out
    assert run_envelopes("cable.dss", "--fit-load --load-kw 1") != 0


@pytest.mark.parametrize("options", ["", "--sensitivities other.csv", "--loads loads.csv"])
def test_failed_write_leaves_the_earlier_outputs_whole(tmp_path, monkeypatch, options):
    (tmp_path / "loads.csv").write_text("time_h,load_kw\n0,1\n12,2\n")
    assert run_envelopes(EXAMPLE_DIRECTORY, options) == 0
    expected = {path: path.read_bytes() for path in tmp_path.iterdir()}
    full_disk = OSError(errno.ENOSPC, "No space left on device")
    monkeypatch.setattr("cellvpp.cli.envelopes.escape_formula", Mock(side_effect=full_disk))

    assert run_envelopes(EXAMPLE_DIRECTORY, options) == 2

    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == expected


@pytest.mark.parametrize("options", ["", "--planning plan.toml"])
def test_default_planning_is_that_of_a_cluster(tmp_path, options):
    (tmp_path / "plan.toml").write_text("[planning]")

    assert run_envelopes(EXAMPLE_DIRECTORY, options) == 0

    study = study_network(EXAMPLE_DIRECTORY, planning=Planning())
    limits_kw = [float(row["export_limit_kw"]) for row in read_rows(tmp_path / "envelopes.csv")]
    assert limits_kw == [envelope.export_limit_kw for envelope in study.envelopes]


def test_output_may_be_a_pipe(tmp_path):
    assert run_envelopes(EXAMPLE_DIRECTORY, "--output expected.csv") == 0
    read_descriptor, write_descriptor = os.pipe()
    with os.fdopen(read_descriptor, "rb") as reader, ThreadPoolExecutor() as executor:
        content = executor.submit(reader.read)
        with os.fdopen(write_descriptor, "wb"):
            assert run_envelopes(EXAMPLE_DIRECTORY, f"--output /dev/fd/{write_descriptor}") == 0

        assert content.result() == (tmp_path / "expected.csv").read_bytes()
