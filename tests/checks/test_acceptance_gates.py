"""The gates of `checks.acceptance` fail on each kind of bad distribution."""

import pytest

from checks.acceptance.gates import judge_family, measure_seed

FIGURES = {"on_target_percent": 99.0, "covered_percent": 100.0, "report_error_per_home_w": 1.0}


def create_runs(name="on_target_percent", values=(99, 99, 99, 99), findings=()):
    return {
        seed: {"figures": FIGURES | {name: value}, "findings": findings}
        for seed, value in enumerate(values)
    }


@pytest.mark.parametrize(
    ("runs", "expected"),
    [
        (create_runs(), []),
        (create_runs("covered_percent", (100, 100, 100, 95)), ["covered_percent = 98.75"]),
        (create_runs(values=(98, 98, 98, 98.2)), ["on_target_percent regressed"]),
        (create_runs(values=(100, 100, 100, 93)), []),
        (create_runs("report_error_per_home_w", (3, 3, 4, 4)), ["report_error_per_home_w regr"]),
        (create_runs("report_error_per_home_w", (0, 0, 0, 0)), []),
        (create_runs(values=[99], findings=["voltage: 1.12 pu"]), ["seed 0: voltage"]),
    ],
)
def test_family_fails_on_a_missed_goal_a_regression_or_a_finding(runs, expected):
    _, failures = judge_family("calm", runs, create_runs())
    assert len(failures) == len(expected)
    assert all(map(str.startswith, failures, expected))


def test_seed_has_figures_in_their_units():
    figures = measure_seed("calm", 0, 600)["figures"]
    assert 90 <= figures["covered_percent"] <= 100
    assert 1 < figures["width_per_home_w"] < 100
