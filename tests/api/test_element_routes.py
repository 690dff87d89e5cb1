"""The routes that find elements, or that restrict a list to one."""

import asyncio
import json
from itertools import chain
from types import SimpleNamespace

import pytest

from cellvpp.api.element_filter import ElementFilter
from cellvpp.api.endpoint import Call
from cellvpp.api.errors import ApiError
from cellvpp.api.routes import limits, names, unresponsive
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.ids import AXES
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.model import directory
from cellvpp.model.compiler import compile_in_memory
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.field_events import UnresponsiveDevices
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.targets import DeskTable, Target
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from tests.control.limits.test_enforcement import set_limit
from tests.model.networks import import_tables


def call_handler(handler, services, parameters):
    return json.loads(asyncio.run(handler(Call(services, parameters, None, {}, None))).body)


@pytest.fixture
def named_services(tmp_path, monkeypatch):
    monkeypatch.setattr(directory, "_SCAN_BLOCK_LENGTH", 2)
    network = {"Hill": {"Hill Top": ["1 Hill Road", "2 Hill Road", "0", "Straße 1", "3 HILL Road"]}}
    index, store = compile_in_memory(import_tables(tmp_path, network), Planning(), Timing())
    backend = SimpleNamespace(
        name_search=directory.NameSearch(store), get_topology=lambda: SimpleNamespace(index=index)
    )
    return SimpleNamespace(backend=backend, name_scans=asyncio.Semaphore())


@pytest.mark.parametrize(
    ("text", "limit", "exact", "partial"),
    [
        (" hill road ", 9, [], ["1 Hill Road", "2 Hill Road", "3 HILL Road"]),
        ("hill", 2, ["Hill"], ["Hill Top", "1 Hill Road"]),
        ("hill", 0, ["Hill"], []),
        ("STRASSE", 9, [], ["Straße 1"]),
        ("Cell 0", 9, ["Hill Top"], []),
        ("Cell 1", 9, [], []),
        ("0", 9, ["Hill", "Hill Top", "1 Hill Road", "0"], []),
        ("id:0", 9, ["Hill", "Hill Top", "1 Hill Road"], []),
        ("name:0", 9, ["0"], []),
        (str(2**32), 9, [], []),
    ],
)
def test_search_finds_ids_names_and_parts_of_names(named_services, text, limit, exact, partial):
    result = call_handler(
        names.search_elements, named_services, names.SearchParameters(text, limit)
    )
    assert [[match["name"] for match in matches] for matches in result.values()] == [exact, partial]


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("OME-14", ["home-14", *(f"home-14{digit}" for digit in range(4))]),
        ("eeder", ["feeder-0", "feeder-1"]),
        ("-01", []),
        ("14", []),
    ],
)
def test_search_finds_parts_of_generated_names(text, expected):
    source = open_grid(GridSpec(homes=144, cells=4, feeders=2))
    index, store = compile_in_memory(source, Planning(), Timing())

    blocks = (directory.NameSearch(store).scan_names(index, axis, text) for axis in AXES)

    assert [name for block in chain(*blocks) for name in block.values()] == expected


def test_search_beyond_the_concurrency_limit_is_refused(named_services):
    named_services.name_scans = asyncio.Semaphore(0)
    with pytest.raises(ApiError, match="searches are in progress"):
        call_handler(names.search_elements, named_services, names.SearchParameters("hill"))


def test_names_omit_unknown_ids(named_services):
    parameters = names.IdListParameters("homes", f"3,5,{2**32}")
    assert call_handler(names.list_names, named_services, parameters) == {
        "elements": [{"id": 3, "name": "Straße 1"}]
    }


@pytest.fixture(scope="module")
def cluster():
    scenario = Scenario(
        grid=GridSpec(homes=1200, cells=8, feeders=4),
        field=FieldSettings(battery_state_of_charge=0.6),
        desk=DeskTable(targets=(Target(0, 0.4),)),
        events=[UnresponsiveDevices(at_s=0, fraction=0.3)],
    )
    cluster = VirtualRun(VirtualCluster(scenario, shard_count=2)).cluster
    cluster.run_for(100)
    return cluster


@pytest.fixture
def services(cluster):
    async def submit(request):
        responses = []
        cluster.submit_request(0, request, responses.append)
        cluster.wait_until(lambda: responses)
        return responses[0]

    backend = SimpleNamespace(submit=submit, get_topology=lambda: cluster.topology)
    return SimpleNamespace(backend=backend, reads=backend)


def list_devices(services, **element):
    devices, cursor = [], 0
    while cursor is not None:
        parameters = unresponsive.UnresponsiveParameters(limit=3, cursor=cursor, **element)
        page = call_handler(unresponsive.list_unresponsive_devices, services, parameters)
        devices, cursor = devices + page["devices"], page["next_cursor"]
    return devices


def test_element_filters_partition_the_unresponsive_devices(services):
    devices = list_devices(services)
    by_feeder = [list_devices(services, feeder=feeder) for feeder in range(4)]
    assert all(by_feeder) and [device for part in by_feeder for device in part] == devices
    homes = {device["home"] + offset for device in devices[:-1:8] for offset in (0, 1)}
    for field, ids in (("cell", range(8)), ("home", homes)):
        for element_id in ids:
            expected = [device for device in devices if device[field] == element_id]
            assert list_devices(services, **{field: element_id}) == expected
    with pytest.raises(ApiError, match="there is no home 1200"):
        list_devices(services, home=1200)
    with pytest.raises(ValueError, match="at most one"):
        list_devices(services, home=0, cell=0)


def test_element_filter_selects_the_limits_above_and_below_it(cluster, services):
    set_limit(cluster, "feeder", feeders=(0,), export_limit_mw=9)
    set_limit(cluster, "cell", cells=(7,), export_limit_mw=9)
    set_limit(cluster, "home", homes=(1199,), export_limit_mw=9)
    for element, expected in (
        ({"home": 0}, ["feeder"]),
        ({"feeder": 1}, []),
        ({"feeder": 3}, ["cell", "home"]),
        ({"home": 1198}, ["cell"]),
    ):
        result = call_handler(limits.list_limits, services, ElementFilter(**element))
        assert [limit["name"] for limit in result["limits"]] == expected
