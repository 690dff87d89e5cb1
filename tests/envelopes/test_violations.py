import copy

import numpy as np

from cellvpp.envelopes.violations import UnsafeNetworkError, Violation


def test_unsafe_network_error_survives_the_return_from_a_worker_process():
    violation = Violation("lv", 0, 1, "undervoltage", 0.9, "bus 1 of cell 0", np.ones(1, bool))
    error = UnsafeNetworkError([violation])
    assert str(copy.deepcopy(error)) == str(error)
