import math

import pytest

from cellvpp.errors import InputError
from cellvpp.grid.spec import GridCounts, GridSpec


def test_omitted_counts_keep_the_proportions_of_the_preset():
    counts = GridSpec(preset="ruvela", homes=60_000, batteries=7).resolve_counts()
    assert counts == GridCounts(60_000, 48_000, 7, 6_000, 300, 18)


@pytest.mark.parametrize(
    ("values", "message"),
    [
        ({"preset": "village"}, "unknown preset 'village'"),
        ({"homes": 0}, "grid.homes = 0"),
        ({"homes": 10**400}, "grid.homes"),
        ({"homes": 10, "solar_systems": 11}, "grid.solar_systems = 11"),
        ({"batteries": -1}, "grid.batteries = -1"),
        ({"homes": 10, "cells": 11}, "grid.cells = 11"),
        ({"preset": "ruvela", "cells": 2}, "grid.cells = 2"),
        ({"cells": 10, "feeders": 11}, "grid.feeders = 11"),
        ({"size_skew": math.nan}, "grid.size_skew"),
        ({"seed": -1}, "seed = -1"),
        ({"network": "a.dss", "homes": 5}, "grid.homes cannot be combined"),
        ({"network": "a.dss", "ev_penetration": 1.5}, "grid.ev_penetration = 1.5"),
        ({"solar_penetration": 0.5}, "needs grid.network"),
    ],
)
def test_impossible_spec_is_refused(values, message):
    with pytest.raises(InputError, match=message):
        GridSpec(**values)
