import subprocess
import sys
from importlib import metadata

import pytest

from cellvpp.cli.main import COMMAND_SUMMARIES
from checks.harness.processes import run_cli


@pytest.mark.parametrize("command", COMMAND_SUMMARIES)
def test_every_listed_command_loads(command, capsys):
    assert run_cli(command, "--help") == 0
    assert f"cellvpp {command}" in capsys.readouterr().out


@pytest.mark.parametrize("arguments", [["--help"], ["status", "--help"]])
def test_light_commands_do_not_import_numba(arguments):
    command = [sys.executable, "-X", "importtime", "-m", "cellvpp", *arguments]
    import_log = subprocess.run(command, capture_output=True, text=True, check=True).stderr
    assert "typer" in import_log
    assert "numba" not in import_log


def test_version_option_prints_the_installed_version(capsys):
    assert run_cli("--version") == 0
    assert capsys.readouterr().out == f"cellvpp {metadata.version('cellvpp')}\n"
