"""An inverter that does not answer, or is not the expected one, counts for what it can do."""

import json

import pytest

from cellvpp.gateways.sunspec.timing import DeviceTiming
from cellvpp.protocol import home_faults
from cellvpp.protocol.gateway_frames import LAPSED, LEASED, OFFLINE
from cellvpp.runtime.clock import read_monotonic_s
from checks.harness.processes import run_async, wait_until
from checks.harness.sunspec import FaultyHome, create_register, run_gateway


@pytest.mark.parametrize("is_listed", [True, False])
@run_async
async def test_home_that_was_never_reached_is_charged_at_its_rating(tmp_path, is_listed):
    async with run_gateway(tmp_path, home := FaultyHome(battery_w=0)) as gateway:
        home.close()
        if not is_listed:
            gateway.rows.clear()
        await gateway.wait_for_telemetry(lambda each: each.status[0])
        gateway.send_envelopes(export_w=1000)
        telemetry = gateway.get_telemetry()
    assert (telemetry.status[0], telemetry.default_export_w[0]) == (LAPSED, 5000)
    assert telemetry.faults[0] & home_faults.UNKNOWN_LIMITS


@run_async
async def test_homes_that_exchange_addresses_are_refused_until_the_table_changes(tmp_path):
    homes = FaultyHome("first", battery_w=0), FaultyHome("second", battery_w=0)
    async with run_gateway(tmp_path, *homes) as gateway:
        await gateway.settle_lease(export_w=6000, has_load=False)
        first, second = homes
        first.inverters, second.inverters = second.inverters, first.inverters
        for home in homes:
            await home.cycle_power()

        telemetry = await gateway.wait_for_telemetry(lambda each: (each.status == LAPSED).all())
        assert telemetry.default_export_w.tolist() == [5000, 5000]
        assert [home.by_kind["solar"].get_control("") for home in homes] == [0, 0]

        gateway.change_row("solar", port=second.port)
        gateway.restart()
        await gateway.wait_for_telemetry(lambda each: each.default_export_w[0] == 1500)
        await wait_until(lambda: first.by_kind["solar"].get_control("") > 0)


@pytest.mark.parametrize("has_addresses", [True, False], ids=["current store", "store of 0.6.0"])
@run_async
async def test_corrected_table_moves_an_inverter_to_another_home(tmp_path, has_addresses):
    homes = FaultyHome("first", battery_w=0), FaultyHome("second", battery_w=0)
    async with run_gateway(tmp_path, *homes) as gateway:
        await gateway.settle_lease(export_w=6000, has_load=False)
        gateway.rows["first"], gateway.rows["second"] = reversed(gateway.rows.values())
        if not has_addresses:
            (path,) = tmp_path.rglob("*.json")
            records = json.loads(path.read_text())
            for stored in records.values():
                del stored["inverters"]["solar"]["address"]
            path.write_text(json.dumps(records))
        gateway.restart()
        await gateway.settle_lease(export_w=6000, has_load=False)
        record = gateway.controllers.store.records[0].inverters["solar"]
    assert record.tested_identity.endswith("second")


@run_async
async def test_home_is_offline_while_its_silent_battery_may_follow_a_setpoint(tmp_path):
    async with run_gateway(tmp_path, home := FaultyHome()) as gateway:
        await gateway.settle_lease(export_w=6000)
        await gateway.send_setpoints(2000)
        controller, battery = gateway.controllers.by_id[0], home.by_kind["battery"]
        await wait_until(lambda: abs(controller.battery_change_w - 2000) < 50)
        epoch, home.silent_kinds = controller.counters.epoch, {"battery"}

        await wait_until(lambda: "battery" not in controller.equipment.ready_inverters)
        assert gateway.get_telemetry().status[0] == OFFLINE
        assert controller.counters.epoch != epoch
        await gateway.wait_for_telemetry(lambda each: each.status[0] == LEASED)
        assert home.measure_powers_w()["battery"] == battery.get_control("") == 0


@pytest.mark.parametrize("has_power_value", [True, False])
@run_async
async def test_battery_without_a_meter_is_idle_while_solar_sleeps(tmp_path, has_power_value):
    async with run_gateway(tmp_path, home := FaultyHome()) as gateway:
        del gateway.rows["home"]["meter"]
        solar = home.by_kind["solar"]
        solar.available_w = 0
        await gateway.settle_lease(export_w=6000, has_load=False)
        if has_power_value:
            home.silent_kinds = {"solar"}
        else:
            solar.update_state, solar.registers[701, "W"] = lambda _: None, None
        equipment = gateway.controllers.by_id[0].equipment
        await wait_until(lambda: "solar" not in equipment.ready_inverters)

        await gateway.settle_lease(export_w=6000, has_load=False)

        assert home.measure_powers_w()["battery"] == 0
        assert await gateway.send_setpoints(3000) == [3000]
        assert not gateway.get_telemetry().faults[0]


@run_async
async def test_solar_power_supplies_its_home_under_an_export_limit_of_zero(tmp_path):
    home = FaultyHome(battery_w=0)
    home.load_w = 2000
    async with run_gateway(tmp_path, home) as gateway:
        await gateway.settle_lease(export_w=0, default_export_w=0)
        await wait_until(lambda: home.measure_powers_w()["solar"] == 2000)


@run_async
async def test_long_read_interval_dates_a_step_by_its_write(tmp_path):
    timing = DeviceTiming(response_s=2.0, read_interval_s=4.0)
    async with run_gateway(tmp_path, home := FaultyHome(solar_w=0), timing=timing) as gateway:
        del gateway.rows["home"]["meter"]
        gateway.register = create_register([home], version=1, settle_s=15.0)
        await gateway.settle_lease(export_w=6000, has_load=False)
        controller = gateway.controllers.by_id[0]
        await wait_until(lambda: read_monotonic_s() > controller.read_s + 3)
        start_s = read_monotonic_s()
        await gateway.send_setpoints(2000, duration_s=30)

        end = await gateway.wait_for_telemetry(lambda each: each.change_series[-1][0] > start_s + 4)

    assert home.by_kind["battery"].get_control("") == 2000
    assert not any(point.change_ws for point in end.change_series if point.time_s <= start_s)
    assert end.change_series[-1].change_ws == 1000
