import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import pytest

from cellvpp.consensus.messages import Append
from cellvpp.consensus.storage import RecoveredState
from cellvpp.control.host import model_catalog
from cellvpp.control.host.settings import NodeInfo
from cellvpp.control.node import ControlNode
from cellvpp.control.shard_model import load_shard_model
from cellvpp.control.warm_up import create_node
from cellvpp.errors import InputError, ProtocolError
from checks.harness.processes import TIMEOUT_S, block_until

DISPATCHER_GROUP, FEEDER_GROUP, CELL_GROUP, UNKNOWN_GROUP = range(4)
TICK_TIMES_S = itertools.count(0.0)


@pytest.fixture
def added_node():
    settings = replace(create_node(1).settings, node_id=1, nodes=[NodeInfo(1, "", "", "")])
    with ThreadPoolExecutor(1) as executor:
        yield ControlNode(settings, RecoveredState(), 0.0, run_job=executor.submit)


def send_probe(node, group):
    """Return whether `node` has a replica of `group` after a leader's probe."""
    now_s = next(TICK_TIMES_S)
    node.advance(now_s)  # a tick admits one new replica
    node.receive_from_node(0, Append(group, 1, 0, 0, (), 0), now_s)
    return group in node.role_replicas


def test_replica_is_created_only_after_its_model_is_loaded_once(added_node, monkeypatch):
    may_finish, loaded_shards = threading.Event(), []

    def load_slowly(index, shard_id, store):
        may_finish.wait(TIMEOUT_S)
        loaded_shards.append(shard_id)
        return load_shard_model(index, shard_id, store)

    monkeypatch.setattr(model_catalog, "load_shard_model", load_slowly)
    assert not any(send_probe(added_node, group) for group in (FEEDER_GROUP, CELL_GROUP))
    assert send_probe(added_node, DISPATCHER_GROUP)
    with pytest.raises(ProtocolError, match="no group"):
        send_probe(added_node, UNKNOWN_GROUP)
    may_finish.set()
    block_until(lambda: send_probe(added_node, CELL_GROUP))
    assert send_probe(added_node, FEEDER_GROUP)
    assert loaded_shards == [0]


def test_error_of_a_load_is_raised_on_the_polling_thread(added_node, monkeypatch):
    monkeypatch.setattr(model_catalog, "load_shard_model", lambda *_: 1 / 0)
    with pytest.raises(InputError, match="version 1: division by zero"):
        block_until(lambda: send_probe(added_node, CELL_GROUP))


def test_load_that_runs_out_of_memory_is_not_bad_input(added_node, monkeypatch):
    monkeypatch.setattr(model_catalog, "load_shard_model", lambda *_: bytearray(1 << 62))
    with pytest.raises(MemoryError):
        block_until(lambda: send_probe(added_node, CELL_GROUP))
