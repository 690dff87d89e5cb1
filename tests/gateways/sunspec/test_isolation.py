"""One device's failure stays with its home."""

import asyncio
from contextlib import suppress

import pytest
from pymodbus.client import AsyncModbusTcpClient

from cellvpp.gateways.sunspec.modbus import DeviceError, Endpoint, _SilentUnits
from cellvpp.protocol.gateway_frames import LEASED, OFFLINE
from cellvpp.runtime.clock import read_monotonic_s
from cellvpp.runtime.transport.sockets import LOOPBACK_ADDRESS
from checks.harness.processes import run_async, wait_until
from checks.harness.sunspec import FaultyHome, run_gateway
from tests.known_issues import mark_known_issue


@run_async
async def test_connection_that_closes_before_its_first_use_is_a_device_error(monkeypatch):
    connect = AsyncModbusTcpClient.connect

    async def connect_and_close(client):
        await connect(client)
        transport = client.ctx.transport
        transport.abort()
        await wait_until(lambda: transport.get_extra_info("socket") is None)
        client.ctx.transport = transport  # as before pymodbus learns of the close

    monkeypatch.setattr(AsyncModbusTcpClient, "connect", connect_and_close)
    server = await asyncio.start_server(lambda _, writer: writer.close(), LOOPBACK_ADDRESS, 0)
    async with server:
        endpoint = Endpoint(*server.sockets[0].getsockname(), timeout_s=5)
        with pytest.raises(DeviceError, match="cannot connect"):
            await endpoint.connect_unit(1)


@pytest.mark.parametrize("method_names", [["read_state"], ["read_state", "open_session"]])
@run_async
async def test_unexpected_exception_takes_only_its_home_offline(tmp_path, method_names):
    failed_names = set()

    def create_failure(name):
        async def raise_error():
            failed_names.add(name)
            raise KeyError(name)

        return raise_error

    async with run_gateway(tmp_path, FaultyHome("faulty"), FaultyHome("good")) as gateway:
        await gateway.settle_lease(export_w=2500)
        faulty, good = gateway.controllers.by_id.values()
        for name in method_names:
            setattr(faulty.equipment.meter, name, create_failure(name))
        await wait_until(lambda: faulty.get_status() == OFFLINE)
        await wait_until(lambda: failed_names == set(method_names))
        assert good.get_status() == LEASED

        for name in method_names:
            delattr(faulty.equipment.meter, name)
        await wait_until(lambda: faulty.get_status() == LEASED)


@run_async
async def test_silent_units_leave_most_of_a_shared_connection_to_the_others():
    timeout_s, silent_ids, request_times_s, ready_ids = 0.1, set(range(10, 18)), [], set()

    async def answer_request(unit_id, request):
        if unit_id not in silent_ids:
            return await FaultyHome.answer_request(home, home.METER_UNIT_ID, request)
        request_times_s.append(read_monotonic_s())
        return None

    async def retry_unit(unit_id):
        while unit_id not in ready_ids:
            with suppress(DeviceError):
                await (await endpoint.connect_unit(unit_id)).read_registers(40_000, 2)
                ready_ids.add(unit_id)
            await asyncio.sleep(0.01)

    await (home := FaultyHome()).listen()
    home.answer_request, endpoint = answer_request, Endpoint(LOOPBACK_ADDRESS, home.port, timeout_s)
    retries = asyncio.gather(*map(retry_unit, silent_ids))
    await wait_until(lambda: len(request_times_s) >= 21)
    silent_ids.clear()
    await retries
    endpoint.close()
    home.close()

    assert request_times_s[20] - request_times_s[12] > 8 * 3 * timeout_s


@run_async
async def test_pause_during_a_read_does_not_delay_retries():
    silent_units = _SilentUnits(timeout_s=0.01)
    silent_units.record_failure(1, started_s=read_monotonic_s() - 3600)
    async with asyncio.timeout(30), silent_units.schedule_retry(1):
        assert silent_units.failure_counts == {1: 1}


@mark_known_issue("units that fall silent together block their connection for one timeout each")
@run_async
async def test_units_that_fall_silent_together_delay_another_by_one_timeout():
    async def answer_request(unit_id, request):
        is_silent = unit_id != home.METER_UNIT_ID
        return None if is_silent else await FaultyHome.answer_request(home, unit_id, request)

    await (home := FaultyHome()).listen()
    home.answer_request, endpoint = answer_request, Endpoint(LOOPBACK_ADDRESS, home.port, 0.2)
    units = [await endpoint.connect_unit(each) for each in (10, 11, 12, home.METER_UNIT_ID)]
    started_s = read_monotonic_s()
    reads = (unit.read_registers(40_000, 2) for unit in units)
    await asyncio.gather(*reads, return_exceptions=True)
    endpoint.close()
    home.close()
    assert read_monotonic_s() < started_s + 2 * 0.2
