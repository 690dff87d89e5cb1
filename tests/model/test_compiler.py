import os

import numpy as np
import pytest

from cellvpp.deployment.model_store import DirectoryStore
from cellvpp.envelopes.planning import Planning
from cellvpp.errors import InputError
from cellvpp.grid.ids import AXES
from cellvpp.grid.minimal import MinimalGrid
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.grid.stored import StoredGrid
from cellvpp.model import bundle, compiler, shard_compiler
from cellvpp.model.build.assembly import build_models
from cellvpp.model.bundle import load_bundle, load_grid
from cellvpp.model.compiler import (
    compile_in_memory,
    compile_model,
    compile_next_version,
    export_grid,
    load_whole_grid,
)
from cellvpp.model.directory import NameSearch
from cellvpp.model.index import GatewayRange, load_index, save_index
from cellvpp.model.matching import match_ids
from cellvpp.model.parallel import map_in_processes
from cellvpp.model.store import MemoryStore
from cellvpp.protocol.timing import LeaseClass, Timing
from tests.model.networks import VILLAGE, import_tables

PLANNING, TIMING = Planning(), Timing()
PRESET = open_grid(GridSpec(homes=240, cells=12, feeders=6))


def compile_change(previous, store, source, planning=PLANNING, timing=TIMING):
    index = compile_next_version(previous, source, planning, timing, previous.gateways, store)
    return load_index(store, save_index(store, index))


def get_ids_by_name(index, store):
    grid = load_whole_grid(index, store)
    assert grid.ids == index.ids
    assert np.array_equal(grid.lv.connection_start, index.layout.home_start)
    assert np.array_equal(grid.mv.connection_start, index.layout.cell_start)
    return {
        name.decode(): element_id
        for axis, ids in zip(AXES, grid.ids, strict=True)
        for name, element_id in zip(grid.list_names(axis), ids, strict=True)
    }


def list_changed_shards(first, second):
    pairs = zip(first.shards, second.shards, strict=True)
    return [old.id for old, new in pairs if old.bundle_digest != new.bundle_digest]


@pytest.fixture
def village(tmp_path):
    return compile_in_memory(import_tables(tmp_path), PLANNING, TIMING, 2, gateway_count=2)


@pytest.mark.parametrize("source", [PRESET, MinimalGrid(3)])
def test_bundle_has_the_arrays_of_a_direct_build(source):
    index, store = compile_in_memory(source, PLANNING, TIMING)
    loaded = load_bundle(store, index.shards[0].bundle_digest).create_models()
    built = build_models(source.build(range(len(index.ids.feeders))), PLANNING)
    for model, expected in zip(loaded, built, strict=True):
        np.testing.assert_equal(model.arrays, expected.arrays)


def test_worker_processes_give_the_same_digests(tmp_path):
    expected, _ = compile_in_memory(PRESET, PLANNING, TIMING, 2)
    store = DirectoryStore(tmp_path)
    index = compile_model(
        PRESET, PLANNING, TIMING, 2, expected.gateways, store, map_jobs=map_in_processes
    )
    assert index.list_digests() == expected.list_digests()
    assert all(digest in store for digest in index.list_digests())


def test_preset_has_names_and_ids_without_storing_them():
    index, store = compile_in_memory(PRESET, PLANNING, TIMING, 3)
    assert list(index.ids.homes) == list(range(240))
    grid = load_grid(store, index.shards[-1].bundle_digest)
    assert not any(map(len, grid.names))
    assert (grid.get_home_name(-1), grid.get_cell_name(-1)) == ("home-239", "cell-11")
    search = NameSearch(store)
    assert search.find_by_name(index, "cells", "Cell-11") == {11: "cell-11"}
    assert search.find_by_name(index, "homes", "home-240") == {}


def test_only_the_changed_shard_of_an_exported_preset_gets_a_new_bundle(tmp_path, monkeypatch):
    first, store = compile_in_memory(PRESET, PLANNING, TIMING, 3)
    grid = export_grid(first, store).grid
    grid.homes.solar_w[first.shards[1].homes[0]] += 1000
    built = []
    build_bundle = shard_compiler.build_bundle
    monkeypatch.setattr(
        shard_compiler,
        "build_bundle",
        lambda grid, planning: built.append(grid.first_home) or build_bundle(grid, planning),
    )
    second = compile_change(first, store, StoredGrid.load(StoredGrid(grid).save(tmp_path)))
    assert built == [first.shards[1].homes[0]]
    assert list_changed_shards(first, second) == [1]
    assert (second.version, second.ids) == (2, first.ids)
    assert second.directory_digest == first.directory_digest
    assert np.array_equal(second.layout.position_km, first.layout.position_km)


def test_planning_values_change_every_bundle_and_timing_values_none(village):
    first, store = village
    second = compile_change(first, store, None, timing=Timing(retry_s=0.25))
    assert (second.timing.retry_s, list_changed_shards(first, second)) == (0.25, [])
    third = compile_change(second, store, None, Planning(default_export_kw=0.5))
    for shard in third.shards:
        export_w = load_bundle(store, shard.bundle_digest).cell_arrays.default_limits_w[0]
        assert 450 < export_w.min() <= export_w.max() <= 500


def test_ids_survive_reordering_and_moves_and_are_never_reused(village, tmp_path):
    first, store = village
    expected = get_ids_by_name(first, store)
    changed = {
        "east": {"farm": ["oak"]},
        "south": {"school": ["cedar"], "harbour": ["fir", "pine", "elm"]},
        "north": {"mill": ["birch", "ash"]},
    }
    second = compile_change(first, store, import_tables(tmp_path, changed))
    del expected["quay"], expected["Straße 1"]
    assert get_ids_by_name(second, store) == expected | {"east": 2, "farm": 4, "oak": 6, "pine": 7}
    assert second.feeder_names == ("north", "east", "south")
    assert [index.find_shard("cells", expected["school"]).id for index in (first, second)] == [0, 1]
    assert [shard.gateway_ids for shard in second.shards] == [(0,), (1,)]
    assert second.find_shard("homes", 5) is None

    third = compile_change(second, store, import_tables(tmp_path))
    assert get_ids_by_name(third, store) == expected | {"quay": 5, "Straße 1": 8}
    search = NameSearch(store)
    found = [search.find_by_name(index, "homes", "STRASSE 1") for index in (first, second, third)]
    assert found == [{5: "Straße 1"}, {}, {8: "Straße 1"}]
    assert search.find_by_name(third, "homes", "home-0") == {}


def test_renamed_transformer_and_source_keep_their_ids(village, tmp_path):
    first, store = village
    renamed = {"hill": {"T1": ["ash", "birch"], "T2": ["cedar"]}, "south": VILLAGE["south"]}
    second = compile_change(first, store, import_tables(tmp_path, renamed))
    assert (second.ids, second.next_ids) == (first.ids, first.next_ids)
    assert list_changed_shards(first, second) == [0]


MILL, SCHOOL = ({name: homes} for name, homes in VILLAGE["north"].items())
SOUTH = {"south": VILLAGE["south"]}


@pytest.mark.parametrize(
    ("feeders", "message"),
    [
        ({"east": SCHOOL, "hill": MILL} | SOUTH, "north may have been renamed to east or hill"),
        (
            {"north": {"T1": ["ash"], "T2": ["birch"]} | SCHOOL} | SOUTH,
            "mill may have been renamed to T1 or T2",
        ),
        (
            {"north": {"T1": ["ash", "birch", "cedar"]}} | SOUTH,
            "mill or school may have been renamed to T1",
        ),
        (
            {"north": VILLAGE["south"], "south": VILLAGE["north"]},
            "south may have been renamed to north",
        ),
        (
            {"hill": VILLAGE["north"], "north": {"farm": ["oak"]}} | SOUTH,
            "north may have been renamed to hill",
        ),
    ],
    ids=["split-feeder", "split-cell", "merged-cells", "exchanged-names", "reused-name"],
)
def test_ambiguous_rename_is_refused(village, tmp_path, feeders, message):
    with pytest.raises(InputError, match=message):
        compile_change(*village, import_tables(tmp_path, feeders))


def test_feeder_that_is_renamed_and_then_split_keeps_its_id(village, tmp_path):
    index, store = village
    expected_id = get_ids_by_name(index, store)["north"]
    for feeders in ({"hill": VILLAGE["north"]}, {"east": SCHOOL, "hill": MILL}):
        index = compile_change(index, store, import_tables(tmp_path, feeders | SOUTH))
    assert get_ids_by_name(index, store)["hill"] == expected_id


def test_shard_without_a_feeder_is_refused(village, tmp_path):
    with pytest.raises(InputError, match=r"shard 0 would have no feeder.*north"):
        compile_change(*village, import_tables(tmp_path, {"south": VILLAGE["south"]}))


def test_name_that_the_active_version_repeats_can_be_corrected(village):
    index, _ = village
    grid, previous = export_grid(*village).grid, export_grid(*village).grid
    previous.names.homes[1] = previous.names.homes[0]

    ids, _ = match_ids(grid, previous, index.next_ids)

    assert min(np.asarray(ids.homes)[:2]) >= index.next_ids[-1]
    assert np.asarray(ids.homes)[2:].tolist() == np.asarray(previous.ids.homes)[2:].tolist()


def test_repeated_name_is_refused(village):
    grid = export_grid(*village).grid
    grid.names.homes[1] = b"ash"
    with pytest.raises(InputError, match="2 homes are named ash"):
        compile_change(*village, StoredGrid(grid))


def test_gateway_column_overrides_the_ranges_of_external_gateways(tmp_path):
    gateways, store = [GatewayRange(0, 0, 2), GatewayRange(1, 2, 2)], MemoryStore()
    source = import_tables(tmp_path, gateway={"birch": 1})
    first = compile_model(source, PLANNING, TIMING, 1, gateways, store)
    assert load_whole_grid(first, store).contracts.gateway.tolist() == [0, 1, 0, 1, 1, 1]
    with pytest.raises(InputError, match="home ash has gateway = 2"):
        compile_change(first, store, import_tables(tmp_path, gateway={"ash": 2}))
    with pytest.raises(InputError, match="home oak has no gateway"):
        compile_change(first, store, import_tables(tmp_path, VILLAGE | {"east": {"farm": ["oak"]}}))


def test_later_compiler_recompiles_the_grid_and_an_earlier_one_refuses_it(village, monkeypatch):
    first, store = village
    for module in (bundle, compiler, shard_compiler):
        monkeypatch.setattr(module, "COMPILER_VERSION", first.compiler_version + 1)
    second = compile_change(first, store, None)
    assert load_bundle(store, second.shards[0].bundle_digest).grid.get_home_name(0) == "ash"
    assert get_ids_by_name(second, store) == get_ids_by_name(first, store)
    monkeypatch.undo()
    with pytest.raises(InputError, match="has compiler version"):
        load_bundle(store, second.shards[0].bundle_digest)


def test_polled_home_gets_the_default_timing_of_its_class(village, tmp_path):
    source = import_tables(tmp_path, lease_class={"ash": "polled"})
    assert compile_change(*village, source).timing.polled == LeaseClass()


def test_workers_yield_the_processor_to_the_nodes_of_their_host(monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {0, 1})
    assert map_in_processes(os.nice, [0, 0]) == [min(os.nice(0) + 10, 19)] * 2
