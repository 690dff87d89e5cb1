"""Small networks for the importer tests."""

import shutil
from pathlib import Path

import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.study.sensitivities import compute_sensitivities
from cellvpp.grid.importers.formats import read_network
from cellvpp.grid.importers.network import ImportOptions
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.network_import import import_network
from checks.reference.ac_corners import CornerSearch
from checks.reference.ac_solvers import open_solver

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "network"
LIGHT_LOAD = Planning(load_kw=1.0, load_diversity_kw=0.0, source_tolerance_pu=0.0)


def build_whole_grid(**spec):
    source = open_grid(GridSpec(**spec))
    return source.build(range(len(source.layout.cell_start) - 1))


def copy_example(directory, **extra_rows):
    """Copy the example network, and append rows to the tables that the keywords name."""
    target = shutil.copytree(EXAMPLE_DIRECTORY, directory / "network")
    for table, rows in extra_rows.items():
        with (target / f"{table}.csv").open("a", encoding="utf-8") as file:
            file.writelines(f"{row}\n" for row in rows)
    return target


def import_file(path, planning=LIGHT_LOAD, **options):
    return import_network(read_network(path), planning, ImportOptions(**options))


def assert_matches_power_flow(path):
    """Compare the no-load voltage and each home's extreme sensitivities with the file's solver."""
    source = import_file(path).source
    grid, no_load = source.grid, np.zeros(source.grid.home_count, complex)
    solver = open_solver(path, source.names.homes.tolist())
    search = CornerSearch(solver, no_load.real, no_load.real, LIGHT_LOAD, is_high=False)
    expected = -1000 * search.measure_sensitivities(no_load, 1) / 230

    actual = compute_sensitivities(source, 0, grid.source_voltage_pu[0]).voltage_pu_per_kw

    no_load_pu = grid.source_voltage_pu[0] * grid.lv.voltage_ratio[0]
    assert no_load_pu == pytest.approx(np.nanmax(search.solve(no_load).voltage_v) / 230, abs=2e-4)
    tolerance = 0.005 * actual.max()
    assert actual.max(axis=(0, 1)) == pytest.approx(np.nanmax(expected, axis=0), abs=tolerance)
    assert actual.min(axis=(0, 1)) == pytest.approx(np.nanmin(expected, axis=0), abs=tolerance)


def assert_parts_equal_whole(source, ranges):
    whole, parts = source.build(range(ranges[-1].stop)), [source.build(part) for part in ranges]
    for level in ("mv", "lv", "homes"):
        for field, expected in getattr(whole, level)._asdict().items():
            arrays = [getattr(getattr(part, level), field) for part in parts]
            if field.endswith("_start"):
                expected, arrays = np.diff(expected), [np.diff(array) for array in arrays]
            joined = np.concatenate(arrays, axis=int(field.endswith("_power")))
            np.testing.assert_array_equal(joined, expected, strict=True)
    assert parts[-1].first_cell == whole.cell_count - parts[-1].cell_count
    assert parts[-1].first_home == whole.home_count - parts[-1].home_count
