from types import SimpleNamespace

import pytest

from checks.recovery.resources import compare_energy

SAMPLES_MWH = [(-1.0, -1.0)] * 28 + [(0.0, 0.0)] * 2
FINAL_ROW = {"status": "final", "measured_s": 300, "measured_mwh": -28.0}
FINAL_ROW |= {"final_low_mwh": -29.0, "final_high_mwh": -27.0}


@pytest.mark.parametrize(
    ("fields", "has_passed"),
    [
        (FINAL_ROW, True),
        (FINAL_ROW | {"measured_mwh": -27.9, "final_low_mwh": -27.9}, False),
        (FINAL_ROW | {"measured_mwh": -27.6}, False),
        ({"status": "partial", "measured_s": 280, "measured_mwh": -28.4}, False),
        ({"status": "partial", "measured_s": 280, "measured_mwh": -28.0}, True),
        ({"status": "partial", "measured_s": 280, "measured_mwh": -26.0}, True),
        ({"status": "partial", "measured_s": 280, "measured_mwh": -29.0}, False),
        ({"status": "partial", "measured_s": 280, "measured_mwh": -25.0}, False),
        ({"status": "partial", "measured_s": 230, "measured_mwh": -23.0}, False),
        ({"status": "missing", "measured_s": 0, "measured_mwh": None}, False),
    ],
)
def test_settlement_row_passes_only_with_the_true_energy_of_its_measured_time(fields, has_passed):
    assert compare_energy([SimpleNamespace(**fields)], SAMPLES_MWH)[1] == has_passed
