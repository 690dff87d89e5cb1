"""The live box of one bus, whose voltage is that of load alone plus a fixed effect of devices."""

from types import SimpleNamespace

import numpy as np
import pytest

from checks.promises import voltage_checks
from checks.promises.live_envelopes import NO_POWER_W


@pytest.mark.parametrize(
    ("side", "load_alone_pu", "voltage_pu", "expected"),
    [
        (1, 1.0995, 1.0999, True),
        (1, 1.0995, 1.1005, False),
        (1, 1.1005, 1.1020, True),
        (1, 1.1005, 1.1030, False),
        (-1, 0.9405, 0.9395, False),
        (-1, 0.9395, 0.9380, True),
    ],
)
def test_allowance_applies_only_where_load_alone_is_outside_the_band(
    monkeypatch, side, load_alone_pu, voltage_pu, expected
):
    limits_w, zeros = np.int32([[1000], [1000]]), np.zeros(1)
    shard = SimpleNamespace(
        id=0,
        activated_s=np.inf,
        rounds=[SimpleNamespace(sent_s=1.0)],
        grid=SimpleNamespace(lv=SimpleNamespace(resistance_pu=np.zeros((1, 1, 1)))),
        has_curves=False,
        absorbed_var_per_w=0,
        get_measured_load_w=lambda _: zeros,
        compute_live_limits=lambda time_s, *_, **__: limits_w if time_s >= 1 else NO_POWER_W,
    )
    monkeypatch.setattr(voltage_checks, "iterate_shards", lambda _: [shard])
    monkeypatch.setattr(
        voltage_checks,
        "_solve_corner",
        lambda _, case, *__: np.array([voltage_pu if case.limits_w[1] else load_alone_pu]),
    )
    check = voltage_checks.check_upper_voltages if side > 0 else voltage_checks.check_lower_voltages

    assert [has_passed for has_passed, _ in check(None)] == [expected]
