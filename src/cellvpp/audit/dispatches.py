"""Records what homes really confirmed for each dispatch."""

import numpy as np

from cellvpp.arrays import KIND_COUNT, BoolArray, Int32Array, Selection
from cellvpp.audit.recorder import Recorder
from cellvpp.audit.records import Confirmation
from cellvpp.compiler import kernel
from cellvpp.market.devices import DeviceTable
from cellvpp.model.gateway_scope import find_shard_indices
from cellvpp.protocol.gateway_frames import NO_ANSWER, Setpoints


class DispatchObserver:
    def __init__(self, devices: DeviceTable, recorder: Recorder) -> None:
        self._devices, self._recorder = devices, recorder
        self._is_cell_impaired = np.zeros(len(devices.home_start) - 1, np.bool_)
        self._is_addressed = np.zeros_like(self._is_cell_impaired)
        self.sequence = 0  # the highest seen
        self.confirmed_w = np.zeros(devices.home_start[-1], np.int32)  # for `sequence`

    def set_impaired_homes(self, is_impaired: BoolArray) -> None:
        self._is_cell_impaired = np.logical_and.reduceat(is_impaired, self._devices.home_start[:-1])

    def record_confirmation(
        self, frame: Setpoints, confirmed_w: Int32Array, homes: Selection
    ) -> None:
        """The arrays cover the shard, and `homes` are those of the gateway that acknowledges."""
        epoch, sequence = frame.lease_id
        is_addressed, requested_w = frame.addressed != 0, frame.change_w
        if not is_addressed.all():
            device_counts = np.diff(self._devices.band_start[::KIND_COUNT])
            requested_w = requested_w * np.repeat(is_addressed, device_counts)
        if sequence == self.sequence:
            is_addressed |= self._is_addressed
            confirmed_w = np.where(confirmed_w == NO_ANSWER, self.confirmed_w, confirmed_w)
        if sequence >= self.sequence:
            self.sequence, self._is_addressed = sequence, is_addressed
            self.confirmed_w = confirmed_w
        self._recorder.append(
            Confirmation(
                *self._recorder.create_header(),
                epoch=epoch,
                sequence=sequence,
                requested_w=sum_answers(requested_w),
                confirmed_w=sum_answers(confirmed_w[homes]),
                first_home=int(find_shard_indices(homes, np.zeros(1, np.int64))[0]),
                unaddressed_cell_count=int(
                    np.count_nonzero(~(is_addressed | self._is_cell_impaired))
                ),
            )
        )


@kernel
def sum_answers(confirmed_w: Int32Array) -> int:
    total_w = 0
    for home in range(len(confirmed_w)):
        total_w += confirmed_w[home] * (confirmed_w[home] != NO_ANSWER)
    return total_w
