import numpy as np
import pytest

from cellvpp.envelopes.study import study_network
from cellvpp.model.build.assembly import assemble_arrays, build_models
from cellvpp.numerics.arrays import EXPORT, IMPORT, NO_GENERATION_W
from tests.envelopes.model_support import (
    build_single_cell,
    create_planning,
    list_indices,
    study_limits,
)
from tests.grid.support import copy_example


@pytest.mark.parametrize(("load_kw", "rating_va"), [(15, 1e9), (2, [1e9, 1900])])
def test_import_is_withheld_and_export_is_kept(load_kw, rating_va):
    grid = build_single_cell([-1, 0], [1e-6, 4e-6], home_bus=[0, 1], rating_va=rating_va)
    _, cell_model = build_models(grid, create_planning(load_kw=load_kw))

    limits_w, grants = cell_model.default_limits_w.copy(), cell_model.default_grants

    assert limits_w[EXPORT].min() > 800
    assert cell_model.signed_defaults_w[EXPORT].min() > 0
    assert not limits_w[IMPORT].any()
    assert cell_model.evaluate_fit(limits_w, grants, list_indices(1)).all()
    limits_w[IMPORT, 0] = 1
    assert not cell_model.evaluate_fit(limits_w, grants, list_indices(1)).any()


@pytest.mark.parametrize(
    ("neutral_pu", "expected"),
    [(0, [[1, 1, 1, 1], [0, 1, 1, 0]]), (1e-6, [[1, 0, 0, 1], [0, 1, 1, 0]])],
)
def test_export_on_other_phases_is_withheld_only_with_neutral_impedance(neutral_pu, expected):
    impedance_pu = [1e-6 * np.eye(3) + neutral_pu, np.diag([7e-5, 0, 0])]
    grid = build_single_cell([-1, 0], impedance_pu, home_bus=[1, 0, 0, 0], phases=[1, 2, 4, 7])

    limits_w = study_limits(grid, create_planning(load_kw=1), 1000)

    assert (limits_w > 0).tolist() == expected


def test_default_forbids_generation_where_load_alone_can_cause_an_overvoltage():
    grid = build_single_cell([-1, 0], [1e-6, 4e-6], home_bus=[0, 1])
    _, model = build_models(grid, create_planning(load_kw=1, source_voltage_pu=(1.1, 1.12)))

    assert (model.signed_defaults_w[EXPORT] == NO_GENERATION_W).all()
    assert model.signed_defaults_w[IMPORT].min() > 0
    assert model.evaluate_fit(model.signed_defaults_w, model.default_grants, list_indices(1)).all()


def test_bus_just_inside_its_limit_above_a_violated_bus_keeps_slack():
    impedance_pu = np.multiply.outer([1.64e-4, 2e-5], np.eye(3))
    grid = build_single_cell([-1, 0], impedance_pu, home_bus=[1], phases=7)

    (_, cell_arrays), withholding = assemble_arrays(
        grid, create_planning(load_kw=1), may_withhold=True
    )

    assert not withholding.violations[0].is_violated[0].any()
    assert cell_arrays.network.branches["relaxation"][..., IMPORT].all()


@pytest.mark.parametrize(("resistance_ohm", "has_import"), [(1.5, True), (6, False)])
def test_weak_cell_withholds_limits_in_its_own_cell_and_defaults_on_its_feeder(
    tmp_path, resistance_ohm, has_import
):
    network = copy_example(
        tmp_path,
        buses=["hut,0.415", "island,0.415,1.0"],
        branches=[f"service,hill-4,hut,{resistance_ohm},0,100"],
        homes=["hermit,hut,ABC", "islander,island,A"],
    )

    study = study_network(network)

    *feeder, islander = study.envelopes
    assert (islander.import_limit_kw, islander.binding_constraint) == (10, "request")
    assert islander.default_import_kw > 0
    for envelope in feeder:
        if envelope.bus.startswith("mill"):
            assert envelope.import_limit_kw >= 1 if has_import else envelope.import_limit_kw == 0
            assert envelope.default_import_kw == 0
            assert "import: withheld" not in envelope.binding_constraint
        else:
            assert envelope.import_limit_kw == envelope.default_import_kw == 0
            assert "import: withheld" in envelope.binding_constraint
            assert envelope.binding_constraint.endswith("pu at hut")
    for expected in ("get no import", "undervoltage at bus: hut", "--load-kw"):
        assert any(note.startswith("withheld") and expected in note for note in study.notes)
