"""Which polled homes count as following their terms."""

import numpy as np

from cellvpp.control.cell.polled.responses import ResponseMonitor
from cellvpp.simulator.virtual.seeds.runner import run_seed


def test_reading_is_compared_with_the_envelope_that_preceded_its_fetch(monkeypatch):
    """All devices are ideal. Two homes fetch the first envelope that has room for their terms."""
    update_gains, verified_gains = ResponseMonitor.update_gains, []

    def record_gains(monitor, unlisted_fraction):
        update_gains(monitor, unlisted_fraction)
        verified_gains.extend(monitor.gains[monitor.is_verified])

    monkeypatch.setattr(ResponseMonitor, "update_gains", record_gains)
    run_seed(91000845, has_blocks=True, has_resources=True)
    assert np.unique(verified_gains).tolist() == [1]
