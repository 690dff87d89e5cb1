import subprocess
import sys

import pytest

from cellvpp.cli.main import main
from cellvpp.simulator.flaws import FLAWS
from cellvpp.simulator.virtual.seeds.coverage import COUNTER_NAMES
from cellvpp.simulator.virtual.seeds.runner import run_seed

# These once failed; see `journal/simulation-testing.md`.
REGRESSION_SEEDS = (14, 25, 551, 560, 2364)
RARE_STATE_SEEDS = (349,)  # sends a snapshot of each role


def test_fixed_seeds_pass_and_reach_every_rare_state():
    results = [run_seed(seed) for seed in (*range(8), *REGRESSION_SEEDS, *RARE_STATE_SEEDS)]
    assert {result.seed: result.failures for result in results if result.failures} == {}
    assert {name for result in results for name in result.counters} == set(COUNTER_NAMES)


def test_seed_replays_the_same_trace_in_another_process():
    lines = []
    run_seed(3, write_trace=lines.append)
    command = [sys.executable, "-m", "cellvpp", "seeds", "--first", "3", "--count", "1", "--trace"]
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    assert len(lines) > 500
    assert output.startswith("\n".join(lines))
    assert "1 of 1 seeds passed" in output


def test_failing_seed_exits_with_1_and_a_replay_command(monkeypatch, capsys):
    def run_flawed_seed(seed, write_trace):
        return run_seed(seed, FLAWS["nominal-neighbours"], write_trace)

    monkeypatch.setattr("cellvpp.cli.seeds.run_seed", run_flawed_seed)
    with pytest.raises(SystemExit) as raised:
        main(["seeds", "--count", "1"])
    assert raised.value.code == 1
    assert "Replay: cellvpp seeds --first 0 --count 1 --trace" in capsys.readouterr().out


def test_trace_of_several_seeds_is_refused(capsys):
    with pytest.raises(SystemExit) as raised:
        main(["seeds", "--trace"])
    assert raised.value.code == 2
    assert "--trace needs --count 1" in capsys.readouterr().err
