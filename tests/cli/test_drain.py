import asyncio

import msgspec

from cellvpp.protocol.requests import Refusal
from checks.harness.api import start_fake_cluster
from checks.harness.processes import run_async, run_cli, wait_until


@run_async
async def test_drain_succeeds_once_a_starting_node_is_counted(tmp_path):
    async with start_fake_cluster() as cluster:
        [node] = cluster.nodes
        node.refusal = Refusal("conflict", "draining node 2 would leave 2 reachable nodes")
        (tmp_path / "client.json").write_bytes(msgspec.json.encode(cluster.config))
        command = asyncio.create_task(
            asyncio.to_thread(run_cli, "drain", 2, "--data-dir", tmp_path)
        )
        await wait_until(lambda: node.requests)
        node.refusal = None
        assert await command == 0
