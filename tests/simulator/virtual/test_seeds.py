import multiprocessing
import os
import subprocess
import sys
from collections import Counter
from concurrent.futures.process import BrokenProcessPool
from itertools import islice

import pytest
from msgspec.structs import replace

from cellvpp.envelopes.plans.planner import CellPlanner
from cellvpp.protocol.gateway_frames import Envelopes
from cellvpp.simulator.flaws import FLAWS
from cellvpp.simulator.fleet.succession import ShardSuccession
from cellvpp.simulator.model_events import ApplyModelEvent
from cellvpp.simulator.virtual.model_player import ModelPlayer
from cellvpp.simulator.virtual.seeds.coverage import COUNTER_NAMES, CoverageCounter
from cellvpp.simulator.virtual.seeds.runner import SeedResult, run_seed
from cellvpp.simulator.virtual.seeds.scenarios import draw_basic_trial, draw_trial
from checks.harness.processes import run_cli
from tests.simulator.virtual.clusters import CELL_GROUP, start_cluster

# These once failed; see `journal/simulation-testing.md`.
REGRESSION_SEEDS = (14, 25, 551, 560, 884, 1715, 1857, 2140, 2364, 4206, 4865, 6391, 500931)
# Replica moves, a slow grant that is not released, and two model changes, of which one aborts.
RARE_STATE_SEEDS = (26, 42, 53, 9, 112, 15, 95)
# At most 2% of seeds reach these, and which ones changes with the code. A script reaches them all.
RAREST_STATES = {
    *("dispatcher snapshot sent", "feeder snapshot sent", "cell snapshot sent"),
    "envelopes sent after a newer head's",
}
# No basic trial has these.
WORLDS = {"three-phase grid", "realistic field", "standard curves", "home de-energised"}
BLOCK_STATES = {"scheduled target", "block terms sent", "block cancelled"}


def run_seed_with_a_refused_change(seed, monkeypatch):
    """A seed draws only valid changes, so its first one is also applied with an empty band."""
    trial = draw_basic_trial(seed)
    refused = replace(trial.scenario.model_events[0], planning={"voltage_max_pu": 0.93})
    scenario = replace(trial.scenario, events=(refused, *trial.scenario.events))
    monkeypatch.setattr(
        "cellvpp.simulator.virtual.seeds.runner.draw_basic_trial",
        lambda _: trial._replace(scenario=scenario),
    )
    return run_seed(seed, is_basic=True)


def test_refused_model_change_keeps_the_version_and_the_target():
    cluster = start_cluster()
    player = ModelPlayer(cluster)
    player.start_event(ApplyModelEvent(at_s=0, planning={"voltage_max_pu": 0.93}))
    cluster.wait_until(lambda: player.is_idle)
    cluster.run_for(8)
    assert cluster.list_heads(CELL_GROUP)[-1].context.topology.index.version == 1
    assert cluster.post_target(-0.01).delivered_mw == pytest.approx(-0.01, rel=0.02)
    assert cluster.environment.counters["model change refused"] == 1


def test_fixed_seeds_pass_and_reach_the_rare_states(monkeypatch):
    seeds = (*range(8), *REGRESSION_SEEDS, *RARE_STATE_SEEDS)
    results = [run_seed(seed, is_basic=True) for seed in seeds]
    results.append(run_seed_with_a_refused_change(112, monkeypatch))
    assert {result.seed: result.failures for result in results if result.failures} == {}
    reached = {name for result in results for name in result.counters}
    assert reached | RAREST_STATES | WORLDS | BLOCK_STATES == set(COUNTER_NAMES)


def test_seeds_with_a_block_pass_and_reach_its_states():
    results = [run_seed(seed, has_blocks=True) for seed in (50001008, 50001010)]
    assert [result.failures for result in results] == [[], []]
    assert {name for result in results for name in result.counters} >= BLOCK_STATES


@pytest.mark.parametrize("seed", [0, 1, 2, 3, 4, 5, 6, 24, 78])
def test_seed_passes_in_its_own_world(seed):
    assert run_seed(seed).failures == []


@pytest.mark.parametrize("seed", [2376, 9991, 500839, 2625, 7823, 500541, 2485, 4238, 4369])
def test_basic_seed_has_true_reports_and_recovers(seed):
    assert run_seed(seed, is_basic=True).failures == []


def test_seed_recovers_if_a_moved_cell_has_no_reports_at_its_new_gateway(monkeypatch):
    monkeypatch.setattr(ShardSuccession, "_move_telemetry", lambda *_: None)
    result = run_seed(500541, is_basic=True)
    assert result.failures == []
    assert result.counters["model change active"] == 1


@pytest.mark.parametrize("seed", [7113072, 7115291])
def test_seed_passes_with_defaults_that_fall_over_a_slow_link(seed):
    assert run_seed(seed).failures == []


def test_seed_passes_with_a_summary_from_another_model_version():
    assert run_seed(7115139).failures == []


def test_seeds_draw_every_combination_of_grid_and_field():
    scenarios = [draw_trial(seed).scenario for seed in range(1000)]
    combinations = {
        (
            each.grid.phases,
            each.grid.size_skew,
            each.field.model,
            each.field.volt_var,
            each.field.polled_fraction > 0,
        )
        for each in scenarios
    }
    assert len(combinations) == 2 * 3 * 2 * 2 * 2


def test_promises_hold_in_the_rarest_states():
    cluster = start_cluster()
    CoverageCounter(cluster)
    node_id = cluster.find_head_node(CELL_GROUP)
    node = cluster.nodes[node_id]

    def pause_before_envelopes(address, output):
        frames = output.gateway_frames if address == node_id else []
        if any(isinstance(frame, Envelopes) for _, frame in frames):
            node.process.pause()

    cluster.environment.step_observers.append(pause_before_envelopes)
    cluster.run_for(8)
    cluster.environment.step_observers.remove(pause_before_envelopes)
    node.process.resume()
    cluster.kill_node(node_id)
    for _ in range(140):
        cluster.post_target(-0.01)
        cluster.run_for(4)
    node.start()
    cluster.run_for(20)
    assert set(+cluster.environment.counters) >= RAREST_STATES
    assert {group.state for group in cluster.get_status().groups} == {"healthy"}


def test_seed_replays_the_same_trace_in_another_process():
    lines = []
    run_seed(3, write_trace=lines.append)
    command = [sys.executable, "-m", "cellvpp", "seeds", "--first", "3", "--count", "1", "--trace"]
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    assert len(lines) > 500
    assert output.startswith("\n".join(lines))
    assert "1 of 1 seeds passed" in output


def test_seeds_without_a_reserve_often_catch_nominal_neighbours():
    results = (run_seed(seed, FLAWS["nominal-neighbours"], has_reserve=False) for seed in range(24))
    caught = (result for result in results if "in the worst case" in "".join(result.failures))
    assert len(list(islice(caught, 3))) == 3


@pytest.mark.parametrize("has_spare_budget", [False, True])
@pytest.mark.parametrize("seed", range(12))
def test_seed_catches_nominal_neighbours(seed, has_spare_budget, monkeypatch):
    if has_spare_budget:  # a weaker flaw, whose allowance covers part of the neighbours
        monkeypatch.setattr("cellvpp.simulator.flaws._NominalNeighbourPlanner", CellPlanner)
    failures = "".join(run_seed(seed, FLAWS["nominal-neighbours"]).failures)
    assert "but its allowance is" in failures or "in the worst case" in failures


def test_failing_seed_exits_with_1_and_a_replay_command(monkeypatch, capsys):
    def run_flawed_seed(seed, **options):
        return run_seed(seed, FLAWS["nominal-neighbours"], **options)

    monkeypatch.setattr("cellvpp.cli.seeds.run_seed", run_flawed_seed)
    assert run_cli("seeds", "--first", "5", "--count", "1", "--basic") == 1
    assert "Replay: cellvpp seeds --first 5 --count 1 --trace --basic" in capsys.readouterr().out


def exit_in_worker(seed, **_):
    if multiprocessing.parent_process():
        os._exit(1)
    return SeedResult(seed, [], Counter())


def test_crash_of_a_worker_ends_the_command(monkeypatch):
    monkeypatch.setattr("cellvpp.cli.seeds.run_seed", exit_in_worker)
    with pytest.raises(BrokenProcessPool):
        run_cli("seeds", "--count", "3", "--jobs", "1")


def test_trace_of_several_seeds_is_refused(capsys):
    assert run_cli("seeds", "--trace") == 2
    assert "--trace needs --count 1" in capsys.readouterr().err


def test_voter_does_not_wait_for_a_candidate_that_has_restarted():
    assert run_seed(9701, is_basic=True).failures == []
