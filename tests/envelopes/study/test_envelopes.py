import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.envelopes.study import DEFAULT_PLANNING, study_network
from cellvpp.errors import InputError
from checks.reference.ac_corners import find_extremes, get_limits_w, measure_excess
from checks.reference.ac_optimum import find_widest_box_w
from checks.reference.ac_solvers import open_solver
from checks.workloads.public_networks import (
    OPENDSS_PATHS,
    SIMBENCH_CODE,
    export_network,
    export_without_large_loads,
)
from tests.grid.support import LIGHT_LOAD, copy_example

# The default load can violate a limit by itself on every phase, so all capacity is withheld.
FULLY_WITHHELD = ("csiro-J", "csiro-M", "csiro-Q", "melbourne")
STATED_BOUNDS = {
    **{name: {"load_kw": 0.5, "load_diversity_kw": 0.0} for name in FULLY_WITHHELD},
    **{
        name: {"load_kw": 0.85, "load_diversity_kw": 3.6}
        for name in ("csiro-M", "melbourne", "cigre-lv", SIMBENCH_CODE)
    },
}


def get_network_path(name, directory, has_large_loads=True):
    path = (export_network if has_large_loads else export_without_large_loads)(name, directory)
    if not path.exists():
        pytest.skip(f"public data is absent: {path}")
    return path


def add_weak_service(directory, resistance_ohm):
    return copy_example(
        directory,
        buses=["hut,0.415"],
        branches=[f"service,hill-4,hut,{resistance_ohm},0,100"],
        homes=["hermit,hut,A"],
    )


@pytest.mark.parametrize("name", [*OPENDSS_PATHS, "cigre-lv", SIMBENCH_CODE])
def test_worst_corners_of_public_networks_are_safe_in_ac(name, tmp_path):
    path, solver = get_network_path(name, tmp_path, has_large_loads=name != "csiro-Q"), None
    unrated = replace(DEFAULT_PLANNING, **STATED_BOUNDS.get(name, {}))
    rated = unrated if name in FULLY_WITHHELD else DEFAULT_PLANNING
    for planning in (rated, replace(unrated, policy="max-total", thermal_limits=False)):
        study = study_network(
            path,
            export_kw=30,
            import_kw=30,
            planning=planning,
            skip_invalid_cells=name == "csiro-H",
        )
        solver = solver or open_solver(path, study.source.names.homes.tolist())

        _, excess = measure_excess(solver, study, max_corner_count=4)

        assert excess <= 0
        assert sum(each.export_limit_kw + each.import_limit_kw for each in study.envelopes) > len(
            study.envelopes
        )


@pytest.mark.parametrize("name", FULLY_WITHHELD)
def test_network_that_the_default_load_violates_on_every_phase_gets_no_capacity(name, tmp_path):
    study = study_network(get_network_path(name, tmp_path))

    assert not get_limits_w(study).any()
    assert study.notes[-1].startswith("withheld")


@pytest.mark.parametrize("name", ["csiro-F", "csiro-V", "cigre-lv", "csiro-M", "melbourne"])
def test_max_total_is_near_the_tuned_linear_program(name, tmp_path):
    path = get_network_path(name, tmp_path, has_large_loads=False)
    planning = replace(LIGHT_LOAD, policy="max-total", thermal_limits=False)
    study = study_network(path, export_kw=30, import_kw=30, planning=planning)
    solver = open_solver(path, study.source.names.homes.tolist())

    widest_w = find_widest_box_w(solver, study.source.grid, 30_000, planning, None)

    width_kw = sum(each.export_limit_kw + each.import_limit_kw for each in study.envelopes)
    assert 1000 * width_kw >= (0.8 if name == "melbourne" else 0.9) * widest_w


def test_note_for_a_high_source_suggests_a_voltage_that_releases_capacity(tmp_path):
    path = get_network_path("ieee-european-lv", tmp_path)
    planning = replace(DEFAULT_PLANNING, load_kw=0.85, load_diversity_kw=3.6)
    notes = study_network(path, planning=planning).notes
    assert notes[-1].endswith("set --source-voltage-pu 1.02 1.02")

    study = study_network(path, planning=replace(planning, source_voltage_pu=(1.02, 1.02)))

    assert min(envelope.export_limit_kw for envelope in study.envelopes) > 0


def test_corner_search_finds_a_violation_that_uniform_corners_miss(tmp_path):
    path = get_network_path("melbourne", tmp_path)
    solver = open_solver(path, study_network(path).source.names.homes.tolist())
    limits_w = np.full(114, 2000.0)

    _, high_pu, _ = find_extremes(solver, limits_w, limits_w, LIGHT_LOAD, max_corner_count=4)

    assert solver.solve(-limits_w + 0j, None, True).voltage_v.max() / 230 < 1.10 < high_pu


def test_smaller_stated_bound_never_gives_less_capacity(tmp_path):
    network = add_weak_service(tmp_path, 0.6)

    studies = [
        study_network(network, planning=replace(DEFAULT_PLANNING, load_kw=load_kw))
        for load_kw in (1.7, 1.6)
    ]

    for *_, withheld_note, last_note in (study.notes for study in studies):
        assert withheld_note.startswith("withheld")
        assert last_note.startswith("warning: a limit is zero")
    assert get_limits_w(studies[1]).sum() >= get_limits_w(studies[0]).sum()
    with pytest.raises(InputError, match=r"undervoltage at bus: hut \(0\.\d+ pu\)"):
        study_network(network, reduce_load_bound=False)


def test_unsafe_cell_is_skipped_without_withholding_from_the_rest(tmp_path):
    network = add_weak_service(tmp_path, 15)
    with pytest.raises(InputError, match=r"(?s)unsafe before any dispatch.*hut.*--skip-invalid"):
        study_network(network)

    study = study_network(network, skip_invalid_cells=True)

    assert {envelope.bus.partition("-")[0] for envelope in study.envelopes} == {"mill"}
    assert get_limits_w(study).all()
    assert any(
        note.startswith("warning: skipped, undervoltage at bus: hut") for note in study.notes
    )
