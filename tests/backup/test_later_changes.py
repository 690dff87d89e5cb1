"""A restore in virtual time, after the lost cluster applied a model that the backup lacks."""

import copy
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np
import pytest

from cellvpp.api.model_changes import format_progress
from cellvpp.audit.records import Violation
from cellvpp.backup.restore import restore_logs
from cellvpp.consensus.storage import RecoveredState
from cellvpp.envelopes.safety.grants import BAND
from cellvpp.grid.spec import GridSpec
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.gateway_frames import OFFLINE
from cellvpp.runtime.wal.store import LogStore
from cellvpp.simulator.field_events import FieldLink
from cellvpp.simulator.virtual.model_player import upload_model
from tests.control.model_change.support import (
    apply_change,
    compile_change,
    get_model,
    list_faults,
    start_change,
    start_cluster,
    wait_for_stage,
)

TARGET_MW = -0.02


class Backup:
    def __init__(self, cluster, year=2030, hour=0):
        self._started_at = datetime(year, 1, 1, hour, tzinfo=UTC)
        self._cluster, self._created_s, self._checkpoints = cluster, cluster.loop.now_s, []
        for group in range(cluster.topology.group_count):
            self._checkpoints.append(state := RecoveredState())
            node = cluster.nodes[cluster.find_head_node(group)]
            for record in node.process.machine.replicas.export_group(group):
                state.replay_record(copy.deepcopy(record))

    def replace_every_disk(self, extra_age=timedelta()):
        cluster, logs = self._cluster, {}
        created_at = self._started_at + timedelta(seconds=self._created_s)
        for node_id, node in enumerate(cluster.nodes):
            cluster.kill_node(node_id)
            node.damage_disk("empty")
            logs[node_id] = LogStore(Path("log"), node.disk)
        now = created_at + timedelta(seconds=cluster.loop.now_s - self._created_s) + extra_age
        store, digest = cluster.settings.store, cluster.settings.topology.index.digest
        index = restore_logs(self._checkpoints.__getitem__, store, digest, logs, created_at, now)
        upload_model(cluster, index)
        for node in cluster.nodes:
            node.start()

    def restore_until_ready(self, extra_age=timedelta()):
        self.replace_every_disk(extra_age)
        self._cluster.run_for(self._cluster.scenario.timing.lease_expiry_s)
        self._cluster.wait_until_ready()
        self._cluster.run_for(8)


def check_dispatch(cluster):
    """Return the sequence of a target that the homes deliver."""
    report = cluster.post_target(TARGET_MW)
    assert report.delivered_mw == pytest.approx(TARGET_MW, rel=0.05)
    assert report.unavailable_cell_count == 0
    return report.sequence


def get_group_states(cluster):
    statuses = [node.process.machine.cluster.get_status() for node in cluster.nodes]
    return {(group.state, group.detail) for status in statuses for group in status.groups}


def test_status_counts_down_the_wait_for_old_leases():
    cluster = start_cluster(is_watched=False)
    Backup(cluster).replace_every_disk()

    for duration_s, remaining_s in ((9, 50), (45, 5)):
        cluster.run_for(duration_s)
        detail = f"leases that its log lacks may be live for another {remaining_s} s"
        assert get_group_states(cluster) == {("recovering", detail)}
    cluster.run_for(10)
    assert get_group_states(cluster) == {("healthy", "")}


def test_no_model_version_of_the_lost_cluster_is_reused():
    cluster = start_cluster(is_watched=False)
    backup, versions = Backup(cluster), []
    for _ in range(2):
        versions.append(apply_change(cluster, moved_cells=1).version)
        cluster.run_for(20)
        backup.replace_every_disk()
        cluster.run_for(cluster.scenario.timing.lease_expiry_s)
        cluster.wait_until_ready()
        versions.append(get_model(cluster).version)

    assert (np.diff(versions) > 0).all()
    assert cluster.fleet.machine.index.version == versions[-1]


@pytest.mark.parametrize("age_days", [50, 4000])
def test_homes_deliver_after_the_restore_of_an_old_backup(age_days):
    cluster = start_cluster(is_watched=False)
    backup, first_sequence = Backup(cluster), check_dispatch(cluster)
    backup.restore_until_ready(timedelta(days=age_days))

    assert first_sequence < check_dispatch(cluster) < check_dispatch(cluster) < 2**53
    assert list_faults(cluster, Violation) == []


def test_numbers_rise_with_each_restore_whichever_backup_it_reads():
    cluster = start_cluster(is_watched=False)
    older = Backup(cluster)
    apply_change(cluster, moved_cells=1)
    cluster.run_for(200)
    backups, numbers = [older, Backup(cluster), older], []
    for backup in backups:
        backup.restore_until_ready()
        [cell_head] = cluster.list_heads(cluster.topology.shards[0].cell_group)
        version = get_model(cluster).version
        numbers.append([check_dispatch(cluster), version, cell_head.context.epoch])

    assert (np.diff(numbers, axis=0) > 0).all()


def test_homes_deliver_after_an_original_backup_follows_two_chained_restores():
    cluster = start_cluster(is_watched=False)
    original = Backup(cluster, year=2040)
    original.restore_until_ready()
    Backup(cluster, year=2040).restore_until_ready()
    sequence = check_dispatch(cluster)
    original.restore_until_ready()
    cluster.run_for(20)

    assert check_dispatch(cluster) > sequence


def test_no_id_of_the_lost_cluster_is_reused():
    cluster = start_cluster(is_watched=False)
    backup, added_ids = Backup(cluster), []
    first_ids = set(cluster.topology.index.ids.homes)
    for _ in range(3):
        added_ids += set(apply_change(cluster, added_homes=2).ids.homes) - first_ids
        cluster.run_for(20)
        check_dispatch(cluster)
        backup.restore_until_ready()

    assert len(set(added_ids)) == len(added_ids) == 6


@pytest.mark.usefixtures("current_clock")
@pytest.mark.parametrize("has_failover", [False, True])
def test_large_change_between_two_restores_waits_for_ids_that_the_second_skips(has_failover):
    cluster = start_cluster(is_watched=False, grid=GridSpec(homes=240, cells=6, feeders=2))
    backup = Backup(cluster, hour=12)
    backup.restore_until_ready()
    index = compile_change(cluster, added_homes=240)
    start_change(cluster, index, timeout_s=60)
    cluster.run_for(90)
    if has_failover:
        cluster.kill_node(cluster.find_head_node(DISPATCHER_GROUP))
        cluster.run_for(5)

    change = get_model(cluster).change
    assert change.stage == "distributing"
    assert "waiting 2 min for its new ids" in format_progress(change, 2)
    check_dispatch(cluster)
    cluster.run_for(change.id_wait_s)
    wait_for_stage(cluster, "active")
    backup.restore_until_ready()
    assert cluster.fleet.machine.index.next_ids.homes > max(index.ids.homes)


@pytest.mark.parametrize("offline_fraction", [0.3, 1])
def test_lease_that_was_lengthened_after_the_backup_stays_charged(offline_fraction):
    cluster = start_cluster(FieldLink(at_s=60, cells=2, offline=offline_fraction), is_watched=False)
    backup = Backup(cluster)
    apply_change(cluster, timing={"envelope_lease_s": 600, "grant_lease_s": 700})
    cluster.run_for(60)
    backup.replace_every_disk()
    cluster.run_for(4 * cluster.scenario.timing.lease_expiry_s)

    old_lease_count = 0
    for shard in cluster.topology.shards:
        leases = cluster.fleet.machine.simulations[shard.id].homes.leases.state
        [cell_head], [feeder_head] = map(cluster.list_heads, (shard.cell_group, shard.feeder_group))
        charges_w = cell_head.envelopes.issuer.ledger.compute_charges(cell_head.context.now_s)
        usable_w = leases.held_w.clip(0, cell_head.model.register.installed_w)
        total_w = np.add.reduceat(usable_w, cell_head.model.grid.lv.connection_start[:-1], axis=1)
        grants = feeder_head.grants.ledger.compute_charges(feeder_head.context.now_s)
        assert (charges_w.clip(0) >= usable_w).all()
        assert (grants[:BAND] >= total_w).all()
        old_lease_count += np.count_nonzero(leases.is_leased[cell_head.telemetry.status == OFFLINE])
    assert old_lease_count > 0
    assert list_faults(cluster, Violation) == []
