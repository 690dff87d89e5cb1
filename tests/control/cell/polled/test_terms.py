"""The change that terms make at one home."""

import numpy as np
import pytest

from cellvpp.control.cell.polled.terms import BlockTerms, PolledPowers

NONE = np.nan


@pytest.mark.parametrize(
    ("preferred_w", "counted_load_w", "highest_w", "terms_w", "expected_w"),
    [
        pytest.param(6000, 0, 6000, (1000, NONE, NONE), -3000, id="from the envelope"),
        pytest.param(6000, 0, 6000, (9000, NONE, NONE), 0, id="above the envelope"),
        pytest.param(2000, 0, 9000, (NONE, NONE, 5000), 3000, id="battery up to the envelope"),
        pytest.param(2000, 0, 9000, (NONE, NONE, -5000), -2500, id="battery within its range"),
        pytest.param(4000, 0, 9000, (0, NONE, -1000), -3000, id="battery under a limit"),
        pytest.param(-3000, 0, 0, (NONE, 2000, NONE), 1000, id="import of the devices"),
        pytest.param(-3000, 1000, 0, (NONE, 2000, NONE), 2000, id="import with the load"),
        pytest.param(-3000, 1000, -1400, (NONE, 0, NONE), 1600, id="charging for a departure"),
    ],
)
def test_change_of_terms(preferred_w, counted_load_w, highest_w, terms_w, expected_w):
    powers = PolledPowers(
        preferred_w=np.int32([preferred_w]),
        load_w=np.int32([1000]),
        counted_load_w=np.int32([counted_load_w]),
        limits_w=np.int32([[4000], [7000]]),
        battery_range_w=np.int32([[5000], [2500]]),
        highest_w=np.int32([highest_w]),
    )
    terms = BlockTerms(*np.reshape([0, 300, *terms_w], (-1, 1, 1)))
    assert powers.compute_changes_w(terms).item() == expected_w
