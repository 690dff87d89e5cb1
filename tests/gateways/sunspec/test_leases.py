"""The devices end each lease themselves, over real sockets and in real time."""

import asyncio
import time

import pytest
from msgspec.structs import replace

from cellvpp.gateways.sunspec.simulated_home import RAMP_S
from cellvpp.numerics.arrays import UNKNOWN
from cellvpp.protocol import home_faults
from cellvpp.protocol.gateway_frames import LAPSED, LEASED
from cellvpp.protocol.model_frames import ShardList
from cellvpp.runtime.clock import read_monotonic_s
from checks.harness.processes import run_async, wait_until
from checks.harness.sunspec import SETTLE_S, TIMING, FaultyHome, create_register, run_gateway


async def wait_for_powers(home, **expected_w):
    await wait_until(lambda: home.measure_powers_w() == pytest.approx(expected_w, abs=30))


async def wait_for_steady_reading(gateway):
    """The devices are read in turn, so the load is wrong by some watts during a ramp."""
    return await gateway.wait_for_telemetry(
        lambda each: (
            each.load_w[0] == 500
            and each.measured_w[0] == round(gateway.homes[0].by_kind["battery"].get_control(""))
        )
    )


async def wait_for_reversion(home):
    """Return the time at which every inverter's setting is its reversion value."""

    def has_reverted():
        home.measure_powers_w()
        return all(each.get_control("") == each.get_control("Rvrt") for each in inverters)

    inverters = home.inverters.values()
    await wait_until(has_reverted)
    return read_monotonic_s()


@run_async
async def test_battery_follows_setpoints_inside_the_envelope_and_drops_them_at_expiry(tmp_path):
    async with run_gateway(tmp_path, home := FaultyHome()) as gateway:
        await gateway.settle_lease(export_w=3000, import_w=500)
        await wait_for_powers(home, solar=4000, battery=-3500)
        telemetry = await wait_for_steady_reading(gateway)
        assert (telemetry.measured_w[1], telemetry.voltage_mpu[0]) == (4000, 1009)
        assert telemetry.stored_wh[0] == pytest.approx(5000, abs=20)
        assert telemetry.minimum_w.tolist() == [-5000, 4000]

        assert await gateway.send_setpoints(2000) == [2000]
        await wait_for_powers(home, solar=4000, battery=-1500)
        await wait_for_steady_reading(gateway)
        assert await gateway.send_setpoints(-4000) == [-1000]  # the import limit binds
        await wait_for_powers(home, solar=4000, battery=-4500)
        await wait_for_steady_reading(gateway)
        end_s = read_monotonic_s() + 8
        assert await gateway.send_setpoints(8000, duration_s=8) == [2900]
        announced_s = read_monotonic_s() + gateway.acknowledgement.remaining_s
        await wait_for_powers(home, solar=4000, battery=-600)
        await wait_until(lambda: home.by_kind["battery"].get_control("") < -3000)
        assert announced_s - 0.5 < read_monotonic_s() < end_s
        assert announced_s < end_s - TIMING.max_write_delay_s


@pytest.mark.parametrize("write_delay_s", [0.0, 0.8])
@pytest.mark.parametrize("kind", ["solar", "battery"])
@run_async
async def test_inverter_of_a_killed_gateway_reverts_by_the_end_of_its_lease(
    tmp_path, kind, write_delay_s
):
    home = FaultyHome(**{"battery_w" if kind == "solar" else "solar_w": 0})
    async with run_gateway(tmp_path, home) as gateway:
        await gateway.settle_lease(export_w=6000, duration_s=60)
        await gateway.send_setpoints(3500, duration_s=60)
        await wait_for_powers(home, **{kind: 4000})
        home.write_delay_s = write_delay_s
        end_s = await gateway.settle_lease(export_w=6000, duration_s=9)  # it replaces a longer one
        gateway.kill()

        assert end_s - 4 < await wait_for_reversion(home) <= end_s
        await wait_for_powers(home, **{kind: 1500 if kind == "solar" else 0})
        assert read_monotonic_s() <= end_s + RAMP_S


@run_async
async def test_power_that_rests_on_load_or_on_another_inverter_reverts_within_settle_s(tmp_path):
    homes = FaultyHome("solar", battery_w=0), FaultyHome("battery", solar_w=0), FaultyHome("both")
    for home in homes:
        home.load_w = 3000
    async with run_gateway(tmp_path, *homes) as gateway:
        await gateway.settle_lease(export_w=1000, default_export_w=200)
        await wait_until(
            lambda: all(sum(each.measure_powers_w().values()) > 2900 for each in homes)
        )
        gateway.kill()
        end_s = read_monotonic_s() + SETTLE_S
        for home in homes:
            home.load_w = 0

        await wait_until(lambda: all(0 <= home.measure_net_export_w() <= 200 for home in homes))
        assert read_monotonic_s() <= end_s


@run_async
async def test_steady_home_gets_only_renewals_and_never_reverts(tmp_path):
    homes = FaultyHome("solar", battery_w=0), FaultyHome("battery", solar_w=0)
    async with run_gateway(tmp_path, *homes) as gateway:
        await gateway.settle_lease(export_w=6000, duration_s=40)
        await gateway.settle_lease(export_w=6000, duration_s=9)
        solar, battery = (home.by_kind[home.name] for home in homes)
        await wait_for_powers(homes[1], battery=500)
        solar.write_count = battery.write_count = 0
        for index in range(100):
            if index % 20 == 0:
                gateway.send_envelopes(export_w=6000, duration_s=9)
            homes[1].load_w = 500 + 10 * (index % 3)
            await asyncio.sleep(0.1)
            for home in homes:
                home.measure_powers_w()
            assert (solar.get_control(""), battery.get_control("")) == (100, 500)
        assert 2 <= solar.write_count <= 5 and 2 <= battery.write_count <= 5


@run_async
async def test_lost_write_confirms_nothing_and_releases_no_lease(tmp_path):
    async with run_gateway(tmp_path, home := FaultyHome(solar_w=0)) as gateway:
        end_s = await gateway.settle_lease(export_w=6000, duration_s=12)
        await gateway.send_setpoints(3500, duration_s=60)
        await wait_for_powers(home, battery=4000)
        home.loses_writes = True
        assert await gateway.send_setpoints(1000, duration_s=60) == [UNKNOWN]
        gateway.send_envelopes(export_w=500, default_export_w=500)

        assert await wait_for_reversion(home) <= end_s
        assert gateway.get_telemetry().settled_sequence[0] == 1
        home.loses_writes = False
        await gateway.wait_for_telemetry(lambda each: each.settled_sequence[0] == gateway.sequence)
        await wait_for_powers(home, battery=1000)


@run_async
async def test_write_that_lands_after_its_timeout_is_corrected(tmp_path):
    async with run_gateway(tmp_path, home := FaultyHome(solar_w=0)) as gateway:
        await gateway.settle_lease(export_w=6000)
        home.write_delay_s, battery = 3.0, home.by_kind["battery"]
        assert await gateway.send_setpoints(3500) == [UNKNOWN]
        home.write_delay_s = 0.0
        gateway.send_envelopes(export_w=500)

        await wait_until(lambda: battery.get_control("") == 4000)
        landed_s = read_monotonic_s()
        await wait_until(lambda: battery.get_control("") <= 1000)
        assert read_monotonic_s() < landed_s + 2


@run_async
async def test_devices_resume_the_lease_after_a_power_cycle_without_another_test(tmp_path):
    async with run_gateway(tmp_path, home := FaultyHome()) as gateway:
        await gateway.settle_lease(export_w=3000)
        await wait_for_powers(home, solar=4000, battery=-3500)
        epoch, battery = gateway.get_telemetry().counter_epoch[0], home.by_kind["battery"]
        battery.revert_function = None  # a reversion test would call it

        await home.cycle_power()

        assert home.measure_powers_w() == {"solar": 0, "battery": 0}
        await wait_for_powers(home, solar=4000, battery=-3500)
        telemetry = gateway.get_telemetry()
        assert (telemetry.status[0], telemetry.faults[0]) == (LEASED, 0)
        assert telemetry.counter_epoch[0] != epoch


@run_async
async def test_inverter_that_powers_on_unlimited_is_charged_at_its_rating_for_good(tmp_path):
    async with run_gateway(tmp_path, home := FaultyHome(battery_w=0)) as gateway:
        await gateway.settle_lease(export_w=2000)
        assert gateway.get_telemetry().default_export_w[0] == 1500
        solar = home.by_kind["solar"]
        solar.power_on_controls["WMaxLimPctEna"] = 0

        await home.cycle_power()
        solar.power_w = 4000

        telemetry = await gateway.wait_for_telemetry(lambda each: each.default_export_w[0] == 5000)
        assert telemetry.faults[0] == home_faults.DISABLED_LIMIT
        await wait_for_powers(home, solar=2500)
        gateway.restart()
        telemetry = await gateway.wait_for_telemetry(lambda each: each.status[0])
        assert telemetry.default_export_w[0] == 5000


@run_async
async def test_restarted_gateway_follows_the_stored_default_before_any_node_answers(tmp_path):
    async with run_gateway(tmp_path, home := FaultyHome(battery_w=0)) as gateway:
        await gateway.settle_lease(export_w=6000, duration_s=600, default_export_w=1200)
        await wait_for_powers(home, solar=4000)

        gateway.restart()

        await wait_for_powers(home, solar=1700)
        telemetry = gateway.get_telemetry()
        assert (telemetry.status[0], telemetry.settled_sequence[0]) == (LAPSED, 0)
        assert telemetry.default_export_w[0] == 1200
        assert await gateway.send_setpoints(1000) == [0]


@run_async
async def test_lower_default_is_reported_only_once_the_inverter_reverts_to_it(tmp_path):
    async with run_gateway(tmp_path, home := FaultyHome(battery_w=0)) as gateway:
        await gateway.settle_lease(export_w=6000, default_export_w=3000)
        home.loses_writes = True
        gateway.send_envelopes(export_w=6000, default_export_w=1000)
        await gateway.wait_for_telemetry(lambda telemetry: not telemetry.status[0])
        gateway.restart()

        telemetry = await gateway.wait_for_telemetry(lambda each: each.status[0])
        assert telemetry.default_export_w[0] == 3000
        home.loses_writes = False
        await gateway.wait_for_telemetry(lambda each: each.default_export_w[0] == 1000)
        assert home.by_kind["solar"].get_control("Rvrt") == 20


@run_async
async def test_model_change_keeps_a_lease_and_resets_the_default_of_a_removed_home(tmp_path):
    homes = FaultyHome("kept", battery_w=0), FaultyHome("removed", battery_w=0)
    async with run_gateway(tmp_path, *homes) as gateway:
        await gateway.settle_lease(export_w=3000)
        kept, removed = (home.by_kind["solar"] for home in homes)

        gateway.register = create_register(homes[:1], version=2)

        telemetry = gateway.get_telemetry()
        assert (telemetry.status[0], telemetry.settled_sequence[0]) == (LEASED, 1)
        await wait_until(lambda: removed.get_control("Rvrt") == 0)
        assert kept.get_control("Rvrt") == 30

        gateway.register = create_register(homes[:1], version=3, shard=1)
        assert gateway.get_telemetry().settled_sequence[0] == 0
        gateway.sequence = 0
        await gateway.settle_lease(export_w=1000, default_export_w=1000)
        await wait_for_powers(homes[0], solar=1500)

        gateway.uplink.receive_shard_list(ShardList(4, []), read_monotonic_s())
        await wait_until(lambda: kept.get_control("Rvrt") == 0)


@run_async
async def test_only_the_newest_home_with_a_name_controls_its_devices(tmp_path):
    async with run_gateway(tmp_path, home := FaultyHome(battery_w=0)) as gateway:
        await gateway.settle_lease(export_w=6000)
        register = create_register([home], version=2)

        gateway.register = replace(register, home_ids=register.home_ids + 7)

        await gateway.settle_lease(export_w=1000, default_export_w=1000)
        await wait_for_powers(home, solar=1500)
        assert not gateway.controllers.by_id[0].equipment.devices


@run_async
async def test_battery_serves_the_home_while_its_solar_inverter_sleeps(tmp_path):
    async with run_gateway(tmp_path, home := FaultyHome()) as gateway:
        await gateway.settle_lease(export_w=3000)
        home.by_kind["solar"].available_w, home.silent_kinds = 0, {"solar"}
        silent_s = read_monotonic_s()
        await gateway.wait_for_telemetry(lambda telemetry: telemetry.load_w[0] == UNKNOWN)

        await gateway.settle_lease(export_w=2000, has_load=False)

        assert read_monotonic_s() > silent_s + SETTLE_S - 1  # its timer may have been running
        assert await gateway.send_setpoints(1000) == [1000]
        await wait_for_powers(home, solar=0, battery=1500)


@run_async
async def test_home_without_a_meter_reading_assumes_no_load(tmp_path):
    async with run_gateway(tmp_path, home := FaultyHome(battery_w=0)) as gateway:
        await gateway.settle_lease(export_w=2000)
        await wait_for_powers(home, solar=2500)

        home.silent_kinds = {"meter"}

        await wait_for_powers(home, solar=2000)
        telemetry = gateway.get_telemetry()
        assert (telemetry.load_w[0], telemetry.faults[0]) == (UNKNOWN, home_faults.SILENT_METER)


@run_async
async def test_change_series_and_counter_hold_the_energy_of_a_dispatch(tmp_path):
    async with run_gateway(tmp_path, home := FaultyHome(solar_w=0)) as gateway:
        await gateway.settle_lease(export_w=6000)
        await wait_for_powers(home, battery=500)
        start = await gateway.wait_for_telemetry(lambda each: each.measured_w[0] == 500)
        true_ws, previous_s, battery = 0.0, time.monotonic(), home.by_kind["battery"]
        await gateway.send_setpoints(2000, duration_s=8)
        while battery.get_control("") > 500 or battery.power_w > 500:
            await asyncio.sleep(0.01)
            elapsed_s, previous_s = time.monotonic() - previous_s, time.monotonic()
            true_ws += home.measure_net_export_w() * elapsed_s
        end_s = read_monotonic_s()

        end = await gateway.wait_for_telemetry(lambda each: each.change_series[-1][0] > end_s + 0.5)

        points = [point for point in end.change_series if point.time_s > start.token.time_s]
        assert end.feeder_series == [(7, end.change_series)]
        assert true_ws > 7000 and {point.home_count for point in points} == {1}
        assert sum(point.change_ws for point in points) == pytest.approx(true_ws, rel=0.05)
        counted_ws = (int(end.change_ws[0]) - int(start.change_ws[0])) % 2**31
        assert counted_ws == pytest.approx(true_ws, rel=0.05)
