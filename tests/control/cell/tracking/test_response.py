import numpy as np
import pytest

from cellvpp.control.cell.tracking.response import KNOTS_S, ResponseModel, compute_knot_weights


def read_steps(model, half_rise_time_s, step_count):
    """Give `model` the readings of `step_count` steps of 10 kW in every kind."""
    curve = 1 / (1 + (half_rise_time_s / KNOTS_S.clip(1e-3)) ** 3)
    for weights in np.tile(compute_knot_weights(np.arange(1.0, 9), 0.0), (step_count, 1)):
        regressors_w = np.tile(10_000 * weights, (3, 1))
        model.update_values(regressors_w, regressors_w @ curve, np.full(3, 100.0))


def test_one_step_corrects_a_response_that_was_learnt_during_a_link_fault():
    model = ResponseModel()
    model.assume_unknown_response()
    read_steps(model, half_rise_time_s=8.0, step_count=5)
    assert model.compute_rise_times_s(0.5) == pytest.approx(8.0, abs=0.5)
    read_steps(model, half_rise_time_s=2.0, step_count=1)
    assert model.compute_rise_times_s(0.5) == pytest.approx(2.0, abs=0.5)
