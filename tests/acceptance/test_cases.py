"""Each directory of `cases/` has a `scenario.toml` and an `expected.toml`; see `docs/testing.md`.

Each table of `expected.toml` is one test. It gives a `[minimum, maximum]` for names of
`compute_measure`, and may set `from_s`, `until_s` and `known_issue`.
"""

import tomllib
from functools import cache
from pathlib import Path

import pytest

from cellvpp.audit.false_report import find_false_reports, list_outcomes
from cellvpp.simulator.scenario import load_scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun
from checks.acceptance.measures import compute_measure, compute_series
from tests.known_issues import mark_known_issue

DEFAULT_PHYSICS_STEP_S = 4


def list_checks():
    for path in sorted(Path(__file__).parent.glob("cases/*/expected.toml")):
        tables = tomllib.loads(path.read_text())
        step_s = tables.pop("physics_step_s", DEFAULT_PHYSICS_STEP_S)
        for name, bounds in tables.items():
            marks = [mark_known_issue(bounds.pop("known_issue"))] if "known_issue" in bounds else []
            window = {key: bounds.pop(key) for key in ("from_s", "until_s") if key in bounds}
            test_id = f"{path.parent.name}:{name}"
            yield pytest.param(path.parent, step_s, window, bounds, id=test_id, marks=marks)


@cache
def play_case(directory, physics_step_s):
    scenario = load_scenario(directory / "scenario.toml")
    return VirtualRun(VirtualCluster(scenario, physics_step_s=physics_step_s)).play_to_end()


@pytest.mark.parametrize(("directory", "physics_step_s", "window", "bounds"), list(list_checks()))
def test_case_gives_its_expected_values(directory, physics_step_s, window, bounds):
    records = play_case(directory, physics_step_s)
    series = compute_series(records, **window)
    for name, (minimum, maximum) in bounds.items():
        assert minimum <= compute_measure(series, name) <= maximum, name
    assert list(find_false_reports(records)) == []


def test_range_and_shortfall_are_accurate_as_a_cloud_ends_full_curtailment():
    records = play_case(Path(__file__).parent / "cases/saturated-cloud", DEFAULT_PHYSICS_STEP_S)
    outcomes = list_outcomes(records)[64 // 4 :]
    assert compute_measure(compute_series(records, from_s=64), "mean_covered") >= 0.85
    assert all("has delivered_mw" in each.inaccuracy for each in outcomes if each.inaccuracy)
