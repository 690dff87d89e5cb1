import numba
import numpy as np
import pytest

from cellvpp.control.shard_model import load_shard_model
from cellvpp.deployment import derived_cache, model_store
from cellvpp.deployment.model_cleanup import delete_unused_files
from cellvpp.deployment.model_store import MIN_SHARED_BYTES, DirectoryStore
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.minimal import MinimalGrid
from cellvpp.model.compiler import compile_model
from cellvpp.model.index import GatewayRange, save_index
from cellvpp.protocol.timing import Timing


@pytest.fixture
def store(tmp_path):
    return DirectoryStore(tmp_path / "model", derived_path=tmp_path / "derived")


class CountingDeriver:
    def __init__(self):
        self.call_count = 0

    def __call__(self, content):
        self.call_count += 1
        source, table = np.frombuffer(content, np.uint8), np.arange(12.0).reshape(3, 4)
        return [
            source[5:9],
            table,
            table,
            table.T,
            table[::-1, 1],
            np.broadcast_to(table[0], (2, 4)),
        ]


def describe_value(value):
    """Return nested lists with the content and the Numba type of each array."""
    if isinstance(value, np.ndarray):
        return [
            numba.typeof(value),
            value.shape,
            value.tolist()
            if not value.dtype.names
            else [value[name].tolist() for name in value.dtype.names],
        ]
    if isinstance(value, tuple | list):
        return [type(value), *map(describe_value, value)]
    if getattr(value, "__dict__", None):
        return [type(value), *map(describe_value, vars(value).items())]
    return value


def test_second_read_maps_equal_arrays_that_are_private_to_it(store):
    digest, derive = store.put(bytes(range(256)) * (MIN_SHARED_BYTES // 256)), CountingDeriver()
    expected = describe_value(CountingDeriver()(store.read(digest)))

    first = store.read_derived(digest, derive)
    assert describe_value(first) == expected
    first[0][:] = first[1][:] = 0
    second = store.read_derived(digest, derive)

    assert (describe_value(second), derive.call_count) == (expected, 1)
    assert second[1] is second[2]
    assert [path.stat().st_size < 2000 for path in store.derived_path.iterdir()] == [True]


def test_arrays_of_zeros_take_no_space_and_stay_distinct(store):
    def derive(_):
        return [np.zeros((2, 50_000)), np.zeros((2, 50_000)), np.full(3, -0.0)]

    first, second, negative_zeros = store.read_derived(store.put(bytes(MIN_SHARED_BYTES)), derive)

    assert describe_value(first) == describe_value(derive(None)[0])
    first[:] = 1
    assert not second.any()
    assert np.signbit(negative_zeros).all()
    assert [path.stat().st_size < 2000 for path in store.derived_path.iterdir()] == [True]


@pytest.mark.parametrize("damage", [lambda _: b"", lambda old: old[:70] + b"x" + old[71:]])
def test_damaged_file_is_replaced(store, damage):
    digest, derive = store.put(bytes(MIN_SHARED_BYTES)), CountingDeriver()
    expected = describe_value(store.read_derived(digest, derive))
    (path,) = store.derived_path.iterdir()
    path.write_bytes(damage(path.read_bytes()))

    assert [describe_value(store.read_derived(digest, derive)) for _ in range(2)] == [expected] * 2
    assert derive.call_count == 2


def test_unwritable_cache_costs_only_the_sharing(store):
    store.derived_path.touch()
    arrays = store.read_derived(store.put(bytes(MIN_SHARED_BYTES)), CountingDeriver())
    assert arrays[1].sum() == 66


@pytest.mark.parametrize("phase_count", [1, 3])
def test_cached_shard_equals_a_built_one_until_the_code_changes(store, phase_count, monkeypatch):
    gateways = [GatewayRange(0, 0, 1)]
    index = compile_model(MinimalGrid(phase_count), Planning(), Timing(), 1, gateways, store)
    expected = describe_value(load_shard_model(index, 0, store))
    monkeypatch.setattr(model_store, "MIN_SHARED_BYTES", 0)
    np.testing.assert_equal(describe_value(load_shard_model(index, 0, store)), expected)
    (old_path,) = store.derived_path.iterdir()

    monkeypatch.setattr(derived_cache, "_compute_code_digest", lambda: "other")
    load_shard_model(index, 0, store)
    (new_path,) = set(store.derived_path.iterdir()) - {old_path}
    monkeypatch.setattr("cellvpp.deployment.model_cleanup.MIN_AGE_S", -1)
    delete_unused_files(store, {save_index(store, index)})
    assert list(store.derived_path.iterdir()) == [new_path]
