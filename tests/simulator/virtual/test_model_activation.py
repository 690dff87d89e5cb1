"""Reports and dispatches in the interval in which a model change activates."""

from cellvpp.audit.false_report import list_outcomes
from cellvpp.simulator.virtual.run import VirtualRun
from cellvpp.simulator.virtual.seeds.runner import run_seed
from cellvpp.simulator.virtual.seeds.scenarios import draw_trial
from tests.known_issues import mark_known_issue


def list_inaccuracies(monkeypatch, seed=61000391):
    """The seed itself passes, because only one or two reports miss."""
    runs, play_to_end = [], VirtualRun.play_to_end

    def record_run(run):
        runs.append(play_to_end(run))
        return runs[-1]

    monkeypatch.setattr(VirtualRun, "play_to_end", record_run)
    run_seed(seed, has_blocks=True)

    (records,) = runs
    first_index = draw_trial(seed).repair_at_s / records.interval_s + 1
    sequences = {
        post.report.sequence for post in records.desk if post.report and post.index >= first_index
    }
    outcomes = [each for each in list_outcomes(records) if each.report.sequence in sequences]
    assert outcomes
    return [each.inaccuracy for each in outcomes if each.inaccuracy]


def test_range_holds_while_a_model_activates(monkeypatch):
    assert list_inaccuracies(monkeypatch) == []


@mark_known_issue("R66: one report after the activation overstates delivered_mw")
def test_reports_are_accurate_while_a_model_activates(monkeypatch):
    """A change of timing can make any one seed pass, so only all of them show a fix."""
    for seed in (61000610, 61000905, 61001213):
        assert list_inaccuracies(monkeypatch, seed) == []


def test_cell_that_changes_shard_and_resource_applies_dispatches_in_order():
    failures = run_seed(61000467, has_blocks=True, has_resources=True).failures
    assert [each for each in failures if each.startswith("dispatch_order")] == []
