"""Each directory of `cases/` has a `scenario.toml` and an `expected.toml`.

`expected.toml` gives a `[minimum, maximum]` for keys of `compute_measures`. Its `[run]` table may
set `net_export_mw`, which replaces the desk's targets, and `from_s`, the first interval measured.
"""

import tomllib
from functools import cache
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from cellvpp.audit.false_report import find_false_reports, list_outcomes
from cellvpp.audit.scoring import score_intervals
from cellvpp.simulator.scenario import load_scenario
from cellvpp.simulator.targets import Target
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from tests.known_issues import mark_known_issue

CASES = sorted(Path(__file__).with_name("cases").iterdir())


def play_scenario(scenario, net_export_mw):
    if net_export_mw is not None:
        targets = (Target(0, net_export_mw=net_export_mw),)
        scenario = replace(scenario, desk=replace(scenario.desk, targets=targets))
    return VirtualRun(VirtualCluster(scenario, physics_step_s=4)).play_to_end()


@cache
def play_case(name, net_export_mw):
    path = Path(__file__).with_name("cases") / name / "scenario.toml"
    return play_scenario(load_scenario(str(path)), net_export_mw)


def compute_measures(records, net_export_mw=None, from_s=0):
    """Return a function for each measure. Errors are at the intervals' ends."""
    scores = [score for score in score_intervals(records) if score.at_s >= from_s]
    posts = {post.index: post for post in records.desk}

    def get_reported(name):
        return np.array([getattr(posts[score.index].report, name) for score in scores])

    def count_inaccurate_reports():
        return sum(bool(each.inaccuracy) for each in list_outcomes(records)[-len(scores) :])

    def compute_range_errors_mw():
        low_mw, high_mw = get_reported("expected_range_mw").T
        return np.abs(true_mw - true_mw.clip(low_mw, high_mw))

    true_mw, target_mw = np.array([(score.true_mw, score.target_mw) for score in scores]).T
    if net_export_mw is None:
        ratios = true_mw / np.where(target_mw, target_mw, np.nan)  # NaN fails every limit
    else:
        ratios = np.array([score.true_net_export_mw for score in scores]) / net_export_mw
    errors = np.abs(ratios - 1)
    return {
        "wrong_sign_count": lambda: np.count_nonzero(ratios <= 0),
        "mean_relative_error": errors.mean,
        "max_relative_error": errors.max,
        "max_on_target_relative_error": lambda: errors[[score.on_target for score in scores]].max(),
        "target_met_count": lambda: sum(score.requested_target_met for score in scores),
        "median_true_mw": lambda: np.median(true_mw),
        "max_shortfall_mw": lambda: get_reported("shortfall_mw").max(),
        "max_overshoot_mw": lambda: get_reported("overshoot_mw").max(),
        "mean_delivered_error_mw": lambda: np.abs(get_reported("delivered_mw") - true_mw).mean(),
        "mean_expected_error_mw": lambda: np.abs(get_reported("expected_mw") - true_mw).mean(),
        "max_range_error_mw": lambda: compute_range_errors_mw().max(),
        "inaccurate_count": count_inaccurate_reports,
        "range_coverage": lambda: (compute_range_errors_mw() == 0).mean(),
        "max_range_width_mw": lambda: np.diff(get_reported("expected_range_mw")).max(),
    }


@pytest.mark.parametrize("directory", CASES, ids=lambda path: path.name)
def test_case_gives_its_expected_values(directory):
    expected = tomllib.loads((directory / "expected.toml").read_text())
    options = expected.pop("run", {})
    records = play_case(directory.name, options.get("net_export_mw"))
    measures = compute_measures(records, **options)
    for name, (minimum, maximum) in expected.items():
        assert minimum <= measures[name]() <= maximum, name
    assert list(find_false_reports(records)) == []


@mark_known_issue("lapses that may have ended count as shortfall")
def test_shortfall_is_small_after_an_infeasible_target_over_slow_links():
    measures = compute_measures(play_case("after-infeasible", None), from_s=16)
    assert measures["max_shortfall_mw"]() <= 1.5


@mark_known_issue("leases in doubt, and then the changing loads of offline homes, bias the plan")
@pytest.mark.parametrize("from_s", [44, 48])
def test_plant_stays_within_1_percent_while_offline_homes_lapse_through_failovers(from_s):
    measures = compute_measures(play_case("offline-failover", None), from_s=from_s)
    assert measures["max_relative_error"]() <= 0.01


@mark_known_issue("the changing loads of offline homes bias their fallback")
def test_plant_does_not_pass_a_target_that_a_certain_lapse_opposes():
    assert compute_measures(play_case("offline-up", None))["median_true_mw"]() <= 6
