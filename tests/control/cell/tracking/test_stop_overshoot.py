import numpy as np

from cellvpp.audit.true_power import compute_tolerance_w, list_true_intervals
from cellvpp.simulator.targets import Target
from tests.control.cell.tracking.test_closed_loop import start_run
from tests.known_issues import mark_known_issue


@mark_known_issue("R52: the batteries' learnt response has too long a tail")
def test_stop_of_a_small_plant_does_not_pass_zero():
    """About a fifth of the seeds fail, so only all of these show a fix."""
    for seed in (64, 57, 65, 68, 61, *range(43, 53)):
        records = start_run(68, (Target(0, -0.8), Target(60, 0)), seed=seed).play_to_end()
        true_w = np.concatenate([each.change_w for each in list_true_intervals(records)[15:]])

        assert true_w.max() <= compute_tolerance_w(0, 3000), f"seed {seed}"
