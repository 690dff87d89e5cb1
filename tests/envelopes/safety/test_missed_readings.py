"""A frozen meter that misses a sample is not taken for one that works."""

import numpy as np
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.plans.offline import run_steps
from cellvpp.envelopes.safety.estimation import Readings, StateEstimator
from cellvpp.envelopes.safety.tiers import Tiers
from tests.grid.support import build_whole_grid


@pytest.mark.parametrize(("middle_pu", "is_used"), [(np.nan, True), (1.041, False)])
def test_only_a_changed_reading_contradicts_an_outlier(middle_pu, is_used):
    tiers = Tiers(build_whole_grid(seed=1, homes=30, cells=1, feeders=1), Planning())
    estimator, readings = StateEstimator(tiers), Readings.from_load(tiers, np.zeros(30, np.int32))

    for step, others_pu in enumerate([1.04, 1.04, middle_pu, 1.04, 1.04]):
        voltage_pu = np.full(30, 1.04, np.float32)
        voltage_pu[0], voltage_pu[1:5] = 1.12 if step else 1.04, others_pu
        run_steps(estimator.estimate_state(readings._replace(voltage_pu=voltage_pu)))

    assert (estimator.compute_unconfirmed_gaps_pu()[0, 0] > 0.07) == is_used
    assert np.isnan(estimator.residual_pu[0])


@pytest.mark.parametrize("missed_step", [None, 1, 2, 3])
def test_missed_sample_does_not_make_a_frozen_reading_valid(missed_step):
    tiers = Tiers(build_whole_grid(seed=1, homes=30, cells=1, feeders=1), Planning())
    estimator, readings = StateEstimator(tiers), Readings.from_load(tiers, np.zeros(30, np.int32))

    def estimate_residuals_pu(export_w, voltage_pu):
        sample = readings._replace(
            device_va=np.full(30, export_w, np.complex64),
            voltage_pu=np.full(30, voltage_pu, np.float32),
        )
        run_steps(estimator.estimate_state(sample))
        return estimator.residual_pu

    for step, export_w in enumerate([0, 0, 10_000, 10_000, 10_000]):
        residual_pu = estimate_residuals_pu(export_w, np.nan if step == missed_step else 1.04)

    assert np.isnan(residual_pu).all()
    assert np.isfinite(estimate_residuals_pu(10_000, 1.05)).any()
