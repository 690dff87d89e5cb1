import numpy as np
import pytest

from cellvpp.simulator.regulation_signal import generate_regulation_signal
from cellvpp.simulator.targets import DeskTable, Target

TIMES_S = np.arange(0, 4 * 86_400, 4.0)


@pytest.mark.parametrize("seed", [1, 2])
def test_signal_has_the_statistics_of_the_public_one(seed):
    signal = generate_regulation_signal(seed, TIMES_S)
    steps = np.percentile(np.abs(np.diff(signal)), [50, 99])
    assert (*steps, np.mean(np.abs(signal) == 1)) == pytest.approx((0.023, 0.166, 0.24), rel=0.1)


def test_signal_is_added_to_the_targets_and_is_independent_of_the_duration():
    desk = DeskTable(targets=(Target(0, net_export_mw=50),), regulation_mw=8)
    targets_mw = [target.net_export_mw for target in desk.list_dispatch_targets(20, seed=1)]
    assert targets_mw == pytest.approx(50 + 8 * generate_regulation_signal(1, TIMES_S)[:20])
    assert desk.list_dispatch_targets(20, seed=2) != desk.list_dispatch_targets(20, seed=1)
