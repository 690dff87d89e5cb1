import re

from checks.harness.processes import run_cli
from tests.simulator.report.support import MARKUP, write_run


def test_runs_appear_side_by_side(tmp_path, capsys):
    flawed = write_run(tmp_path / "a", name="a", flaw="b", violations={"headroom": 2})
    assert run_cli("compare", flawed, write_run(tmp_path / "b")) == 0
    output = capsys.readouterr().out
    assert re.search(r"P2 Headroom +broken: 2 headroom +held", output)
    assert MARKUP in output
    page = (tmp_path / "b" / "compare.html").read_text()
    assert page.index("A promise was broken") < page.index("All four promises held")


def test_missing_or_corrupt_file_is_named(tmp_path, capsys):
    assert run_cli("compare", write_run(tmp_path), tmp_path / "absent") == 2
    assert "absent/summary.json" in capsys.readouterr().err
    (tmp_path / "dispatches.jsonl").write_text("{")
    assert run_cli("compare", tmp_path, tmp_path) == 2
    assert "dispatches.jsonl is invalid" in capsys.readouterr().err
