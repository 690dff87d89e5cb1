"""A head that a test scripts frame by frame against a fleet in virtual time."""

import numpy as np

from cellvpp.audit.records import FieldRecord
from cellvpp.codec import ENCODER, create_decoder
from cellvpp.envelopes.planning import Planning
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.leases.terms import LeaseId
from cellvpp.model.compiler import compile_in_memory
from cellvpp.numerics.arrays import KIND_COUNT
from cellvpp.protocol.gateway_frames import (
    Acknowledgement,
    Envelopes,
    FieldFrame,
    Poll,
    Setpoints,
    Telemetry,
)
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.field_settings import IDEAL_FIELD
from cellvpp.simulator.fleet.fleet import Fleet
from cellvpp.simulator.fleet.settings import FleetSettings

SMALL_GRID = GridSpec(homes=1200, cells=6, feeders=2, seed=3)
ORIGIN_S = 1000.0

_FRAME_DECODER = create_decoder(FieldFrame)
_RECORD_DECODER = create_decoder(FieldRecord)


class ScriptedHead:
    """Every frame and record passes through the codec. `time_s` is scenario time."""

    def __init__(self, *events, grid=SMALL_GRID, **overrides):
        defaults = {"planning": Planning(), "timing": Timing(), "seed": 5}
        options = defaults | overrides
        index, store = compile_in_memory(
            open_grid(grid, overrides.get("field", IDEAL_FIELD).polled_fraction),
            options["planning"],
            options["timing"],
        )
        (self.shard,) = index.shards
        self.settings = FleetSettings(
            boot_id=77,
            index=index,
            store=store,
            shards=[self.shard],
            events=events,
            **options,
        )
        self.fleet = Fleet(self.settings, ORIGIN_S)
        self.fleet.start_scenario(ORIGIN_S)
        self.homes = self.fleet.simulations[0].homes
        self.state, self.powers = self.homes.leases.state, self.homes.equipment.powers
        self.table = self.homes.equipment.table
        self.header, self.cell_count = (0, 0, 1), len(self.shard.cells)
        self.now_s = ORIGIN_S
        self.frames, self.records = [], []
        self.token = None
        self._round = self._sequence = 0

    @property
    def time_s(self):
        return self.now_s - ORIGIN_S

    def run_for(self, duration_s):
        end_s = self.now_s + duration_s
        while True:
            output = self.fleet.advance(self.now_s)
            for node_id, frame in output.frames:
                self.frames.append(
                    (self.time_s, node_id, _FRAME_DECODER.decode(ENCODER.encode(frame)))
                )
            self.records += [
                _RECORD_DECODER.decode(ENCODER.encode(item)) for item in output.records
            ]
            if output.has_background_work:
                self.fleet.run_background(self.now_s)
            elif self.now_s == end_s:
                return
            else:
                self.now_s = min(output.wake_at_s, end_s)

    def send_frame(self, frame, node_id=0, wait_s=0.1):
        self.fleet.receive(node_id, frame, self.now_s)
        self.run_for(wait_s)

    def list_frames(self, frame_type):
        return [frame for _, _, frame in self.frames if isinstance(frame, frame_type)]

    def list_records(self, record_type):
        return [record for record in self.records if isinstance(record, record_type)]

    def poll_homes(self, wait_s=0.1):
        self.send_frame(Poll(*self.header), wait_s=wait_s)
        telemetry = self.list_frames(Telemetry)[-1]
        self.token = telemetry.token
        return telemetry

    def create_envelopes(self, extra_w=0, duration_s=12.0, lease_id=None):
        """Return a round in which every export limit is `extra_w` above the default."""
        self._round += 1
        return Envelopes(
            *self.header,
            self.token,
            lease_id or LeaseId(1, self._round),
            np.full(self.cell_count, duration_s, np.float32),
            self.state.default_w[0] + np.int32(extra_w),
            self.state.default_w[1].copy(),
        )

    def renew_leases(self, extra_w=0, duration_s=12.0):
        self.poll_homes()
        self.send_frame(self.create_envelopes(extra_w, duration_s))

    def create_setpoints(self, change_by_kind_w, duration_s=12.0, lease_id=None):
        self._sequence += 1
        kinds = np.repeat(
            np.arange(self.cell_count * KIND_COUNT) % KIND_COUNT, np.diff(self.table.band_start)
        )
        return Setpoints(
            *self.header,
            self.token,
            lease_id or LeaseId(1, self._sequence),
            duration_s=duration_s,
            meter_after_s=3.0,
            addressed=np.ones(self.cell_count, np.uint8),
            change_w=np.array(change_by_kind_w, np.int32)[kinds],
        )

    def send_setpoints(self, frame):
        """Return the last acknowledgement."""
        self.send_frame(frame)
        return self.list_frames(Acknowledgement)[-1]
