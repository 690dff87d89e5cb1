"""A shared inverter and a site's import limit, from `homes.csv` to the homes' true power."""

import numpy as np
import polars as pl
import pytest

from cellvpp.envelopes.study import forecast_network
from cellvpp.errors import InputError
from cellvpp.grid.spec import GridSpec
from cellvpp.model.tables import files
from cellvpp.model.tables.assembly import assemble_grid
from cellvpp.model.tables.tabulation import tabulate_grid
from cellvpp.numerics.arrays import IMPORT
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.model.networks import import_tables, write_tables

HOME_NAMES = ("ash", "birch")  # the first has the rating
DEVICES = {
    name: dict.fromkeys(HOME_NAMES, value)
    for name, value in {"battery_kw": 5, "battery_kwh": 40}.items()
}


def dispatch_homes(directory, target_mw, **ratings_kw):
    columns = {name: {"ash": rating_kw} for name, rating_kw in ratings_kw.items()}
    path = import_tables(directory, **DEVICES, **columns).save(directory)
    cluster = VirtualCluster(Scenario(grid=GridSpec(network=str(path))))
    cluster.wait_until_ready()
    cluster.run_for(20)
    report = cluster.post_target(target_mw)
    cluster.run_for(2)
    return report, cluster.fleet.machine.simulations[0].homes


def test_shared_inverter_bounds_the_dispatched_power(tmp_path):
    _, homes = dispatch_homes(tmp_path, 1.0, inverter_kw=5)

    shared_w, separate_w = homes.equipment.powers.actual_w[:, :2].sum(axis=0)
    assert shared_w == 5000 < 8000 < separate_w


def test_site_import_limit_includes_the_load(tmp_path):
    _, homes = dispatch_homes(tmp_path, -1.0, site_import_limit_kw=4)

    powers, leases = homes.equipment.powers, homes.leases.state
    limited_w, unlimited_w = (powers.load_w - powers.actual_w.sum(axis=0))[:2]
    assert limited_w == pytest.approx(4000, abs=50) and unlimited_w > 5000
    assert leases.default_w[IMPORT, 0] == 0 < leases.default_w[IMPORT, 1]


def test_forecast_leaves_the_site_limit_less_the_load(tmp_path):
    network = write_tables(tmp_path, **DEVICES, site_import_limit_kw={"ash": 4})
    (tmp_path / "loads.csv").write_text("time_s,load_kw\n0,1.5\n1800,0.5\n3600,5")

    homes = [
        envelopes[0] for _, envelopes in forecast_network(network, tmp_path / "loads.csv").rows
    ]

    assert [home.import_limit_kw for home in homes] == [2.5, 3.5, 0]
    assert "import: the connection's contractual cap" in homes[0].binding_constraint


def test_exported_tables_keep_the_ratings(tmp_path):
    grid = import_tables(tmp_path, inverter_kw={"ash": 4.6}, site_import_limit_kw={"birch": 7}).grid

    ratings_kw = assemble_grid(tabulate_grid(grid)).site_ratings

    np.testing.assert_allclose(np.array(ratings_kw)[:, :3], [[4.6, 0, 0], [0, 7, 0]], rtol=1e-6)


@pytest.mark.parametrize("column", ["inverter_kw", "site_import_limit_kw"])
@pytest.mark.parametrize("value", [0, -1, 5000])
def test_invalid_rating_is_refused(tmp_path, column, value):
    with pytest.raises(InputError, match=f"{column} must be above 0"):
        import_tables(tmp_path, **{column: {"ash": value}})


@pytest.mark.parametrize("column", ["inverter_kw", "site_import_limit_kw"])
def test_rating_of_zero_in_exported_tables_is_refused(tmp_path, column):
    tables = tabulate_grid(import_tables(tmp_path).grid)
    homes = tables.homes.with_columns(pl.lit(0.0).alias(column))
    (directory := tmp_path / "exported").mkdir()
    files.write_tables(tables._replace(homes=homes), directory)

    with pytest.raises(InputError, match=f"{column} of ash must be from 0.001"):
        files.read_tables(directory)
