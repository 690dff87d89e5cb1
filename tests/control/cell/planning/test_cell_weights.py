from cellvpp.numerics.arrays import EXPORT, IMPORT
from tests.control.support import start_cluster


def test_past_curtailment_does_not_raise_the_weight_of_a_cell_in_its_feeder():
    cluster = start_cluster()
    envelopes = cluster.list_heads(cluster.topology.shards[0].cell_group)[-1].envelopes
    _, rows, requests = envelopes.sample
    original, weighted = (
        envelopes.planner.cells.describe_demand(rows, requests._replace(weights=weights)).weights
        for weights in (requests.weights, 4 * requests.weights)
    )
    assert original.any(axis=1).all()
    assert (weighted[EXPORT] == original[EXPORT]).all()
    assert (weighted[IMPORT] == 4 * original[IMPORT]).all()
