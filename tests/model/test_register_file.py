from pathlib import Path

import pytest
from msgspec.structs import replace
from polars.testing import assert_frame_equal

from cellvpp.envelopes.planning import Planning
from cellvpp.errors import InputError
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.model.build.network_import import import_cluster_grid
from cellvpp.model.proposal import ModelSettings, read_proposal
from cellvpp.model.register import get_register
from cellvpp.model.tables.register_file import apply_register
from cellvpp.model.tables.tabulation import tabulate_grid
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.scenario import load_scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.grid.support import copy_example
from tests.model.build.test_preparation import prepare_network

CASES = Path(__file__).parents[1] / "grid/importers/cases/opendss"
HOMES = "name,bus,solar_kw\nAsh,mill-1,3\nBirch,mill-1,4\nCedar,mill-1,\n"
REGISTER = "name,solar_kw,export_limit_kw,lease_class\nbirch,,,\nCedar,6.6,5,polled\n"


@pytest.fixture
def network(tmp_path):
    network = copy_example(tmp_path)
    (network / "homes.csv").write_text(HOMES)
    return network


def import_register(network, content):
    (path := network.parent / "register.csv").write_bytes(content)
    return get_register(open_grid(prepare_network(network, register=str(path))[0]).build(range(1)))


@pytest.mark.parametrize("text", ["n/a", "NA"])
def test_unknown_rating_in_a_register_is_refused(network, text):
    with pytest.raises(InputError, match=f"line 2: solar_kw = '{text}' could mean none or unknown"):
        import_register(network, f"name,solar_kw\nAsh,{text}\n".encode())


@pytest.mark.parametrize(
    "content",
    [
        REGISTER.encode(),
        REGISTER.replace("\n", "\r\n").encode("utf-8-sig"),
        REGISTER.replace(",", ";").replace(".", ",").replace("name", "Name").encode(),
        REGISTER.replace(",", "\t").encode("utf-16"),
    ],
)
def test_register_replaces_the_values_of_the_homes_that_it_names(network, content):
    register = import_register(network, content)
    assert register.solar_w.tolist() == [3000, 0, 6600]
    assert register.is_polled.tolist() == [False, False, True]
    assert (register.cap_w[0] == 5000).tolist() == [False, False, True]


def test_no_default_devices_are_drawn_beside_a_register(network):
    (network / "homes.csv").write_text("name,bus\n" + "".join(f"{i},mill-1\n" for i in range(30)))
    register = import_register(network, b"name,solar_kw,site_import_limit_kw\n7,5,14\n")
    assert register.installed_w.sum() == register.solar_w[7] == 5000


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("name,solar_kw\nElm,5\nFir,5\n", r"register.csv: Elm is no home .* \(and 1 more names\)"),
        ("name,solar_kw\nAsh,5\nASH,6\n", "register.csv: Ash appears more than once"),
        ("name,bus\nAsh,mill-0\n", "unknown column bus"),
        ("name,solar_kw\nAsh,5000\n", "solar_kw of Ash must be from 0 to"),
        ("name,export_limit_kw\nAsh,500\n", "register.csv: Ash has export_limit_kw = 500"),
        ("name,battery_kw\nAsh,5\n", "register.csv: Ash needs both battery_kw and battery_kwh"),
        ("name,lease_class\nAsh,slow\n", "register.csv: Ash has lease_class = slow"),
        ("name,solar_kw\n", "no rows"),
        ("solar_kw\n5\n", "name"),
    ],
)
def test_invalid_register_is_refused(network, content, message):
    with pytest.raises(InputError, match=message):
        import_register(network, content.encode())


def test_register_leaves_the_network_unchanged(tmp_path):
    path = CASES / "compensated-feeder.dss"
    grid = import_cluster_grid(path, GridSpec(network=str(path)), Planning()).source.grid
    (tmp_path / "register.csv").write_text(f"name\n{grid.get_home_name(0)}\n")
    tables = tabulate_grid(apply_register(grid, tmp_path / "register.csv"))
    for actual, expected in zip(tables, tabulate_grid(grid), strict=True):
        assert_frame_equal(actual, expected)


def test_model_change_takes_a_register_only_with_a_network_file(network):
    (path := network.parent / "register.csv").write_text(REGISTER)
    settings = ModelSettings(Planning(), Timing())
    assert read_proposal(network, settings, path).source.grid.homes.solar_w[2] == 6600
    with pytest.raises(InputError, match="a register needs a network file"):
        read_proposal(None, settings, path)


def test_home_is_polled_from_the_first_start(network):
    (network.parent / "register.csv").write_text(REGISTER)
    (path := network.parent / "scenario.toml").write_text(
        f'[grid]\nnetwork = "{network.name}"\nregister = "register.csv"\n[timing.polled]\n'
        "lease_s = 30\nrenewal_s = 10\n"
    )
    scenario = load_scenario(path)
    spec, _ = prepare_network(network, register=scenario.grid.register)
    cluster = VirtualCluster(replace(scenario, grid=spec))
    cluster.wait_until_ready()
    [head] = cluster.list_heads(cluster.topology.shards[0].cell_group)
    assert head.model.register.is_polled.tolist() == [False, False, True]
