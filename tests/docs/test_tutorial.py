"""Runs the `sh` blocks of the tutorial. Its `bash` block installs the package."""

import contextlib
import json
import re
import shlex
from pathlib import Path

from tests.live_cluster import get_clean_exit_code, run_command, start_cluster

REPOSITORY = Path(__file__).parents[2]


def run_section(section):
    """Return the output. A cluster started by `up` runs until the end of the section."""
    blocks = re.findall(r"```sh\n(.*?)```", section, re.DOTALL)
    output = ""
    with contextlib.ExitStack() as clusters:
        for line in "".join(blocks).splitlines():
            program, *arguments = shlex.split(line, comments=True)
            assert program == "cellvpp"
            match arguments:
                case ["up", *options, "--data-dir", data_directory]:
                    clusters.enter_context(start_cluster(Path(data_directory), *options))
                case _:
                    result = run_command(*arguments)
                    expected_code = int(line.partition("# exit code ")[2] or 0)
                    expected_code |= get_clean_exit_code(result.stdout)
                    assert result.returncode == expected_code, result.stdout + result.stderr
                    assert "\nNext: " in result.stdout, result.stderr
                    output += result.stdout
    return output


def read_summary(output_directory):
    return json.loads((output_directory / "summary.json").read_text())


def test_commands_give_the_described_results(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("examples").symlink_to(REPOSITORY / "examples")
    sections = (REPOSITORY / "docs" / "tutorial.md").read_text().split("\n## ")
    output = "".join(map(run_section, sections))

    assert re.search(r"target \+500\.000 MW .* capacity 4\d\d", output)
    flawed = read_summary(Path("runs/flawed"))
    assert flawed["violations"]["headroom"] > 0
    assert flawed["violations"]["voltage"] > 0
    fixed = read_summary(Path("runs/fixed"))
    assert fixed["worst_case_voltage_pu"]["max"] < 1.10 < flawed["worst_case_voltage_pu"]["max"]
    assert fixed["voltage_pu"]["max"] < 1.10 < 1.12 <= flawed["voltage_pu"]["max"]
    summaries = map(read_summary, Path("runs").glob("neighbours-*"))
    maximum_pu = {summary["flaw"]: summary["voltage_pu"]["max"] for summary in summaries}
    assert maximum_pu[None] < 1.10 < maximum_pu["nominal-neighbours"]
    assert Path("runs/fixed/compare.html").is_file()
    assert "binding_constraint" in Path("runs/envelopes.csv").read_text()
