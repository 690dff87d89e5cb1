import math
import sys

import numpy as np
import pandapower as pp
import pandas as pd
import pytest
from pandapower.control import ConstControl, DiscreteTapControl
from pandapower.timeseries import DFData

from cellvpp.envelopes.study import study_network
from cellvpp.errors import InputError
from cellvpp.grid.importers.formats import read_network
from cellvpp.grid.importers.pandapower.schema import MODELLED_COLUMNS, list_known_columns
from cellvpp.grid.model import FIXED_GENERATION_W, FIXED_LOAD_W
from checks.importers.pandapower_files import list_columns
from checks.reference.ac_corners import get_limits_w
from tests.grid.support import LIGHT_LOAD, assert_matches_power_flow, import_file

SOURCE, MV, BUSBAR, PILLAR, END = range(5)
CABLE = "NAYY 4x120 SE"


@pytest.fixture
def net():
    net = pp.create_empty_network()
    pp.create_buses(net, 5, [20, 20, 0.4, 0.4, 0.4])
    pp.create_ext_grid(net, SOURCE, 1.02, s_sc_max_mva=50, rx_max=0.1, x0x_max=1, r0x0_max=0.1)
    pp.create_line(net, SOURCE, MV, 20, "NA2XS2Y 1x240 RM/25 12/20 kV")
    pp.create_transformer(net, MV, BUSBAR, "0.25 MVA 20/0.4 kV")
    pp.create_switch(net, BUSBAR, PILLAR, "b")
    pp.create_line(net, PILLAR, END, 0.3, CABLE, name="street")
    pp.create_loads(net, [PILLAR, END], 0.002)
    return net


def save(net, directory):
    pp.to_json(net, str(directory / "net.json"))
    return directory / "net.json"


@pytest.mark.parametrize(
    "transformer",
    [
        {},
        {"tap_pos": -1},
        {"tap_pos": 2, "tap_side": "lv"},
        {"tap_pos": 1, "tap_changer_type": None},
        {"parallel": 2, "vn_lv_kv": 0.42},
    ],
    ids=str,
)
def test_balanced_model_matches_pandapower(net, tmp_path, transformer):
    net.trafo = net.trafo.assign(**transformer)
    pp.create_line(net, END, BUSBAR, 0.5, CABLE, parallel=2)
    pp.create_switch(net, END, pp.create_line(net, BUSBAR, END, 0.1, CABLE), "l", closed=False)
    pp.create_line(net, BUSBAR, END, 0.1, CABLE, in_service=False)
    assert_matches_power_flow(save(net, tmp_path))


def test_unbalanced_model_matches_pandapower(net, tmp_path):
    net.load = net.load.iloc[:0]
    pp.create_asymmetric_load(net, END, p_b_mw=0.001)
    pp.create_asymmetric_load(net, PILLAR, p_c_mw=0.001)
    net.line = net.line.assign(r0_ohm_per_km=0.9, x0_ohm_per_km=0.3, c0_nf_per_km=0.0)
    net.trafo = net.trafo.assign(
        vector_group="Dyn",
        vk0_percent=5.0,
        vkr0_percent=1.2,
        mag0_percent=100.0,
        mag0_rx=0.0,
        si0_hv_partial=0.9,
    )
    assert_matches_power_flow(save(net, tmp_path))


def test_unequal_phase_powers_and_switch_ratings_are_not_understated(net, tmp_path):
    pp.create_asymmetric_load(net, END, p_a_mw=0.009, p_b_mw=0.001)
    net.switch["in_ka"] = 0.1

    network = read_network(save(net, tmp_path))

    assert max(load.power_va.real for load in network.loads) == pytest.approx(10_000)
    offsets_va = {load.phases: load.power_va for load in network.fixed_loads}
    assert offsets_va == pytest.approx({0b001: 4000, 0b010: -4000})
    assert min(branch.rating_a for branch in network.branches) == 100


def test_medium_voltage_elements_become_fixed_power(net, tmp_path):
    pp.create_load(net, MV, 0.5, scaling=0.8, name="factory")
    pp.create_sgen(net, MV, 0.3, sn_mva=1.0, name="wind")

    imported = import_file(save(net, tmp_path))

    fixed_power = imported.source.grid.mv.fixed_power.sum(axis=(1, 2))
    assert fixed_power[[FIXED_LOAD_W, FIXED_GENERATION_W]] == pytest.approx([0.5e6, 1e6])
    assert imported.notes[-1].endswith("factory, wind")


@pytest.mark.parametrize("scaling", [0, 0.1, 2, -0.5])
@pytest.mark.parametrize("is_asymmetric", [False, True])
def test_power_is_reserved_with_and_without_its_scaling(net, tmp_path, scaling, is_asymmetric):
    if is_asymmetric:
        pp.create_asymmetric_load(net, MV, 0.1, 0.1, 0.1, scaling=scaling)
        pp.create_asymmetric_sgen(net, MV, 0.2, 0.2, 0.2, scaling=scaling)
    else:
        pp.create_load(net, MV, 0.3, scaling=scaling)
        pp.create_sgen(net, MV, 0.6, scaling=scaling)

    fixed_power = import_file(save(net, tmp_path)).source.grid.mv.fixed_power.sum(axis=(1, 2))

    sizes_w = np.array([0.3e6, 0.6e6])
    expected_w = max(scaling, 1) * sizes_w - min(scaling, 0) * sizes_w[::-1]
    assert fixed_power[[FIXED_LOAD_W, FIXED_GENERATION_W]] == pytest.approx(expected_w)


def test_idle_devices_are_reserved_at_their_stated_limits(net, tmp_path):
    pp.create_storage(net, MV, 0, 1, min_p_mw=-0.2, max_p_mw=0.2, controllable=False)
    pp.create_sgen(net, MV, 0, max_p_mw=0.5, controllable=False)

    fixed_power = import_file(save(net, tmp_path)).source.grid.mv.fixed_power.sum(axis=(1, 2))

    assert fixed_power[[FIXED_LOAD_W, FIXED_GENERATION_W]] == pytest.approx([0.2e6, 0.7e6])


def test_large_load_is_flagged_and_reserved(net, tmp_path):
    net.load.loc[0, ["name", "p_mw"]] = "school", 0.06
    net.trafo["pfe_kw"] = 0.0
    pp.create_sgen(net, PILLAR, 1.018)

    imported = import_file(save(net, tmp_path))

    grid = imported.source.grid
    assert imported.source.names.homes.tolist() == ["school", "load 1"]
    assert (imported.is_too_large, grid.homes.solar_w.tolist()) == ([True, False], [1_000_000, 0])
    reserved_w = grid.lv.fixed_power.sum(axis=(1, 2))[[FIXED_LOAD_W, FIXED_GENERATION_W]]
    assert reserved_w == pytest.approx([60_000, 18_000])


@pytest.mark.parametrize(
    ("count", "load_mw", "load_mvar"), [(7, 0.015, 0), (1, 0.1, 0), (7, 0.006, 0.013)]
)
def test_default_limits_are_safe_on_top_of_the_loads_in_the_file(
    net, tmp_path, count, load_mw, load_mvar
):
    pp.create_loads(net, [END] * count, load_mw, load_mvar)

    study = study_network(save(net, tmp_path), import_kw=30)

    import_kw = [envelope.import_limit_kw for envelope in study.envelopes]
    pp.create_loads(net, [PILLAR, END], [import_kw[0] / 1000, sum(import_kw[1:]) / 1000])
    pp.runpp(net, numba=False)
    assert min(import_kw) > 0
    assert net.res_bus.vm_pu[END] * 400 / math.sqrt(3) / 230 >= 0.94
    assert net.res_line.loading_percent.max() <= 100


def test_exporting_transformer_keeps_its_rated_current_while_another_cell_imports(tmp_path):
    net = pp.create_empty_network()
    pp.create_buses(net, 4, [20, 20, 0.4, 0.4])
    pp.create_ext_grid(net, SOURCE)
    pp.create_line_from_parameters(net, SOURCE, MV, 25, 1.2, 0.4, 0, 1)
    for bus, rating_mva, home_count in ((2, 0.02, 4), (3, 2.0, 70)):
        pp.create_transformer_from_parameters(net, MV, bus, rating_mva, 20, 0.4, 1, 4, 0, 0)
        pp.create_loads(net, [bus] * home_count, 0.001)

    study = study_network(save(net, tmp_path), planning=LIGHT_LOAD)

    export_w, import_w = get_limits_w(study)
    net.load["p_mw"] = np.where(net.load.bus == 2, -export_w, import_w + 1000) / 1e6
    pp.runpp(net, numba=False)
    assert 95 < net.res_trafo.loading_percent[0] <= 100


def test_loads_that_the_network_cannot_carry_withhold_import_or_are_refused(net, tmp_path):
    pp.create_loads(net, [END] * 20, 0.015)
    path = save(net, tmp_path)

    for envelope in study_network(path).envelopes:
        assert (
            envelope.import_limit_kw == envelope.default_import_kw == 0 < envelope.export_limit_kw
        )
    with pytest.raises(InputError, match="or up to their load in the file"):
        study_network(path, reduce_load_bound=False)


def test_unsupported_elements_are_named(net, tmp_path):
    pp.create_gen(net, MV, 1.0, name="turbine")
    pp.create_ward(net, MV, 1, 0, 0, 0, name="equivalent")
    DiscreteTapControl(net, 0, 0.99, 1.01, side="hv")
    net.line.loc[1, "r_ohm_per_km"] = math.nan

    with pytest.raises(InputError, match=r"(?s)turbine.*hv side.*equivalent.*street"):
        import_file(save(net, tmp_path))


@pytest.mark.parametrize("table", MODELLED_COLUMNS)
def test_every_column_of_the_library_is_classified(table):
    assert set(list_columns(table)) <= list_known_columns(table)


def test_unknown_column_is_listed_and_unknown_option_is_refused(net, tmp_path):
    net.line["owner"] = "council"
    assert import_file(save(net, tmp_path)).notes[-1].endswith("ignored: line.owner")

    net.user_pf_options["tdpf"] = True
    with pytest.raises(InputError, match="user_pf_options is not modelled: tdpf = True"):
        import_file(save(net, tmp_path))


def test_disagreement_with_the_engine_names_the_bus_and_can_be_skipped(net, tmp_path):
    busbar = pp.create_bus(net, 0.4, name="farm")
    pp.create_load(net, busbar, 0.001)
    for shift_degree in (0, 10):  # the circulating current is not modelled
        pp.create_transformer_from_parameters(
            net, SOURCE, busbar, 0.25, 20, 0.4, 1, 4, 0, 0, shift_degree
        )
    path = save(net, tmp_path)

    with pytest.raises(InputError, match="different voltages: bus farm"):
        import_file(path)
    assert import_file(path, skip_invalid_cells=True).source.grid.home_count == 2


def test_time_series_is_reserved_at_its_extremes(net, tmp_path):
    factory, source = pp.create_load(net, MV, 0.1), DFData(pd.DataFrame({"day": [-0.1, 0.3]}))
    ConstControl(net, "load", "p_mw", factory, "day", source, scale_factor=2)

    fixed_power = import_file(save(net, tmp_path)).source.grid.mv.fixed_power.sum(axis=(1, 2))

    assert fixed_power[[FIXED_LOAD_W, FIXED_GENERATION_W]] == pytest.approx([0.6e6, 0.2e6])
    ConstControl(net, "ext_grid", "vm_pu", 0, "day", source)
    with pytest.raises(InputError, match=r"time series of ext_grid\.vm_pu"):
        import_file(save(net, tmp_path))


def test_module_that_the_file_names_is_not_imported(net, tmp_path, monkeypatch):
    (tmp_path / "user_module.py").write_text("def get_owner(): pass")
    monkeypatch.syspath_prepend(tmp_path)
    net["callback"] = {"_module": "user_module", "_class": "function", "_object": "get_owner"}
    net.load["callback"] = [net["callback"]] * 2

    assert import_file(save(net, tmp_path)).source.grid.home_count == 2
    assert "user_module" not in sys.modules


def test_text_in_a_numeric_column_names_the_element(net, tmp_path):
    net.line["length_km"] = [20, "0,3"]
    with pytest.raises(InputError, match="length_km of street is '0,3', not a number"):
        import_file(save(net, tmp_path))


def test_homes_and_buses_get_distinct_names(net, tmp_path):
    net.load["name"] = [None, "load 0"]
    net.bus.loc[END, "name"] = f"bus {PILLAR}"
    net.trafo["vector_group"] = "Dyn"
    pp.create_loads(net, [END, END], 0.001, name=["shop", "house"])
    pp.create_asymmetric_load(net, END, 0.001, name="shop")
    pp.create_asymmetric_load(net, END, 0.001, name="house", in_service=False)

    names = import_file(save(net, tmp_path)).source.names.homes.tolist()

    assert len(set(names)) == 5
    assert "house" in names


def test_time_series_may_name_its_profiles_with_a_column(net, tmp_path):
    net.load["name"] = ["first", "second"]
    profiles = DFData(pd.DataFrame({"first": [0.003, 0.001], "second": [0.001, 0.005]}))
    ConstControl(net, "load", "p_mw", net.load.index, net.load.name, profiles)

    assert [load.power_va for load in read_network(save(net, tmp_path)).loads] == [3000, 5000]
