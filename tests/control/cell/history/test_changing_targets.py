"""History's energies with a new target in every interval, while the cell head is replaced."""

import random

import pytest

from cellvpp.simulator.model_events import ApplyModelEvent
from cellvpp.simulator.node_events import KillNode
from cellvpp.simulator.targets import Target
from tests.control.cell.history.test_recorder import RecordedRun

KILLS = [KillNode(at_s=at_s, node="cell_head", duration_s=5) for at_s in range(41, 300, 50)]
MODEL_CHANGES = [ApplyModelEvent(at_s=at_s, replaced_transformers=1) for at_s in range(30, 300, 60)]


@pytest.mark.parametrize(
    "events",
    [
        pytest.param([], id="no event"),
        pytest.param(KILLS, id="failovers"),
        pytest.param(MODEL_CHANGES, id="model changes"),
    ],
)
def test_dispatched_energy_follows_changing_targets_through_new_heads(tmp_path, events):
    rng = random.Random(1)
    targets = tuple(Target(at_s, round(rng.uniform(-0.5, 0.15), 3)) for at_s in range(0, 352, 4))
    run = RecordedRun(tmp_path, *events, targets=targets)
    _, _, feeder = run.finish_period()
    true_wh = sum(score.true_mw for score in run.scores) * 4e6 / 3600
    assert feeder["dispatched_wh"] == pytest.approx(true_wh, rel=0.01)
