from pathlib import Path

import pytest

from cellvpp.envelopes.study import study_network
from cellvpp.errors import InputError
from cellvpp.grid.model import FIXED_GENERATION_W, FIXED_LOAD_W
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.network_import import import_cluster_grid
from checks.reference.ac_corners import get_limits_w
from tests.grid.support import LIGHT_LOAD, copy_example

CASE_DIRECTORY = Path(__file__).parent / "cases"


def test_weak_line_keeps_the_default_load_bound():
    study = study_network(CASE_DIRECTORY / "halved-load-bound.dss")

    assert (study.planning.load_kw, study.planning.load_diversity_kw) == (1.7, 7.2)
    assert not get_limits_w(study).any()
    assert all("withheld" in envelope.binding_constraint for envelope in study.envelopes)


def test_large_load_is_reserved_on_top_of_a_stated_bound():
    study = study_network(CASE_DIRECTORY / "large-load.dss", planning=LIGHT_LOAD)

    assert study.source.grid.lv.fixed_power[FIXED_LOAD_W].sum() >= 39_999
    assert not get_limits_w(study)[1].any()
    assert "undervoltage at bus: b" in study.notes[-1]


def test_study_and_cluster_reserve_solar_beyond_the_control_range(tmp_path):
    path = copy_example(tmp_path, homes=["barn,mill-0,ABC,1068"])

    cluster = import_cluster_grid(path, GridSpec(network=str(path)), LIGHT_LOAD)

    for result in (cluster, study_network(path, planning=LIGHT_LOAD)):
        assert result.source.grid.lv.fixed_power[FIXED_GENERATION_W].sum() == pytest.approx(68_000)
        assert any("solar_kw of barn (68 kW)" in note for note in result.notes)
    with pytest.raises(InputError, match="reserve_large_loads = false gave unsafe limits"):
        import_cluster_grid(
            path, GridSpec(network=str(path), reserve_large_loads=False), LIGHT_LOAD
        )
