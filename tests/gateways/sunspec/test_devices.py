"""A gateway counts only what a device has shown."""

import asyncio
import math
import socket

import numpy as np
import pytest
from msgspec.structs import replace
from sunspec2.modbus.client import SunSpecModbusClientDeviceTCP

from cellvpp.errors import InputError
from cellvpp.gateways.sunspec.device_table import read_device_table
from cellvpp.gateways.sunspec.modbus import Endpoint
from cellvpp.gateways.sunspec.points import Span
from cellvpp.gateways.sunspec.simulated_home import RegisterMap
from cellvpp.gateways.sunspec.store import HomeStore
from cellvpp.numerics.arrays import UNKNOWN
from cellvpp.protocol import home_faults
from cellvpp.protocol.gateway_frames import (
    GATEWAY_DEPENDENCE,
    LAPSED,
    LEASED,
    OFFLINE,
    VOLT_VAR_DISABLED,
)
from cellvpp.runtime.clock import read_monotonic_s
from cellvpp.runtime.transport.sockets import LOOPBACK_ADDRESS
from checks.harness.processes import run_async, wait_until
from checks.harness.sunspec import SETTLE_S, FaultyHome, run_gateway


def list_warnings(caplog):
    return {
        each.home: getattr(each, "reason", each.msg)
        for each in caplog.records
        if each.levelname == "WARNING" and hasattr(each, "home")
    }


@run_async
async def test_pysunspec2_reads_what_the_gateway_wrote(tmp_path):
    def scan_unit(unit_id):
        device = SunSpecModbusClientDeviceTCP(unit_id, LOOPBACK_ADDRESS, home.port)
        device.scan()
        return device.models[704][0].get_dict(computed=True)

    async with run_gateway(tmp_path, home := FaultyHome()) as gateway:
        home.by_kind["solar"].registers[702, "WMax"] = 4000  # the base of its percentages
        home.by_kind["solar"].available_w = 0
        await gateway.settle_lease(export_w=2500, default_export_w=1000)
        await gateway.send_setpoints(-1500)
        await wait_until(lambda: home.by_kind["solar"].get_control("") == 62.5)
        solar, battery = [await asyncio.to_thread(scan_unit, unit_id) for unit_id in (2, 3)]

    names = ("Ena", "", "EnaRvrt", "Rvrt")
    assert [solar[f"WMaxLimPct{name}"] for name in names] == [1, 62.5, 1, 25]
    assert [battery[f"WSet{name}"] for name in (*names, "Mod")] == [1, -1000, 1, 0, 1]
    assert 0 < battery["WSetRvrtRem"] <= battery["WSetRvrtTms"] <= 4


@run_async
async def test_device_that_lacks_a_point_or_fails_the_reversion_test_is_named(tmp_path, caplog):
    lacking = {
        "704.WSetRvrtTms": ("battery", 704, "WSetRvrtTms"),
        "704.WSetEnaRvrt": ("battery", 704, "WSetEnaRvrt"),
        "704.WMaxLimPctRvrt": ("solar", 704, "WMaxLimPctRvrt"),
        "704.WMaxLimPct_SF": ("solar", 704, "WMaxLimPct_SF"),
        "702.WMaxRtg": ("solar", 702, "WMaxRtg"),
    }
    homes = {name: FaultyHome(name) for name in (*lacking, "no reversion", "no write", "good")}
    for name, (kind, *key) in lacking.items():
        homes[name].by_kind[kind].registers[tuple(key)] = None
    stuck = homes["no reversion"].by_kind["battery"]
    stuck.revert_function, stuck.registers[704, "WSetEna"] = lambda: None, 0
    homes["no write"].by_kind["solar"].registers.write_data = lambda *_: None

    async with run_gateway(tmp_path, *homes.values()) as gateway:
        await gateway.wait_for_telemetry(lambda _: len(list_warnings(caplog)) == len(homes) - 1)
        await gateway.wait_for_telemetry(lambda telemetry: telemetry.status.all())
        gateway.send_envelopes(export_w=6000)
        telemetry = await gateway.wait_for_telemetry(lambda each: each.settled_sequence[-1])

    assert telemetry.status.tolist() == [LAPSED] * 7 + [LEASED]
    assert telemetry.faults.tolist() == [home_faults.UNKNOWN_LIMITS] * 7 + [0]
    assert telemetry.default_export_w.tolist() == [5000] * 7 + [1500]
    assert telemetry.default_import_w.tolist() == [5000, 5000, 0, 0, 0, 5000, 0, 0]
    warnings = list_warnings(caplog)
    assert [warnings[name] for name in lacking] == [f"it lacks {name}" for name in lacking]
    assert "WSet did not become WSetRvrt" in warnings["no reversion"]
    assert "Modbus exception 2" in warnings["no write"]
    assert stuck.get_control("Ena") == 0


@pytest.mark.parametrize(
    ("fields", "expected_reason"),
    [
        ({"settle_s": 1.0}, "settle_s must be at least 7.6, not 1"),
        ({"ev_charger_w": np.int32([7400])}, "cannot control its charger"),
        ({"solar_w": np.int32([0])}, "only one of the register and devices.csv"),
        ({"names": b"nome"}, "devices.csv lacks it"),
        ({"lease_class": np.uint8([1])}, "it is a polled home"),
    ],
)
@run_async
async def test_home_that_does_not_fit_its_register_gets_no_lease(
    tmp_path, caplog, fields, expected_reason
):
    async with run_gateway(tmp_path, FaultyHome()) as gateway:
        gateway.register = replace(gateway.register, **fields)
        gateway.get_telemetry()
        await wait_until(gateway.controllers.by_id[0].equipment.is_tested)
        gateway.send_envelopes(export_w=6000)
        assert gateway.get_telemetry().status[0] in (OFFLINE, LAPSED)
    assert expected_reason in next(iter(list_warnings(caplog).values()))


@run_async
async def test_inverter_without_a_stated_power_on_limit_is_charged_at_its_rating(tmp_path):
    async with run_gateway(tmp_path, home := FaultyHome()) as gateway:
        gateway.change_row("battery", power_on_w=None)
        await gateway.settle_lease(export_w=6000)
        telemetry = gateway.get_telemetry()
    assert (telemetry.default_export_w[0], telemetry.default_import_w[0]) == (5000, 5000)
    assert telemetry.faults[0] == home_faults.DISABLED_LIMIT
    assert home.by_kind["solar"].get_control("Rvrt") == 0


@run_async
async def test_inverter_that_ignores_its_limit_settles_nothing_and_loses_its_lease(tmp_path):
    async with run_gateway(tmp_path, home := FaultyHome(battery_w=0)) as gateway:
        await gateway.settle_lease(export_w=6000)
        home.by_kind["solar"].compute_target_w = lambda: 4000
        await gateway.wait_for_telemetry(lambda telemetry: telemetry.measured_w[0] == 4000)
        gateway.send_envelopes(export_w=2000)
        telemetry = await gateway.wait_for_telemetry(lambda each: each.status[0] == LAPSED)
    assert (telemetry.settled_sequence[0], telemetry.default_export_w[0]) == (1, 5000)
    assert telemetry.faults[0] == home_faults.REFUSED_CONTROL


@pytest.mark.parametrize("scale_factor", [-3, 1])
@run_async
async def test_scale_factor_that_cannot_express_the_rating_is_refused(
    tmp_path, caplog, scale_factor
):
    async with run_gateway(tmp_path, home := FaultyHome(battery_w=0)) as gateway:
        await gateway.settle_lease(export_w=6000)
        home.by_kind["solar"].registers[704, "WMaxLimPct_SF"] = scale_factor
        telemetry = await gateway.wait_for_telemetry(lambda each: each.status[0] == LAPSED)
    assert telemetry.default_export_w[0] == 5000
    assert "cannot express its rating of 5000 W" in list_warnings(caplog)["home"]


@run_async
async def test_replaced_inverter_is_tested_again(tmp_path, caplog):
    async with run_gateway(tmp_path, home := FaultyHome(battery_w=0)) as gateway:
        await gateway.settle_lease(export_w=6000)
        assert gateway.get_telemetry().capabilities[0] == VOLT_VAR_DISABLED | GATEWAY_DEPENDENCE
        solar = home.by_kind["solar"]
        solar.registers[1, "SN"], solar.revert_function = "another", lambda: None
        solar.registers[702, "CtrlModes"] = None

        await home.cycle_power()

        telemetry = await gateway.wait_for_telemetry(lambda each: each.status[0] == LAPSED)
    assert (telemetry.default_export_w[0], telemetry.capabilities[0]) == (5000, GATEWAY_DEPENDENCE)
    assert "failed the reversion test" in list_warnings(caplog)["home"]


@run_async
async def test_meter_with_the_wrong_sign_shows_an_impossible_load(tmp_path):
    async with run_gateway(tmp_path, home := FaultyHome(battery_w=0)) as gateway:
        home.load_w = 3000
        gateway.change_row("meter", positive_direction="export")
        telemetry = await gateway.wait_for_telemetry(lambda each: each.status[0])
    assert telemetry.faults[0] == home_faults.IMPOSSIBLE_READING


@pytest.mark.parametrize("fault", ["reversed", "frozen"])
@run_async
async def test_faulty_meter_cannot_raise_the_export_limit(tmp_path, fault):
    async with run_gateway(tmp_path, home := FaultyHome()) as gateway:
        if fault == "reversed":
            gateway.change_row("meter", positive_direction="export")
        await gateway.settle_lease(export_w=1500, has_load=fault == "frozen", duration_s=600)
        if fault == "frozen":
            await gateway.wait_for_telemetry(lambda telemetry: telemetry.load_w[0] == 500)
            await wait_until(lambda: abs(home.measure_net_export_w()) < 30)
            home.load_w = 1500
            await gateway.wait_for_telemetry(lambda telemetry: telemetry.net_export_w[0] < -500)
            home.is_meter_frozen = True
        start_s, excess_times_s = read_monotonic_s(), []
        while read_monotonic_s() < start_s + 15:
            if home.measure_net_export_w() > 1500:
                excess_times_s.append(read_monotonic_s())
            await asyncio.sleep(0.02)
        telemetry = gateway.get_telemetry()

    assert (telemetry.load_w[0], telemetry.net_export_w[0]) == (UNKNOWN, UNKNOWN)
    if fault == "reversed":
        assert not excess_times_s and telemetry.faults[0] & home_faults.UNKNOWN_SIGN
    else:
        assert excess_times_s[-1] - excess_times_s[0] < SETTLE_S


@run_async
async def test_closed_connection_discards_unsent_writes():
    await (home := FaultyHome()).listen()
    endpoint = Endpoint(LOOPBACK_ADDRESS, home.port, timeout_s=0.7)
    await endpoint.connect_unit(1)
    connection = endpoint._client.ctx.transport.get_extra_info("socket")
    assert np.frombuffer(
        connection.getsockopt(socket.SOL_SOCKET, socket.SO_LINGER, 8), np.int32
    ).astype(bool).tolist() == [True, False]
    if hasattr(socket, "TCP_USER_TIMEOUT"):
        assert connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) == 700
    endpoint.close()
    home.close()


@run_async
async def test_cancellation_that_coincides_with_a_response_ends_the_task():
    def cancel_reader(is_sending, unit):
        if not is_sending:
            asyncio.get_running_loop().call_soon(reader.cancel)
        return unit

    await (home := FaultyHome()).listen()
    endpoint = Endpoint(LOOPBACK_ADDRESS, home.port, timeout_s=10)
    unit = await endpoint.connect_unit(1)
    endpoint._client.ctx.trace_pdu = cancel_reader
    await asyncio.wait([reader := asyncio.create_task(unit.read_registers(40_000, 2))])
    endpoint.close()
    home.close()
    assert reader.cancelled()


@pytest.mark.parametrize(
    ("model_id", "values", "expected_w"),
    [
        (203, {"W_SF": 1, "W": -12_340}, -12_340),
        (213, {"W": -1234.5}, -1234.5),
        (701, {"W_SF": -1, "W": 321.5}, 321.5),
        (701, {"W_SF": 0}, math.nan),
        (213, {}, math.nan),
    ],
)
def test_span_decodes_what_pysunspec2_encodes(model_id, values, expected_w):
    span = Span(model_id, ["W"])
    data = RegisterMap({model_id: values}).read_data(40_002 + span.offset, span.count)
    power_w = span.decode_registers(np.frombuffer(data, ">u2").tolist())["W"]
    assert power_w == pytest.approx(expected_w, nan_ok=True)


@pytest.mark.parametrize(
    ("rows", "expected_message"),
    [
        ("a,hybrid,localhost,502,", "line 2: kind must be one of battery, solar, meter"),
        ("a,solar,localhost,70000,", "port must be an integer from 1 to 65535"),
        ("a,solar,localhost,502.5,", "port must be an integer"),
        ("a,meter,localhost,502,", "positive_direction must be export or import"),
        ("a,solar,localhost,1,\nb,battery,localhost,1,", "line 3: line 2 has the same host"),
        ("a,solar,localhost,1,\na,solar,localhost,2,", "already has a device of kind solar"),
        ("a,solar,a..b,502,", "host must be an IP address or a host name"),
        ("a,solar,,502,", "no value for host"),
    ],
)
def test_invalid_device_table_is_refused(tmp_path, rows, expected_message):
    (path := tmp_path / "devices.csv").write_text(f"home,kind,host,port,positive_direction\n{rows}")
    with pytest.raises(InputError, match=expected_message):
        read_device_table(path)


def test_misspelt_column_and_damaged_store_are_refused(tmp_path):
    (path := tmp_path / "file").write_text("home,kind,host,unit\na,solar,localhost,3")
    with pytest.raises(InputError, match="unknown columns unit"):
        read_device_table(path)
    with pytest.raises(InputError, match="is damaged"):
        HomeStore(path)


@run_async
async def test_reversion_test_is_repeated_if_the_gateway_stalls_through_it(tmp_path):
    async def read_after_stall():
        if solar.write_count == 1:
            await wait_until(lambda: home.measure_powers_w() and not solar.get_control(""))
        await type(inverter)._read_controls(inverter)

    async with run_gateway(tmp_path, home := FaultyHome(battery_w=0)) as gateway:
        gateway.get_telemetry()
        solar, equipment = home.by_kind["solar"], gateway.controllers.by_id[0].equipment
        inverter = equipment.inverters["solar"]
        inverter._read_controls = read_after_stall
        await wait_until(lambda: equipment.is_tested() or inverter.refusal)
    assert not inverter.refusal
