"""What the audit's load history holds after a model change."""

from tests.control.model_change.support import apply_change, start_cluster


def test_added_home_never_had_a_load_of_zero():
    cluster = start_cluster()
    apply_change(cluster, added_homes=2)
    cluster.run_for(8)

    for simulation in cluster.fleet.machine.simulations.values():
        network = simulation.homes.audit.network
        for feeder in map(network.get_feeder, range(network.grid.feeder_count)):
            history = list(network.history.iterate_past(feeder, 0.0))
            assert history
            assert all(past.load_w.min() > 0 for past in history)
