import re
import tomllib
from pathlib import Path

import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.study import study_network
from cellvpp.errors import InputError
from checks.importers.pandapower_files import open_solver
from checks.reference.ac_corners import get_limits_w, measure_excess

DIRECTORY = Path(__file__).parent / "cases" / "pandapower"
CASES = tomllib.loads((DIRECTORY / "expected.toml").read_text())


@pytest.mark.parametrize("path", sorted(DIRECTORY.glob("*.json")), ids=lambda path: path.stem)
def test_file_is_safe_or_refused_by_name(path):
    expected = CASES[path.stem]
    if "refusal" in expected:
        with pytest.raises(InputError, match=re.escape(expected["refusal"])):
            study_network(path)
        return

    study = study_network(path, planning=Planning(source_tolerance_pu=0.0))

    assert get_limits_w(study)[0].sum() >= 1000 * expected["min_export_kw"]
    for seed in (0, 2):  # without and with a tap that has no changer type
        solver = open_solver(path, study.source.names.homes.tolist(), np.random.default_rng(seed))
        assert measure_excess(solver, study)[1] <= 0
    assert any(expected.get("note", "") in note for note in study.notes)
