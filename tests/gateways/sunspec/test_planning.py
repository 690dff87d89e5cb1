"""The settings and timers, for any readings."""

from hypothesis import given, settings
from hypothesis import strategies as st

from cellvpp.gateways.sunspec.planning import Limits, Sample, plan_powers
from cellvpp.gateways.sunspec.timing import TIMER_ERROR_S, DeviceTiming

POWERS_W = st.integers(0, 10_000)
PROBES_W, UNMETERED_W = st.integers(-400, 400), st.just(0) | POWERS_W


@settings(derandomize=True, max_examples=500)
@given(
    st.builds(Sample, *[POWERS_W] * 4, POWERS_W.map(int.__neg__), POWERS_W, PROBES_W, UNMETERED_W),
    st.builds(Limits, st.integers(-3000, 10_000), POWERS_W),
    st.integers(-20_000, 20_000),
    st.booleans(),
)
def test_settings_keep_the_envelope_however_the_sun_rises(sample, limits, change_w, is_charging):
    sample = sample._replace(
        battery_w=sample.battery_w * (-1 if is_charging else 1),
        solar_w=min(sample.solar_w, sample.max_solar_w),
    )
    plan = plan_powers(sample, limits, change_w)
    assert sample.min_battery_w <= plan.battery_w <= sample.max_battery_w
    assert 0 <= plan.solar_limit_w <= sample.max_solar_w
    ceiling_w = max(limits.export_w + sample.load_w - sample.unmetered_w, 0)
    assert plan.battery_w + plan.solar_limit_w <= ceiling_w
    assert plan.battery_w + sample.solar_w >= -limits.import_w


def test_solar_power_recovers_from_zero_under_an_export_limit_of_zero():
    solar_w = battery_w = 0
    for _ in range(100):
        plan = plan_powers(Sample(500, solar_w, 5000, battery_w, -5000, 5000), Limits(0, 0), 0)
        solar_w, battery_w = min(plan.solar_limit_w, 3000), plan.battery_w
    assert (solar_w, battery_w) == (3000, -2600)


@settings(derandomize=True)
@given(st.floats(0, 4000), st.floats(0.1, 3))
def test_delayed_timer_on_a_slow_clock_ends_within_the_remaining_time(remaining_s, delay_s):
    timer_s = DeviceTiming(max_write_delay_s=delay_s).compute_timer_s(remaining_s)
    end_s = delay_s + TIMER_ERROR_S + timer_s * 1.01 / 0.99
    assert end_s <= remaining_s + 1e-9 or timer_s < 1
    assert end_s > remaining_s - 1.1
