"""Caps of the previous target that homes fetch after a target in the other direction."""

from tests.control.cell.caps.test_dispatch import TARGET_MW, finish_run, start_run
from tests.simulator.virtual.clusters import CELL_GROUP


def test_setpoints_that_offset_opposing_caps_are_not_delivered():
    true_mw, reports = finish_run(start_run({0: 0, 16: TARGET_MW, 24: 0.05}, 36))
    report = reports[6]
    assert report.accepted_mw > report.target_mw + 0.02
    assert report.delivered_mw <= report.expected_mw + 0.001
    assert report.delivered_mw <= true_mw[6] + 0.01


def test_learning_shard_reports_opposing_caps_beyond_its_setpoints():
    run = start_run({0: 0, 16: TARGET_MW, 24: 0.05}, 36)
    run.cluster.run_for(22)
    tracker = run.cluster.list_heads(CELL_GROUP)[-1].dispatch._tracker
    tracker._start_learning()
    estimator = tracker._offering.caps.estimator
    compute_estimate = estimator.compute_estimate

    def add_opposing_caps(time_s):
        estimate = compute_estimate(time_s)
        estimate.uncertain_polled_w[0] -= 1e6
        return estimate

    estimator.compute_estimate = add_opposing_caps
    assert run.cluster.post_target(0.05).delivered_mw < -0.9
