"""Concurrent dispatches of one shard, which address different cells."""

import numpy as np
from msgspec.structs import replace

from cellvpp.gateways.csip_aus.homes import HomeTable
from cellvpp.gateways.csip_aus.uplink import Uplink
from cellvpp.leases.terms import LeaseId, Token
from cellvpp.protocol.gateway_frames import Acknowledgement, MeterReading, Poll, Setpoints
from checks.harness.csip_aus import create_register

HEADER = (0, 0, 1)


def test_setpoints_and_meter_readings_are_ordered_by_cell():
    uplink = Uplink(HomeTable(), boot_id=1)
    cells = {
        "cell_ids": np.int32([4, 5]),
        "home_counts": np.int32([1, 1]),
        "nominal_voltage_v": np.float32([230, 230]),
    }
    uplink.receive_frame(0, replace(create_register(HEADER, ["a", "b"], None), **cells), 0.0)

    def send_setpoints(sequence, addressed, now_s):
        lease = Token(1, 0.0), LeaseId(1, sequence), 12.0, 3.0
        frame = Setpoints(*HEADER, *lease, np.uint8(addressed), np.int32([0, 0]))
        return uplink.receive_frame(0, frame, now_s)

    def list_due_sequences(now_s):
        return [reading.sequence for _, reading in uplink.pop_due_frames(now_s)]

    assert list(map(type, send_setpoints(8, [1, 0], 0.0))) == [Acknowledgement]
    assert list(map(type, send_setpoints(7, [0, 1], 0.5))) == [Acknowledgement]
    assert list(map(type, send_setpoints(7, [0, 1], 0.9))) == [Acknowledgement]
    assert send_setpoints(6, [0, 1], 1.0) == []
    reading, _ = send_setpoints(9, [1, 0], 2.0)
    assert isinstance(reading, MeterReading) and reading.sequence == 8
    assert [list_due_sequences(now_s) for now_s in (3.4, 3.5, 5.0, 9.0)] == [[], [7], [9], []]
    assert uplink.receive_frame(0, Poll(*HEADER), 9.0)[0].setpoints_id == (1, 9)
