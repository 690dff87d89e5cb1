import pytest

from cellvpp.envelopes.study import study_network
from cellvpp.errors import InputError
from cellvpp.grid.model import NO_CAP
from cellvpp.grid.spec import GridSpec
from cellvpp.model.register import get_register
from cellvpp.protocol.requests import GetCell, GetFeeder, GetHome, ListFeeders
from cellvpp.protocol.views import CellView, FeederTable, FeederView, HomeView
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.model.networks import import_tables, write_tables

CAPS = {"export_limit_kw": {"ash": 2, "birch": 0}, "import_limit_kw": {"ash": 0.4}}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("network")
    path = import_tables(directory, opt_out={"elm": "Yes"}, **CAPS).save(directory)
    cluster = VirtualCluster(Scenario(grid=GridSpec(network=str(path))), shard_count=2)
    cluster.wait_until_ready()
    cluster.run_for(12)
    return cluster


def test_caps_bound_leases_and_defaults(cluster):
    ash, birch, cedar = (cluster.send_request(GetHome(home), HomeView) for home in range(3))
    assert ash.envelope.export_limit_w == ash.register.export_cap_w == 2000
    assert ash.binding_constraint == "export: the connection's contractual cap"
    assert 0 < ash.default.import_limit_w <= ash.envelope.import_limit_w <= 400
    assert birch.envelope.export_limit_w == birch.default.export_limit_w == 0
    assert cedar.register.export_cap_w is None
    assert cedar.envelope.export_limit_w > 4000


def test_home_that_opted_out_has_a_lease_and_no_setpoint(cluster):
    cluster.post_target(-1.0)  # beyond the offers, so that homes also get an allowance
    elm, fir = cluster.send_request(GetCell(2), CellView).homes
    assert elm.lease and elm.envelope.export_limit_w > elm.default.export_limit_w
    assert not any(elm.setpoints_w.values())
    assert fir.setpoints_w["solar"] < 0


def test_views_show_the_names_of_the_tables(cluster):
    table = cluster.send_request(ListFeeders(), FeederTable)
    assert (table.id, table.name) == ([0, 1], ["north", "south"])
    feeder = cluster.send_request(GetFeeder(1), FeederView)
    assert [feeder.name, *(cell.name for cell in feeder.cells)] == ["south", "harbour", "quay"]
    cell = cluster.send_request(GetCell(3), CellView)
    (home,) = cell.homes
    assert (cell.name, cell.feeder_name) == (home.cell_name, home.feeder_name) == ("quay", "south")
    assert (home.name, home.bus, home.phases) == ("Straße 1", "quay bus", "ABC")


def test_study_keeps_to_the_caps(tmp_path):
    envelopes = study_network(write_tables(tmp_path, **CAPS)).envelopes
    assert [envelope.export_limit_kw for envelope in envelopes[:3]] == [2, 0, 10]
    assert envelopes[0].import_limit_kw == 0.4


def test_blank_cells_give_the_default_terms(tmp_path):
    source = import_tables(tmp_path, **{"Lease Class": {"birch": "POLLED"}})
    register = get_register(source.grid)
    assert register.is_polled.nonzero()[0].tolist() == [1]
    assert (register.cap_w == NO_CAP).all() and not register.is_opted_out.any()


@pytest.mark.parametrize(
    ("column", "value", "message"),
    [
        ("export_limit_kw", -5, "export_limit_kw must be from 0"),
        ("import_limit_kw", 1e9, "import_limit_kw must be from 0"),
        ("opt_out", "maybe", "opt_out must be yes or no"),
        ("lease_class", "slow", "lease_class must be direct or polled"),
        ("gateway", 1.5, "gateway must be a gateway's id"),
        ("export_cap_kw", 5, "the table has no export_limit_kw"),
        ("max_export_kw", 5, "the table has no export_limit_kw"),
    ],
)
def test_invalid_term_is_refused(tmp_path, column, value, message):
    with pytest.raises(InputError, match=message):
        import_tables(tmp_path, **{column: {"ash": value}})
