"""CSIP-AUS clients of solar inverters, which record every request and response."""

import asyncio
import json
import ssl
import time
from pathlib import Path
from typing import NamedTuple
from xml.etree import ElementTree

import aiohttp

from checks.harness.csip_aus import (
    encode_device,
    encode_document,
    encode_response,
    encode_site_meter,
)
from checks.promises.promise import NO_GENERATION_W, POLLED_TERMS
from checks.promises.record import Exchange

ACTIVE = 1  # of `EventStatus.currentStatus`
STARTED = 2  # of `DERControlResponse.status`
RESPONSE_TIMEOUT = aiohttp.ClientTimeout(total=5)


class Control(NamedTuple):
    id: str
    status: int
    creation_time: int
    end_time: int
    limits_w: tuple[int, int]  # export and import


class Schedule:
    """The default and the controls that a client has received. Times are Unix times.

    A control stays valid if a restarted gateway no longer lists it, which is the worst case.
    """

    def __init__(self) -> None:
        self.default_w = (0, 0)
        self.controls: dict[str, Control] = {}

    def apply_response(self, exchange: Exchange) -> None:
        if exchange.status == 200:
            root = ElementTree.fromstring(exchange.response)
            if root.tag.endswith("DefaultDERControl"):
                self.default_w = _parse_limits_w(root)
            for control in map(_parse_control, root.findall("{*}DERControl")):
                self.controls[control.id] = control

    def find_control(self, unix_time: float) -> Control | None:
        controls = [each for each in self.controls.values() if each.end_time > unix_time]
        controls = [each for each in controls if each.status == ACTIVE]
        return max(controls, key=lambda each: each.creation_time, default=None)

    def get_export_limit_w(self, unix_time: float) -> int:
        control = self.find_control(unix_time)
        return max((control.limits_w if control else self.default_w)[0], 0)


class CsipClient:
    """`config_file` is one that `cellvpp gateway test-client` writes."""

    def __init__(self, config_file: Path, exchanges: list[Exchange]) -> None:
        config = json.loads(config_file.read_text())
        device, files = config["devices"][0], config["tls"]
        self._url, self._lfdi = config["server"]["url"], device["lfdi"]
        self._solar_w = device["init_kwargs"]["solar_w"]
        self._tls = ssl.create_default_context(cafile=config_file.with_name(files["ca_cert"]))
        self._tls.load_cert_chain(config_file.with_name(files["client_cert"]))
        self._exchanges = exchanges
        self.schedule = Schedule()

    async def follow_controls(self, session: aiohttp.ClientSession, delay_s: float) -> None:
        """Register once, and then poll until cancelled."""
        await asyncio.sleep(delay_s)
        for path, encode_body in (("/edev", encode_device), ("/mup", encode_site_meter)):
            while not await self._send_request(session, path, encode_body(self._lfdi)):
                await asyncio.sleep(1)
        device_path, started_id = f"/edev/{self._lfdi}", None
        while True:
            await self._send_request(session, f"{device_path}/dderc")
            await self._send_request(session, f"{device_path}/derc?l=255")
            control = self.schedule.find_control(time.time())
            if control and control.id != started_id:
                started_id, body = control.id, encode_response(self._lfdi, control.id, STARTED)
                await self._send_request(session, f"{device_path}/rsp", body)
            await self._send_request(session, f"{device_path}/mup/01", self._encode_reading())
            await asyncio.sleep(POLLED_TERMS["renewal_s"])

    def _get_export_w(self) -> int:
        return min(self._solar_w, self.schedule.get_export_limit_w(time.time()))

    def _encode_reading(self) -> bytes:
        export_w = self._get_export_w()
        return encode_document(
            "MirrorMeterReadingList",
            f"<MirrorMeterReading><mRID>{self._lfdi[:30]}00</mRID>"
            f"<lastUpdateTime>{int(time.time())}</lastUpdateTime>"
            f"<Reading><value>{-export_w}</value></Reading></MirrorMeterReading>",
        )

    async def _send_request(
        self, session: aiohttp.ClientSession, path: str, body: bytes | None = None
    ) -> bool:
        """Return whether the gateway responded, and was ready."""
        method, started_s, result = "POST" if body else "GET", time.monotonic(), (0, None)
        try:
            async with session.request(
                method, self._url + path, data=body, ssl=self._tls, timeout=RESPONSE_TIMEOUT
            ) as response:
                result = response.status, await response.text()
        except (aiohttp.ClientError, TimeoutError):
            pass
        exchange = Exchange(0, method, path, body, started_s, time.monotonic(), *result)
        self._exchanges.append(exchange)
        self.schedule.apply_response(exchange)
        return exchange.status not in (0, 503)


def _parse_control(element: ElementTree.Element) -> Control:
    status, creation_time, start_time, duration_s = (
        int(element.findtext(f".//{{*}}{tag}"))
        for tag in ("currentStatus", "creationTime", "start", "duration")
    )
    identifier, limits_w = element.findtext("{*}mRID"), _parse_limits_w(element)
    return Control(identifier, status, creation_time, start_time + duration_s, limits_w)


def _parse_limits_w(element: ElementTree.Element) -> tuple[int, int]:
    """A generation cap of zero is how a control states a negative export limit."""
    powers = [element.find(f".//{{*}}{tag}") for tag in ("opModExpLimW", "opModImpLimW")]
    export_w, import_w = (
        int(power.findtext("{*}value")) * 10 ** int(power.findtext("{*}multiplier"))
        for power in powers
    )
    may_generate = element.findtext(".//{*}opModGenLimW/{*}value") != "0"
    return export_w if may_generate else NO_GENERATION_W, import_w
