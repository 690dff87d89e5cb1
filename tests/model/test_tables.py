from pathlib import Path

import polars as pl
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.errors import InputError
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.model import proposal
from cellvpp.model.build.network_import import import_cluster_grid
from cellvpp.model.compiler import compile_in_memory, load_whole_grid
from cellvpp.model.diff import compare_models
from cellvpp.model.tables.files import read_tables, write_tables
from cellvpp.model.tables.tabulation import tabulate_grid
from cellvpp.protocol.timing import Timing

EXAMPLE_NETWORK = Path(__file__).parents[2] / "examples" / "network"
PRESET = GridSpec(homes=60, cells=4, feeders=2)


class ExportedModel:
    def __init__(self, source, directory, planning=None, shard_count=1):
        self.index, self.store = compile_in_memory(
            source, planning or Planning(), Timing(), shard_count
        )
        self.directory = directory
        write_tables(tabulate_grid(load_whole_grid(self.index, self.store)), directory)

    def compile_tables(self, **settings):
        changes = proposal.read_proposal(
            self.directory, proposal.update_settings(self.index, settings)
        )
        return proposal.compile_proposal(self.index, changes, self.index.gateways, self.store)

    def set_values(self, table, row, **values):
        path = self.directory / f"{table}.csv"
        rows = pl.read_csv(path, infer_schema=False).to_dicts()
        rows[row] |= values
        pl.DataFrame(rows, infer_schema_length=None).write_csv(path)


@pytest.fixture
def model(tmp_path):
    return ExportedModel(open_grid(PRESET), tmp_path, shard_count=2)


def test_unedited_tables_of_a_preset_give_the_same_bundles(model):
    assert model.compile_tables().list_digests() == model.index.list_digests()


def test_unedited_tables_of_a_three_phase_import_give_the_same_bundles(tmp_path):
    imported = import_cluster_grid(EXAMPLE_NETWORK, GridSpec(), Planning())
    model = ExportedModel(imported.source, tmp_path, imported.planning)
    assert model.index.phase_count == 3
    assert model.compile_tables().list_digests() == model.index.list_digests()


def test_only_a_changed_cap_is_refused_as_watts(model):
    model.set_values("homes", 0, solar_kw="50", export_limit_kw="800")
    model.index = model.compile_tables()
    model.set_values("homes", 0, solar_kw="5")
    model.index = model.compile_tables()

    assert model.compile_tables().list_digests() == model.index.list_digests()
    model.set_values("homes", 0, export_limit_kw="900")
    with pytest.raises(
        InputError, match="home-0 has export_limit_kw = 900, which seems to be in W"
    ):
        model.compile_tables()


def test_tables_as_a_spreadsheet_saves_them_give_the_same_model(model):
    for path in model.directory.iterdir():
        header, *rows = path.read_text().replace(",", ";").replace(".", ",").splitlines()
        path.write_text("\r\n".join(["Title", "", header.upper(), *rows[::-1], ";;"]), "utf-16")
    changes = compare_models(model.index, model.compile_tables(), model.store).changes
    assert changes.is_empty()


def test_name_that_looks_like_a_formula_is_escaped_and_restored(model):
    tables = read_tables(model.directory)
    homes = tables.homes.with_columns(pl.col("name").replace({"home-0": "=1+1", "home-1": "'@x"}))
    write_tables(tables._replace(homes=homes), model.directory)
    assert "\n'=1+1," in (model.directory / "homes.csv").read_text()
    assert read_tables(model.directory).homes.equals(homes)


def test_diff_names_each_change_and_its_effect_on_defaults(model):
    model.set_values("homes", 0, name="new")
    model.set_values("homes", 1, solar_kw="4", export_limit_kw="0.2")
    model.set_values("cells", 0, feeder="feeder-1", bus="bus-0")
    diff = compare_models(model.index, model.compile_tables(timing={"retry_s": 0.4}), model.store)
    lines = list(diff.format_lines(max_name_count=100))
    for heading, detail in [
        ("settings: 1 changed", "  timing.retry_s: 0.5 -> 0.4"),
        ("cells: 1 with another feeder", "  cell-0: feeder-0 -> feeder-1"),
        ("homes: 1 added", "  new"),
        ("homes: 1 removed", "  home-0"),
        ("homes: 1 with another export_limit_kw", "  home-1: none -> 0.2"),
    ]:
        assert lines[lines.index(heading) + 1] == detail
    default = diff.changes.filter(name="home-1", column="default_export_kw")["new"].item()
    assert float(default) == pytest.approx(0.2, abs=0.002)


@pytest.mark.parametrize(
    ("table", "row", "values", "message"),
    [
        ("homes", 0, {"name": "home-1"}, "home-1 appears more than once"),
        ("homes", 0, {"cell": "{x}"}, "home-0 has cell = {x}, which is not in cells.csv"),
        ("homes", 0, {"bus": "x"}, "bus = x, which is not in cell_buses.csv"),
        ("homes", 0, {"bus": None}, "line 2: no value for bus"),
        ("homes", 0, {"solar_kw": "-1"}, "solar_kw of home-0 must be from 0"),
        ("homes", 0, {"solar_kw": "nan"}, "solar_kw of home-0 must be from 0"),
        ("homes", 0, {"solar_kw": "big"}, "line 2: solar_kw = 'big'"),
        ("homes", 0, {"solar_kv": "1"}, "unknown column solar_kv"),
        ("homes", 0, {"solar_kw": "5", "export_limit_kw": "800"}, "seems to be in W"),
        ("homes", 0, {"export_limit_kw": "-"}, "could mean 0 or no limit"),
        ("homes", 0, {"phases": "A"}, "the model is balanced"),
        ("homes", 0, {"lease_class": "slow"}, "use one of direct, polled"),
        ("homes", 0, {"battery_kw": "5", "battery_kwh": None}, "needs both battery_kw"),
        ("cell_buses", 0, {"parent": "bus-1"}, "its parents form a loop"),
        ("cell_buses", 1, {"parent": None}, "only one transformer"),
        ("feeder_buses", 2, {"parent": None}, "bus-2 has no parent, but a feeder has only one"),
        ("cell_buses", 0, {"rating_kva": "1"}, "unsafe before any dispatch: overload"),
        ("cells", 0, {"voltage_ratio": "1.1"}, "unsafe before any dispatch: overvoltage"),
    ],
)
def test_bad_or_unsafe_tables_are_refused(model, table, row, values, message):
    model.set_values(table, row, **values)
    with pytest.raises(InputError, match=message):
        proposal.check_withholding(model.index, model.compile_tables(), model.store)


def test_invalid_setting_is_refused(model):
    with pytest.raises(InputError, match="unknown field `voltage_max`"):
        model.compile_tables(planning={"voltage_max": 1.05})


@pytest.mark.parametrize("whole", [{}, {"load_kw": "1"}])
@pytest.mark.parametrize("column", ["metered_load_kw", "unbalanced_load_kw"])
def test_part_of_a_load_above_the_whole_is_refused(model, column, whole):
    model.set_values("cell_buses", 1, **{column: "2"}, **whole)
    with pytest.raises(InputError, match=f"has {column} = 2.* above load_kw"):
        model.compile_tables()


def test_part_of_zero_needs_no_column_for_the_whole(model):
    model.set_values("cell_buses", 1, metered_load_kw="0")
    lv = load_whole_grid(model.compile_tables(), model.store).lv
    assert lv.fixed_power.shape == lv.metered_power.shape


def test_renewal_that_is_too_long_for_history_is_refused(model):
    timing = {"renewal_s": 32, "envelope_lease_s": 96, "grant_lease_s": 160}
    with pytest.raises(InputError, match="renewal_s must be at most 20 seconds, not 32"):
        model.compile_tables(timing=timing)
