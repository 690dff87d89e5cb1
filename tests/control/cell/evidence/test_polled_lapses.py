"""The estimate for polled homes that still offer, but have fetched an old round."""

import numpy as np
import pytest

from cellvpp.grid.spec import GridSpec
from cellvpp.market.offers import DOWN
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster


def estimate_polled_homes(expiry_s, poll_s):
    """Return the estimate 4 s ahead, and the lapse change of all homes. Times count from now."""
    field = FieldSettings(polled_fraction=1.0, poll_interval_s=60)
    cluster = VirtualCluster(Scenario(grid=GridSpec(homes=60, cells=3, feeders=1), field=field))
    cluster.wait_until_ready()
    cluster.run_for(130)
    head = cluster.list_heads(cluster.topology.shards[0].cell_group)[-1]
    offering, now_s = head.envelopes.offering, head.context.now_s
    homes, record = np.flatnonzero(head.model.register.is_polled), offering.record
    assert record.is_offering[homes].all()
    head.telemetry.fetched_s[homes] = now_s + poll_s - 60
    head.telemetry.fetched_expiry_s[homes] = now_s + expiry_s
    answers = offering.estimator.sum_answers(np.ones(3, np.bool_))
    answers.is_reachable[:] = True
    cells = head.telemetry.find_cells(homes)
    leased_w, default_w = record.weather.estimate_powers_w(record.evidence, homes, cells)
    lapse_w = (default_w - leased_w).sum()
    assert lapse_w < 0
    return offering.estimator.estimate_unreachable(answers, now_s, now_s + 4), lapse_w


@pytest.mark.parametrize("poll_s", [3, 10])
def test_lease_that_ends_before_the_next_poll_is_in_the_range(poll_s):
    estimate, lapse_w = estimate_polled_homes(expiry_s=0.5, poll_s=poll_s)
    assert estimate.expected_w.sum() == 0
    assert estimate.common_w[:, DOWN].sum() >= -lapse_w


@pytest.mark.parametrize(
    ("expiry_s", "poll_s"),
    [
        pytest.param(3, 1, id="poll before expiry"),
        pytest.param(5, 10, id="expiry after interval"),
        pytest.param(-50, 10, id="unknown duration"),
    ],
)
def test_other_polled_leases_add_no_doubt(expiry_s, poll_s):
    estimate, _ = estimate_polled_homes(expiry_s, poll_s)
    assert not estimate.expected_w.any() and not estimate.common_w.any()
