"""A backup reads each checkpoint from its head, while operators go on with their commands."""

import io
import itertools
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from cellvpp.api.client import Client
from cellvpp.api.errors import ApiError
from cellvpp.backup import download
from cellvpp.consensus.blobs import DamagedBlobError, compute_reference
from cellvpp.consensus.storage import DrainFlags
from cellvpp.model.topology import get_role
from cellvpp.protocol.views import GroupStatus
from cellvpp.runtime.wal.format import EXPORTED_SEGMENT, encode_frame
from checks.harness.api import start_fake_cluster
from checks.harness.processes import run_async
from tests.backup.support import create_operator, write_backup


@pytest.fixture
def backup(tmp_path):
    return write_backup(create_operator(tmp_path), tmp_path / "backup")


def create_busy_client(digests):
    """Return a client whose cluster has logged another operation at each read."""
    operation_numbers = itertools.count()

    async def iterate_operations(descending):
        yield next(operation_numbers)

    return SimpleNamespace(
        get_model=AsyncMock(side_effect=[SimpleNamespace(digest=d, change=None) for d in digests]),
        get_checkpoint=AsyncMock(return_value=b"frames"),
        iterate_operations=iterate_operations,
    )


@run_async
async def test_operator_commands_do_not_fail_a_backup(backup):
    client = create_busy_client(["first", "first"])

    assert await download._download_checkpoints(client, backup) == "first"

    groups = [call.args[0] for call in client.get_checkpoint.call_args_list]
    assert sorted(groups) == list(range(len(backup.operator.load_config().placement)))
    roles = [role for role, _ in itertools.groupby(map(get_role, groups))]
    assert roles == ["cell", "dispatcher", "feeder"]


@run_async
async def test_checkpoints_of_two_models_are_refused(backup):
    with pytest.raises(ApiError, match="model keeps being changed"):
        await download._download_checkpoints(create_busy_client(["first", "second"]), backup)


@pytest.mark.parametrize("head", range(3))
@run_async
async def test_head_is_asked_first_and_a_failure_names_the_state_of_its_group(head, monkeypatch):
    async def refuse_export(node_id):
        asked_ids.append(node_id)

    asked_ids = []
    async with start_fake_cluster(3) as cluster, Client(cluster.config) as client:
        status = cluster.nodes[0].get_status()
        groups = [
            GroupStatus(
                id=0,
                role="dispatcher",
                head=head,
                epoch=1,
                replicas=[0, 1, 2],
                state="degraded",
                detail="node 7 down",
            )
        ]
        for node_id, node in enumerate(cluster.nodes):
            monkeypatch.setattr(node, "get_status", lambda: replace(status, groups=groups))
            monkeypatch.setattr(node, "export_group", lambda _, n=node_id: refuse_export(n), False)

        with pytest.raises(ApiError, match="no checkpoint of group 0: node 7 down"):
            await client.get_checkpoint(0)

    assert (asked_ids[0], len(asked_ids)) == (head, 3)


@run_async
async def test_checkpoint_that_ends_at_a_damaged_blob_is_not_accepted(monkeypatch):
    def generate_records(is_damaged):
        yield DrainFlags()
        if is_damaged:
            raise DamagedBlobError(compute_reference(b"reports", False), "a test")

    output = io.BytesIO()
    async with start_fake_cluster() as cluster, Client(cluster.config) as client:
        node, terms = cluster.nodes[0], {"epoch": 1, "replicas": [0], "state": "healthy"}
        group = GroupStatus(id=0, role="dispatcher", head=0, detail="", **terms)
        status = replace(node.get_status(), groups=[group])
        monkeypatch.setattr(node, "get_status", lambda: status)
        node.export_group = AsyncMock(side_effect=map(generate_records, (True, False)))

        with pytest.raises(ApiError) as raised:
            await client.get_checkpoint(0, output)
        await client.get_checkpoint(0, output)

    assert raised.value.is_retryable
    assert output.getvalue() == encode_frame([DrainFlags()], EXPORTED_SEGMENT)
