from collections import defaultdict

import pytest
from msgspec.structs import replace

from cellvpp.grid.spec import GridSpec
from cellvpp.protocol.limits import LimitView, OperatorLimit
from cellvpp.protocol.rankings import SORT_KEYS, Ranking
from cellvpp.protocol.requests import GetCell, GetHome, RankElements, SetLimit
from cellvpp.protocol.views import CellView, HomeView
from cellvpp.simulator.field_events import CutCells
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from tests.control.support import start_cluster


def test_cell_inside_a_shard_agrees_with_its_homes_and_has_only_its_own_alarms():
    cluster = start_cluster()
    cluster.post_target(-0.5)
    shard = cluster.topology.shards[-1]
    cell = cluster.send_request(GetCell(shard.cells[1]), CellView)
    setpoint_sum_w = sum(sum(home.setpoints_w.values()) for home in cell.homes)
    assert setpoint_sum_w == cell.share_w < 0
    assert sum(home.confirmed_w for home in cell.homes) == pytest.approx(cell.share_w, rel=0.02)
    limit_sum_w = sum(home.envelope.export_limit_w for home in cell.homes)
    assert 0 < limit_sum_w <= cell.export_charged_w <= 1.1 * limit_sum_w
    expected = min(cell.homes, key=lambda home: home.confirmed_w)
    home = cluster.send_request(GetHome(expected.id), HomeView)
    assert replace(home, lease=None) == replace(expected, lease=None)

    (head,) = cluster.list_heads(shard.cell_group)
    head.telemetry.voltage_mpu[shard.homes.index(home.id)] = 1200
    alarms = [cluster.send_request(GetCell(index), CellView).alarms for index in shard.cells[:2]]
    assert alarms == [[], ["voltage is above the limit"]]


@pytest.mark.parametrize("criterion", ["high_voltage", "low_voltage", "curtailment"])
def test_rankings_agree_with_the_views_of_all_homes(criterion, monkeypatch):
    monkeypatch.setattr("cellvpp.control.cell.ranking._FEEDERS_PER_SLICE", 1)
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=1800, cells=12, feeders=6)))
    cluster.wait_until_ready()
    cluster.post_target(-1000)
    shard = next(shard for shard in cluster.topology.shards if len(shard.feeders) > 1)
    homes = [
        home for cell in shard.cells for home in cluster.send_request(GetCell(cell), CellView).homes
    ]
    field, sign = SORT_KEYS[criterion]
    home_field, combine = {
        "high_voltage": ("voltage_pu", max),
        "low_voltage": ("voltage_pu", min),
        "curtailment": ("curtailed_w", sum),
    }[criterion]
    for axis, id_field in {"homes": "id", "cells": "cell", "feeders": "feeder"}.items():
        members = defaultdict(list)
        for home in homes:
            members[getattr(home, id_field)].append(getattr(home, home_field))
        expected = sorted(filter(None, map(combine, members.values())), reverse=sign < 0)
        ranking = cluster.send_request(RankElements(shard.id, axis, criterion, 5), Ranking)
        assert ranking.element_count == len(expected) > 0
        assert [getattr(element, field) for element in ranking.elements] == expected[:5]
        assert [combine(members[element.id]) for element in ranking.elements] == expected[:5]


def test_cut_cell_is_ranked_and_its_homes_show_their_lease_until_it_expires():
    cluster = start_cluster([CutCells(at_s=0, cells=1, link="devices")])

    def list_unreachable_cells():
        requests = [
            RankElements(shard.id, "cells", "unreachable", 5) for shard in cluster.topology.shards
        ]
        rankings = [cluster.send_request(request, Ranking) for request in requests]
        return [cell for ranking in rankings for cell in ranking.elements]

    cluster.run_for(6)
    (cell,) = list_unreachable_cells()
    assert (cell.unreachable_fraction, cell.voltage_max_pu) == (1, None)
    home = cluster.send_request(GetCell(cell.id), CellView).homes[0]
    assert home.binding_constraint == "unreachable: the last lease may still apply"
    assert home.net_export_w is None

    cluster.run_for(home.lease.remaining_s + 0.1)
    home = cluster.send_request(GetHome(home.id), HomeView)
    assert home.binding_constraint == "unreachable: the default applies"
    assert (home.lease, home.envelope) == (None, home.default)


def test_ranking_by_the_network_omits_what_an_operator_limit_curtails():
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=600, cells=4, feeders=2)))
    cluster.wait_until_ready()
    limit = OperatorLimit(name="storm", cells=(0,), export_limit_mw=0.0)
    cluster.send_request(SetLimit(limit, 0), LimitView)
    cluster.run_for(20)

    by_any_cause, by_network = (
        cluster.send_request(RankElements(0, "cells", criterion, 4), Ranking).elements
        for criterion in ("curtailment", "constraint_curtailment")
    )

    limited = by_any_cause[0]
    assert limited.id == 0
    assert limited.curtailed_constraint_w < limited.curtailed_network_w / 2
    powers_w = [element.curtailed_constraint_w for element in by_any_cause]
    assert [element.curtailed_constraint_w for element in by_network] == sorted(
        filter(None, powers_w), reverse=True
    )
