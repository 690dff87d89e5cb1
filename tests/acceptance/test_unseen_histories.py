"""Histories with equal messages in which the plant, or a point value of its report, is wrong.

`test_equal_messages.py` shows that the ranges hold such histories.
"""

import numpy as np
import pytest

from cellvpp.deployment.settings import ClusterTable
from cellvpp.grid.spec import GridSpec
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.gateway_frames import Setpoints
from cellvpp.simulator import field_events
from cellvpp.simulator.field_events import CloudEdge, CutCells, select_cells
from cellvpp.simulator.virtual.network import GATEWAY
from tests.acceptance import histories
from tests.acceptance.comparison import play_history
from tests.acceptance.histories import FAULT_S, create_scenario, get_time_s
from tests.known_issues import mark_known_issue

GRID = GridSpec(homes=600, cells=3, feeders=3)
CUT = CutCells(at_s=FAULT_S + 0.5, cells=1)
PLAN_ASSUMES_ONE_HISTORY = mark_known_issue("K4: cut-off homes count with their leases and sun")


def list_intervals(history, name):
    return np.flatnonzero(history.series[name]).tolist()


@PLAN_ASSUMES_ONE_HISTORY
def test_overshoot_after_a_reboot_in_a_cut_off_cell_is_reported():
    def schedule_reboot(cluster):
        cells = select_cells(CUT, cluster.topology.layout, 0)
        histories.schedule_reboot(cluster, FAULT_S + 4, cells)

    history = play_history(create_scenario({0: -0.3}, 32, CUT, grid=GRID), schedule_reboot)

    assert list_intervals(history, "missed_overshoot") == []


@PLAN_ASSUMES_ONE_HISTORY
def test_overshoot_under_a_cloud_over_a_cut_off_cell_is_reported(monkeypatch):
    monkeypatch.setattr(field_events, "select_area", lambda _, *others: select_cells(CUT, *others))
    cloud = CloudEdge(at_s=FAULT_S + 4, solar_systems=1, ramp_s=0, irradiance=0)

    history = play_history(create_scenario({0: 0.1}, 60, CUT, cloud, grid=GRID))

    assert list_intervals(history, "missed_overshoot") == []


@mark_known_issue("K5: the plant offsets a lapse that a partitioned shard never has")
def test_plant_does_not_reverse_while_a_shard_and_its_gateway_are_partitioned():
    def partition_shard(cluster):
        shard, placement = cluster.topology.shards[0], cluster.settings.placement
        far_nodes = set(placement[shard.cell_group]) - set(placement[DISPATCHER_GROUP])

        def is_lost(packet):
            ends = {packet.source, packet.destination}
            if GATEWAY in ends:
                is_cut = (packet.message.shard == shard.id) != bool(ends & far_nodes)
            else:
                is_cut = len(ends & far_nodes) == 1
            return is_cut and get_time_s(cluster) >= FAULT_S + 0.5

        cluster.network.drop_rules.append(is_lost)

    scenario = create_scenario({0: -0.2}, 56, cluster=ClusterTable(nodes=6))
    history = play_history(scenario, partition_shard, shard_count=3)

    assert history.series["true_mw"].max() <= 0.02


@mark_known_issue("K20: expected_mw omits setpoints whose acknowledgement is lost")
def test_expected_power_includes_setpoints_whose_acknowledgement_is_lost():
    def cut_links_after_setpoints(cluster):
        def is_lost(packet):
            elapsed_s = get_time_s(cluster) - FAULT_S
            is_spared = elapsed_s < 1 and isinstance(packet.message, Setpoints)
            is_field_link = GATEWAY in (packet.source, packet.destination)
            return is_field_link and elapsed_s >= 0 and not is_spared

        cluster.network.drop_rules.append(is_lost)

    scenario = create_scenario({0: 0, FAULT_S: -0.6}, FAULT_S + 8, grid=GRID)
    history = play_history(scenario, cut_links_after_setpoints)

    assert history.series["expected_error_mw"].max() <= 0.06


@mark_known_issue("K21: a home without a site meter counts with its last load")
def test_net_export_meets_its_target_without_site_meters():
    played = histories.play_missing_site_meters()

    net_export_mw = [history.series["true_net_export_mw"][-1] for history in played]
    assert net_export_mw == pytest.approx([-0.5, -0.5], abs=0.05)
