"""The upgrade runbook and the shipped unit name the same kernel cache."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]


def test_runbook_runs_migrate_with_the_kernel_cache_of_the_service():
    pattern = r"NUMBA_CACHE_DIR=([\w/]+)"
    unit, runbook = (ROOT / name for name in ("deploy/cellvpp.service", "docs/operations.md"))

    assert set(re.findall(pattern, unit.read_text())) <= set(
        re.findall(pattern, runbook.read_text())
    )
