import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from tests.mutation.mutants import MUTANTS

REPOSITORY = Path(__file__).parents[2]
# A mutant that merely crashes proves nothing about the test.
FAILED_CHECK = re.compile(
    r"^E +(assert |AssertionError|cellvpp\.errors\.SafetyError)", re.MULTILINE
)


@pytest.mark.parametrize("name", MUTANTS)
def test_mutant_fails_its_named_test(name):
    options = [
        "-p",
        "tests.mutation.plugin",
        "-p",
        "no:cacheprovider",
        "--noconftest",
        "--tb=short",
    ]
    result = subprocess.run(
        [sys.executable, "-m", "pytest", *options, f"tests/{MUTANTS[name].test}"],
        cwd=REPOSITORY,
        env=os.environ | {"CELLVPP_MUTANT": name, "PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1"},
        capture_output=True,
        text=True,
    )
    assert result.returncode == pytest.ExitCode.TESTS_FAILED, result.stdout + result.stderr
    assert FAILED_CHECK.search(result.stdout), result.stdout
