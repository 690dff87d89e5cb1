"""Limits on a stiff feeder, where no device power can move a tap."""

import pytest

from tests.envelopes.radial_feeder import RadialFeeder
from tests.known_issues import mark_known_issue


@pytest.mark.parametrize(
    "regulator_count",
    [1, pytest.param(3, marks=mark_known_issue("each regulator in series doubles the tap margin"))],
)
def test_regulators_inside_their_bands_withhold_no_power(regulator_count):
    feeder = RadialFeeder(
        list(range(-1, 8)),
        [0, *[0.004 + 0.0025j, 0.001j] * 4],
        [2, 4, 6, 8],
        homes_per_cell=20,
        device_w=5000,
        bands_pu=tuple((bus, 0.99, 1.01) for bus in (4, 6, 8)[:regulator_count]),
    )
    for device_w in 5000, -5000:
        feeder.settle_taps(500, device_w)
        if feeder.taps.any():
            pytest.fail(f"device_w = {device_w} moves a tap")

    power_w = feeder.plan_power_w(500)

    assert power_w.sum(axis=1).min() > 0.95 * 5000 * feeder.home_count
