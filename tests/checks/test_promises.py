"""The short form of the live promise check."""

import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.skipif(sys.platform != "linux", reason="needs a second loopback address")
def test_promises_hold_through_faults_and_every_check_detects_its_mutation(tmp_path):
    options = ["--preset", "town", "--field", "ideal", "--short", "--output", tmp_path / "run"]
    result = subprocess.run(
        [sys.executable, "-m", "checks.promises", *options],
        cwd=Path(__file__).parents[2],
        capture_output=True,
        text=True,
        check=False,
    )
    assert result.returncode == 0, result.stdout + result.stderr
