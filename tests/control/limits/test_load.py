"""The work that a change of limits causes."""

from tests.control.limits.test_enforcement import lift_limit, set_limit, start_cluster
from tests.control.model_change import support as model_changes


def list_issuers(cluster):
    shards = cluster.topology.shards
    return [cluster.list_heads(shard.cell_group)[-1].envelopes.issuer for shard in shards]


def test_limit_adds_rounds_only_in_the_shards_that_it_covers():
    cluster = start_cluster()
    initial_counts = [issuer.ledger.lease_id.sequence for issuer in list_issuers(cluster)]
    for _ in range(10):
        set_limit(cluster, feeders=(0,), export_limit_mw=100)
        cluster.run_for(0.2)
        lift_limit(cluster)
        cluster.run_for(0.2)
    covered_count, *other_counts = (
        issuer.ledger.lease_id.sequence - count
        for issuer, count in zip(list_issuers(cluster), initial_counts, strict=True)
    )
    assert covered_count >= 20
    assert max(other_counts) <= 3


def test_limit_that_a_change_does_not_affect_keeps_it_prepared_without_a_round():
    cluster = model_changes.start_cluster()
    index = model_changes.compile_change(cluster, replaced_transformers=1)
    model_changes.start_change(cluster, index, activation="on_confirmation")
    model_changes.wait_for_stage(cluster, "prepared")
    for shard in cluster.topology.shards:  # as if overloaded
        cluster.list_heads(shard.cell_group)[-1].envelopes.refresh.start_if_idle(iter(()))

    set_limit(cluster, feeders=(0,), export_limit_mw=100)
    cluster.run_for(1)

    assert model_changes.get_model(cluster).change.finished_shard_count == 2
