"""Every command may be the last one that the devices receive."""

from copy import copy

import numpy as np
import pytest

from cellvpp.audit.true_power import compute_tolerance_w, list_true_intervals
from cellvpp.consensus.messages import GroupMessage
from cellvpp.control.cell.tracking.control_law import ControlLaw, FrameTimes
from cellvpp.control.cell.tracking.observer import PlantObserver
from cellvpp.control.cell.tracking.response import KNOTS_S
from cellvpp.protocol.entries import Pulse
from cellvpp.simulator.targets import Target
from tests.control.cell.tracking.test_closed_loop import start_run

HOME_COUNT = 1000
AGES_S = np.arange(0, 20, 0.25)


def predict_path_w(observer, now_s):
    """Return the power of the next 20 s, if no further frame arrives."""
    observer = copy(observer)
    observer.commands = copy(observer.commands)
    observer.commands.record_expiry(np.inf)
    return np.array([observer.predict_kinds_w(now_s + age_s).sum() for age_s in AGES_S])


def play_shares(shares_w, solar_w, pulse_fraction, is_learnt=True):
    """Yield each frame's predicted path, its power if it outlasts its expiry, and its commands."""
    observer = PlantObserver(1)
    half_rise_s = np.array([[1.2], [6], [7]])
    observer.model.restore_values(0.9 / (1 + (half_rise_s / KNOTS_S.clip(1e-3)) ** 3))
    if not is_learnt:
        observer.model.assume_unknown_response()
    observer.model.link_delay_s = 1.0
    law = ControlLaw(observer, HOME_COUNT)
    available_w = np.array([[900_000, 100_000, 0], [400_000, 100_000, solar_w]])
    for index, share_w in enumerate(shares_w):
        law.record_share(share_w, now_s := 4.0 * index)
        times = FrameTimes(now_s, now_s + 4, now_s + 12)
        commands = law.compute_commands(share_w, available_w, np.full(3, pulse_fraction), times)
        pulse = Pulse(commands.pulse_w[None], commands.pulse_s)
        observer.commands.record_command(commands.held_w[None], now_s, times.expiry_s, pulse)
        for kind_w in (commands.pulse_w.round(), commands.held_w):
            assert (-available_w[1] <= kind_w).all() and (kind_w <= available_w[0]).all()
        held_w = observer.predict_kinds_w(now_s + 16).sum()
        yield predict_path_w(observer, now_s), held_w, commands


def compute_range_w(shares_w):
    """A change of share may add 2% of the larger one, which is a target's tolerance."""
    margin_w = (0.01 if np.ptp(shares_w) == 0 else 0.02) * np.abs(shares_w).max()
    margin_w += 2 * HOME_COUNT
    return min(*shares_w, 0) - margin_w, max(*shares_w, 0) + margin_w


@pytest.mark.parametrize("pulse_fraction", [0, 1])
@pytest.mark.parametrize("solar_w", [0, 3_000_000])
@pytest.mark.parametrize("seed", range(3))
def test_held_power_is_between_zero_and_the_share(seed, solar_w, pulse_fraction):
    shares_w = np.random.default_rng(seed).choice([-2e6, -3e5, 0, 6e5], 15).repeat(3)
    frames = play_shares(shares_w, solar_w, pulse_fraction, is_learnt=False)
    for share_w, (_, held_w, _) in zip(shares_w, frames, strict=True):
        margin_w = 0.01 * abs(share_w) + HOME_COUNT + 1
        assert min(share_w, 0) - margin_w <= held_w <= max(share_w, 0) + margin_w


@pytest.mark.parametrize("pulse_fraction", [0, 0.5, 1])
@pytest.mark.parametrize("solar_w", [0, 3_000_000])
@pytest.mark.parametrize("seed", range(3))
def test_predicted_power_stays_between_zero_and_the_share(seed, solar_w, pulse_fraction):
    """Only the commands of earlier shares can keep it outside, and the expiry can add nothing."""
    shares_w = np.random.default_rng(seed).choice([-2e6, -6e5, -3e5, 0, 6e5], 6).repeat(12)
    for index, (path_w, held_w, commands) in enumerate(
        play_shares(shares_w, solar_w, pulse_fraction)
    ):
        low_w, high_w = compute_range_w(shares_w[max(index - 11, 0) : index + 1])
        assert low_w <= path_w.min() and path_w.max() <= high_w
        low_w, high_w = compute_range_w(shares_w[[index]])
        assert low_w <= held_w <= high_w
        assert pulse_fraction or np.array_equal(commands.pulse_w, commands.held_w)


def test_pulse_delivers_a_step_sooner_than_held_commands_can():
    def compute_error_w(pulse_fraction):
        *_, (path_w, _, _) = play_shares([-3e5, -3e5, -5e5, -5e5], 3_000_000, pulse_fraction)
        return abs(path_w[AGES_S == 4].item() + 5e5)

    assert compute_error_w(1) < 0.7 * compute_error_w(0)


@pytest.mark.parametrize(("first_mw", "step_mw"), [(-0.25, -3.5), (-0.25, -1.2), (-3.5, -0.25)])
def test_quorum_lost_after_a_step_leaves_the_plant_within_the_targets(first_mw, step_mw):
    run = start_run(76, (Target(0, first_mw), Target(60, step_mw)))
    cluster, group = run.cluster, run.cluster.topology.shards[0].cell_group
    cluster.run_for(61)
    cluster.network.drop_rules.append(
        lambda packet: isinstance(packet.message, GroupMessage) and packet.message.group == group
    )
    for interval in list_true_intervals(run.play_to_end())[15:]:
        assert 1.02e6 * min(first_mw, step_mw) <= interval.change_w.min()
        assert interval.change_w.max() <= 6000
        low_mw, high_mw = interval.post.report.expected_range_mw
        assert low_mw <= interval.tracking.true_w / 1e6 <= high_mw


@pytest.mark.parametrize(
    ("seed", "first_mw", "step_mw"), [(7, -0.8, 0), (4, 0.4, 0), (1, 0.2, -0.4)]
)
def test_pulse_of_a_small_plant_does_not_pass_its_target(seed, first_mw, step_mw):
    run = start_run(68, (Target(0, first_mw), Target(60, step_mw)), seed=seed)
    cluster, group = run.cluster, run.cluster.topology.shards[0].cell_group
    if step_mw:
        cluster.run_for(61)
        cluster.network.drop_rules.append(
            lambda packet: (
                isinstance(packet.message, GroupMessage) and packet.message.group == group
            )
        )
    true_w = np.concatenate([each.change_w for each in list_true_intervals(run.play_to_end())[15:]])
    excess_w = np.sign(step_mw - first_mw) * (true_w - 1e6 * step_mw)
    assert -0.05e6 < excess_w.max() <= compute_tolerance_w(1e6 * step_mw, 3000)
