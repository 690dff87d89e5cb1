"""A cluster in virtual time whose old reports and operations are files.

It starts from `sealed-snapshot.msgpack.zst`, which 0.6.0 wrote: 8,500 reports with every third
sequence, and 600 operations.
"""

import dataclasses
from pathlib import Path

import msgspec
import pytest
import zstandard
from msgspec.structs import replace

from cellvpp.backup.layout import BackupDirectory
from cellvpp.consensus import blobs, checkpoints
from cellvpp.consensus.blobs import list_file_blobs
from cellvpp.consensus.log import Position
from cellvpp.consensus.membership import Membership
from cellvpp.consensus.snapshots import Snapshot
from cellvpp.consensus.storage import WriteBatch, generate_checkpoint
from cellvpp.errors import InputError
from cellvpp.grid.spec import GridSpec
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.entries import Finalised
from cellvpp.protocol.operator_log import OperationPage
from cellvpp.protocol.requests import (
    GetReport,
    ListOperations,
    ListReports,
    PostTarget,
    RecoverGroups,
)
from cellvpp.protocol.views import Report, ReportPage, Status
from cellvpp.runtime.wal.format import EXPORTED_SEGMENT, encode_frame
from cellvpp.runtime.wal.store import LogStore
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from checks.harness.api import create_report
from tests.backup.test_later_changes import Backup
from tests.control.cluster.test_recovery import isolate_nodes, lose_disks, start_all_nodes

FIXTURE = Path(__file__).parents[1] / "format_0_6_0" / "sealed-snapshot.msgpack.zst"
OLD_REPORTS = [
    create_report(sequence, final_mw=None if sequence == 3 else 0.0, rebound_mw=None)
    for sequence in range(3, 25_501, 3)
]
OLDEST = OLD_REPORTS[0]


def create_old_snapshot():
    parts = msgspec.msgpack.decode(zstandard.decompress(FIXTURE.read_bytes()))
    return Snapshot(Position(1, 1), Membership((0, 1, 2)), parts)


@pytest.fixture
def cluster(monkeypatch):
    monkeypatch.setattr(blobs, "MIN_FILE_BYTES", 500)
    monkeypatch.setattr(checkpoints, "MIN_LOG_BYTES", 100_000)
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=24, cells=4, feeders=2)))
    for node in cluster.nodes:
        node.kill()
        node.damage_disk("empty")
        records = list(generate_checkpoint(DISPATCHER_GROUP, 1, create_old_snapshot()))
        LogStore(Path("log"), node.disk).write(WriteBatch(0, records))
        node.start()
    cluster.wait_until_ready()
    wait_until_healthy(cluster)
    return cluster


def wait_until_healthy(cluster):
    for _ in range(120):
        cluster.run_for(1)
        if {group.state for group in cluster.get_status().groups} == {"healthy"}:
            return
    raise TimeoutError(cluster.get_status().groups)


def get_oldest_blob(cluster, node_id):
    return cluster.get_replicated_state(node_id, DISPATCHER_GROUP).archive.create_snapshot()[2]


def damage_oldest_file(cluster, node_id):
    node, digest = cluster.nodes[node_id], get_oldest_blob(cluster, node_id).reference.digest
    node.disk.durable_files[node.process.blobs.get_path(digest)][1000] ^= 1


def repeat_oldest_target(cluster, node_id=None):
    target = PostTarget(OLDEST.request_id, cluster.read_wall_clock(), OLDEST.target_mw)
    return cluster.send_request(target, Report, node_id)


def check_old_state(cluster, expected_reports=OLD_REPORTS):
    reports, cursor = [], 0
    while cursor is not None:
        page = cluster.send_request(ListReports(1000, cursor), ReportPage)
        reports, cursor = reports + page.dispatches, page.next_cursor
    assert reports[:8500] == expected_reports
    assert repeat_oldest_target(cluster) == expected_reports[0]
    operations = cluster.send_request(ListOperations(600), OperationPage).operations
    assert [(each.number, each.arguments["id"]) for each in operations] == [
        (number + 1, number) for number in range(600)
    ]


def replace_every_disk_in_turn(cluster):
    for node_id, node in enumerate(cluster.nodes):
        cluster.kill_node(node_id)
        node.damage_disk("empty")
        node.start()
        wait_until_healthy(cluster)


def test_log_of_0_6_0_moves_into_files_and_survives_a_power_loss(cluster):
    for node_id, node in enumerate(cluster.nodes):
        parts = node.read_durable_state().groups[DISPATCHER_GROUP].snapshot_parts
        assert len(list_file_blobs(parts)) == 5
        assert get_oldest_blob(cluster, node_id).content is None
    lose_disks(cluster, [])
    wait_until_healthy(cluster)
    check_old_state(cluster)


def test_late_final_value_in_a_file_survives_the_replacement_of_every_disk(cluster):
    old_blob = get_oldest_blob(cluster, 0).reference
    [head] = cluster.list_heads(DISPATCHER_GROUP)
    head.context.commit(Finalised(OLDEST.sequence, 1.5, (1.0, 2.0)), lambda: None)
    del head
    for _ in range(170):  # until it is sealed again
        cluster.post_target(-0.001)
    assert get_oldest_blob(cluster, 0).reference != old_blob

    replace_every_disk_in_turn(cluster)

    final = replace(OLDEST, final_mw=1.5, final_range_mw=(1.0, 2.0), final_end_mw=None)
    check_old_state(cluster, [final, *OLD_REPORTS[1:]])


def test_partition_and_failover_during_a_fetch_lose_nothing(cluster):
    head = cluster.find_head_node(DISPATCHER_GROUP)
    follower = cluster.nodes[follower_id := (head + 1) % 3]
    cluster.kill_node(follower_id)
    follower.damage_disk("empty")
    follower.start()
    cluster.wait_until(lambda: any(path.suffix == ".blob" for path in follower.disk.durable_files))
    isolate_nodes(cluster, [head])
    cluster.run_for(10)
    cluster.network.drop_rules.clear()
    wait_until_healthy(cluster)
    cluster.kill_node(head)
    cluster.run_for(5)
    check_old_state(cluster)


def test_read_of_a_damaged_file_is_refused_until_it_is_repaired(cluster):
    head = cluster.find_head_node(DISPATCHER_GROUP)
    damage_oldest_file(cluster, head)
    context, errors = cluster.list_heads(DISPATCHER_GROUP)[0].context, []
    context.settings = dataclasses.replace(context.settings, report_read_error=errors.append)
    assert cluster.send_request(GetReport(OLDEST.sequence), Report).reason == "unavailable"
    assert isinstance(errors[0], blobs.DamagedBlobError)
    cluster.run_for(2)
    assert cluster.find_head_node(DISPATCHER_GROUP) == head
    check_old_state(cluster)


def test_retry_that_meets_a_damaged_file_is_not_dispatched_again(cluster):
    head = cluster.find_head_node(DISPATCHER_GROUP)
    damage_oldest_file(cluster, head)
    assert repeat_oldest_target(cluster, (head + 1) % 3) == OLDEST
    wait_until_healthy(cluster)
    assert get_oldest_blob(cluster, head).read_content()
    check_old_state(cluster)


def test_recovery_from_one_disk_keeps_the_archives(cluster):
    lose_disks(cluster, [1, 2])
    start_all_nodes(cluster)
    cluster.run_for(5)
    cluster.send_request(RecoverGroups([]), Status)
    wait_until_healthy(cluster)
    cluster.kill_node(0)
    cluster.run_for(5)
    check_old_state(cluster)


def write_checkpoint_file(path, records):
    backup = BackupDirectory(path)
    (file := backup.get_checkpoint_file(DISPATCHER_GROUP)).parent.mkdir()
    file.write_bytes(b"".join(encode_frame([record], EXPORTED_SEGMENT) for record in records))
    return backup


@pytest.mark.parametrize("is_from_0_6_0", [False, True])
def test_backup_restores_the_archives(cluster, tmp_path, is_from_0_6_0):
    backup, head = Backup(cluster), cluster.nodes[cluster.find_head_node(DISPATCHER_GROUP)]
    records = head.process.machine.replicas.export_group(DISPATCHER_GROUP)
    if is_from_0_6_0:
        records = generate_checkpoint(DISPATCHER_GROUP, 1, create_old_snapshot())
    checkpoint = write_checkpoint_file(tmp_path, records).read_checkpoint(DISPATCHER_GROUP)
    backup._checkpoints[DISPATCHER_GROUP] = checkpoint
    blobs_in_memory = [
        blob for blob in list_file_blobs(checkpoint.groups[0].snapshot_parts) if blob.content
    ]
    assert all(blob.reference.is_resident for blob in blobs_in_memory)

    backup.restore_until_ready()

    check_old_state(cluster)


@pytest.mark.parametrize("missing_index", [1, -1])
def test_backup_without_a_blob_or_its_end_is_refused(cluster, tmp_path, missing_index):
    head = cluster.nodes[cluster.find_head_node(DISPATCHER_GROUP)]
    records = list(head.process.machine.replicas.export_group(DISPATCHER_GROUP))
    del records[missing_index]
    with pytest.raises(InputError, match="no complete checkpoint of group 0"):
        write_checkpoint_file(tmp_path, records).read_checkpoint(DISPATCHER_GROUP)
