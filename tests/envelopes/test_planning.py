import math

import msgspec
import pytest

from cellvpp.envelopes.planning import Planning
from cellvpp.errors import InputError


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("load_kw", -1.0),
        ("power_factor", math.nan),
        ("policy", "fastest"),
        ("emergency_voltage_max_pu", 1.09),
        ("emergency_voltage_min_pu", 0.95),
        ("minimum_headroom_fraction", 25.0),
        ("source_voltage_pu", (1.02, 0.98)),
    ],
)
def test_invalid_value_is_refused_by_name(name, value):
    with pytest.raises(InputError, match=name):
        Planning(**{name: value})


def test_default_emergency_band_contains_a_wider_normal_band():
    assert Planning().emergency_band_pu == (0.90, 1.13)
    assert Planning(voltage_min_pu=0.85, voltage_max_pu=1.15).emergency_band_pu == (0.85, 1.15)
    assert Planning(emergency_voltage_max_pu=1.11).emergency_band_pu == (0.90, 1.11)


def test_load_bound_per_home_falls_with_the_home_count():
    planning = Planning(load_kw=1.0, load_diversity_kw=4.0)
    assert planning.compute_load_bound_w([0, 1, 100]).tolist() == [0, 5000, 140_000]


def test_unknown_policy_in_a_file_lists_the_valid_ones():
    with pytest.raises(msgspec.ValidationError, match=r"proportional.*equal.*max-total.*EQUAL"):
        msgspec.toml.decode('policy = "EQUAL"', type=Planning)
