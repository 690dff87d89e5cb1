import tomllib
from pathlib import Path

import pytest

from cellvpp.errors import InputError
from checks.importers.opendss_solver import StateSolver
from checks.importers.trial import STATED_BOUND, study_file
from checks.reference.ac_corners import get_limits_w, measure_excess

CASE_DIRECTORY = Path(__file__).parent / "cases" / "opendss"
EXPECTED = tomllib.loads((CASE_DIRECTORY / "expected.toml").read_text())


@pytest.mark.parametrize("name", [name for name in EXPECTED if "refusal" in EXPECTED[name]])
def test_script_is_refused_by_name(name):
    with pytest.raises(InputError, match=EXPECTED[name]["refusal"]):
        study_file(CASE_DIRECTORY / f"{name}.dss", STATED_BOUND)


@pytest.mark.parametrize("name", [name for name in EXPECTED if "refusal" not in EXPECTED[name]])
def test_script_has_safe_corners_in_opendss(name):
    path, expected = CASE_DIRECTORY / f"{name}.dss", EXPECTED[name]

    study = study_file(path, STATED_BOUND)

    homes = study.source.names.homes.tolist()
    solver = StateSolver(path, homes, lambda _: expected.get("state", []))
    extremes, excess = measure_excess(solver, study)
    assert excess <= 0, extremes
    assert get_limits_w(study).sum() / 1000 >= expected["min_capacity_kw"]
