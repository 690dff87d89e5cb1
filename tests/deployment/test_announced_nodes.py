import asyncio

from msgspec.structs import replace

from cellvpp.deployment.announced_nodes import AnnouncedNodes
from cellvpp.deployment.cluster_directory import ClusterDirectory
from checks.harness.processes import run_async, wait_until
from tests.runtime.support import GATEWAY, run_init


@run_async
async def test_stored_node_is_dialled_only_while_its_cluster_file_lacks_it(tmp_path):
    assert run_init(tmp_path, [{"name": "north", "nodes": 6, "fleets": 1}]) == 0
    directory = ClusterDirectory(tmp_path / "operator")
    grown = directory.load_config()
    original, added = replace(grown, nodes=grown.nodes[:5]), grown.nodes[5].listener

    def load_addresses(config):
        return list(AnnouncedNodes(directory, config, GATEWAY).addresses.values())

    announced_nodes = AnnouncedNodes(directory, original, GATEWAY)
    announced_nodes.add_node(added)
    writer = asyncio.create_task(announced_nodes.store_changes())
    await wait_until(lambda: load_addresses(original) == [added])
    writer.cancel()
    assert load_addresses(replace(grown, revoked_nodes=(5,))) == []
    assert load_addresses(replace(original, cluster_id="other")) == []
    (directory.path / "gateway-0.nodes.toml").write_bytes(bytes(10))
    assert load_addresses(original) == []
