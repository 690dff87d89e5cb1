"""What a limit or a preparation does not yet cover."""

from unittest.mock import patch

import numpy as np

from cellvpp.envelopes.safety.estimation import StateEstimator
from cellvpp.grid.spec import GridSpec
from cellvpp.numerics.arrays import EXPORT
from cellvpp.simulator.field_events import CutCells
from tests.control.limits import test_enforcement as limits
from tests.control.limits.test_transition import compile_move_to_first_feeder
from tests.control.model_change.support import get_model, start_change, start_cluster
from tests.known_issues import mark_known_issue


@mark_known_issue("K16: a cell that arrives from another shard brings no voltage residuals")
def test_preparation_has_the_readings_of_a_cell_that_arrives_from_another_shard():
    cluster = start_cluster(grid=GridSpec(homes=240, cells=8, feeders=4, size_skew=0.0))
    index, _ = compile_move_to_first_feeder(cluster, origin=3)
    with patch.object(
        StateEstimator, "estimate_state", autospec=True, side_effect=StateEstimator.estimate_state
    ) as estimate_state:
        start_change(cluster, index, activation="on_confirmation")
        cluster.wait_until(lambda: get_model(cluster).change.stage == "prepared", 60)

    is_arriving = ~np.isin(index.shards[0].homes, cluster.topology.shards[0].homes)
    residuals_pu = [call.args[2] for call in estimate_state.call_args_list if len(call.args) > 2]
    residuals_pu = np.stack([each for each in residuals_pu if len(each) == len(is_arriving)])
    assert not np.isnan(residuals_pu[:, is_arriving]).all()


@mark_known_issue("K28: a cell without a grant sends no lease, and so no lower default")
def test_limit_lowers_the_defaults_of_cells_that_are_cut_from_their_feeder():
    cluster = limits.start_cluster()
    cluster.feeder_links.set_cuts([CutCells(at_s=0, cells=6, link="feeder")])
    cluster.run_for(80)

    limits.set_limit(cluster, feeders=limits.FEEDERS, export_limit_mw=0)
    cluster.run_for(40)

    assert np.max(limits.get_defaults_w(cluster)[EXPORT]) <= 0
