"""Answers the heads from the table of polled homes."""

from cellvpp.gateways.csip_aus.homes import HomeTable
from cellvpp.gateways.csip_aus.reports import ShardRegister, ShardReport
from cellvpp.gateways.uplink import BaseUplink
from cellvpp.leases.terms import LeaseId, Token
from cellvpp.protocol.gateway_frames import (
    Acknowledgement,
    Envelopes,
    HomeRegister,
    MeterReading,
    Setpoints,
    Telemetry,
)


class Uplink(BaseUplink[ShardRegister]):
    def __init__(self, homes: HomeTable, boot_id: int) -> None:
        super().__init__(boot_id)
        self._homes = homes

    def _add_register(self, frame: HomeRegister, now_s: float) -> ShardRegister:
        return ShardRegister(frame, self._homes, now_s)

    def _remove_register(self, register: ShardRegister) -> None:
        self._homes.remove_register(register.frame)

    def _activate_version(self, version: int, register: ShardRegister | None, now_s: float) -> None:
        """Take the timing of the newest polled version. One that is only received may abort."""
        if register is None:
            self._homes.has_terms = True
            return
        for shard in sorted(self._shards.values(), key=lambda shard: shard.polled_version):
            polled = shard.registers.get(shard.polled_version)
            if polled and polled.frame.polled_timing:
                self._homes.terms, self._homes.has_terms = polled.frame.polled_timing, True

    def _accept_envelopes(self, frame: Envelopes, register: ShardRegister, is_newest: bool) -> None:
        self._homes.accept_leases(frame, register.frame, register.indices, is_newest)

    def _accept_setpoints(
        self, node_id: int, frame: Setpoints, register: ShardRegister, now_s: float
    ) -> Acknowledgement:
        return ShardReport(register, self._homes, now_s).build_acknowledgement(frame)

    def _build_telemetry(
        self, register: ShardRegister, token: Token, lease_id: LeaseId, setpoints_id: LeaseId
    ) -> Telemetry:
        report = ShardReport(register, self._homes, token.time_s)
        return report.build_telemetry(token, lease_id, setpoints_id)

    def _build_reading(
        self, register: ShardRegister, sequence: int | None, now_s: float
    ) -> MeterReading:
        return ShardReport(register, self._homes, now_s).build_meter_reading(sequence)
