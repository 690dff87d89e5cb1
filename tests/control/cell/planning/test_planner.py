import pytest

from cellvpp.arrays import IMPORT
from cellvpp.control.cell.planning.planner import URGENT_IMPORT_CHANGE_W
from tests.control.support import start_cluster


@pytest.fixture
def planned_shard():
    cluster = start_cluster()
    cluster.run_for(12)
    head = cluster.list_heads(cluster.topology.shards[0].cell_group)[-1]
    planner = head.envelopes.planner
    grants = head.envelopes.issuer.grants.get_grants(head.context.now_s)
    run_pass(planner, grants)
    return planner, grants


def run_pass(planner, grants, is_overdue=False):
    list(planner.optimise(grants, lambda: is_overdue))


def scale_budgets(grants, factor):
    return (grants * [[factor], [factor], [1], [1]]).astype(grants.dtype)


def test_only_a_large_change_of_grants_gets_an_extra_pass(planned_shard):
    planner, grants = planned_shard
    assert not planner.try_schedule_refresh(scale_budgets(grants, 0.999))
    assert planner.try_schedule_refresh(scale_budgets(grants, 0.99))


def test_import_change_of_one_cell_gets_an_extra_pass_in_a_large_shard(planned_shard, monkeypatch):
    monkeypatch.setattr("cellvpp.control.cell.planning.planner.URGENT_BUDGET_CHANGE", 1.0)
    planner, grants = planned_shard
    grants[IMPORT, 0] += URGENT_IMPORT_CHANGE_W - 1
    assert not planner.try_schedule_refresh(grants)
    grants[IMPORT, 0] += 1
    assert planner.try_schedule_refresh(grants)


def test_extra_pass_is_never_followed_by_another(planned_shard):
    planner, grants = planned_shard
    claims = []
    for _ in range(4):
        claims.append(sum(planner.try_schedule_refresh(scale_budgets(grants, 2)) for _ in range(3)))
        run_pass(planner, grants)
    assert claims == [1, 0, 1, 0]


def test_overloaded_head_gets_no_extra_pass(planned_shard):
    planner, grants = planned_shard
    run_pass(planner, grants, is_overdue=True)
    assert not planner.try_schedule_refresh(scale_budgets(grants, 2))
