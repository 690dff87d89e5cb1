"""Records which dispatches have reached the cells of one shard."""

import numpy as np

from cellvpp.arrays import BoolArray
from cellvpp.audit.recorder import Recorder
from cellvpp.audit.records import Confirmation
from cellvpp.market.devices import DeviceTable
from cellvpp.protocol.gateway_frames import Setpoints


class DispatchObserver:
    def __init__(self, devices: DeviceTable, recorder: Recorder) -> None:
        self._devices, self._recorder = devices, recorder
        self._is_cell_impaired = np.zeros(len(devices.home_start) - 1, np.bool_)
        self._is_addressed = np.zeros_like(self._is_cell_impaired)
        self.sequence = 0  # the highest seen

    def set_impaired_homes(self, is_impaired: BoolArray) -> None:
        self._is_cell_impaired = np.logical_and.reduceat(is_impaired, self._devices.home_start[:-1])

    def record_confirmation(self, frame: Setpoints) -> None:
        epoch, sequence = frame.lease_id
        is_addressed = frame.addressed != 0
        if sequence == self.sequence:
            is_addressed |= self._is_addressed
        if sequence >= self.sequence:
            self.sequence, self._is_addressed = sequence, is_addressed
        unaddressed_count = int(np.count_nonzero(~(is_addressed | self._is_cell_impaired)))
        header = self._recorder.create_header()
        self._recorder.append(Confirmation(*header, epoch, sequence, unaddressed_count))
