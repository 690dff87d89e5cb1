"""Records which dispatches have reached the cells of one shard."""

from collections.abc import Callable

import numpy as np

from cellvpp.audit.recorder import Recorder
from cellvpp.audit.records import Confirmation
from cellvpp.market.devices import DeviceTable
from cellvpp.numerics.arrays import BoolArray
from cellvpp.protocol.gateway_frames import Setpoints


class DispatchObserver:
    def __init__(
        self, devices: DeviceTable, recorder: Recorder, members: BoolArray | bool = True
    ) -> None:
        """Only the cells `members` are expected to get the dispatches."""
        self.members = members
        self._devices, self._recorder = devices, recorder
        self._is_cell_impaired = np.zeros(len(devices.home_start) - 1, np.bool_)
        self._is_addressed = np.zeros_like(self._is_cell_impaired)
        self.sequence = 0  # the highest seen
        # Marks the homes that the field model, and no event, has lately had offline.
        self.find_offline_homes: Callable[[], BoolArray] | None = None

    def set_impaired_homes(self, is_impaired: BoolArray) -> None:
        self._is_cell_impaired = self._find_whole_cells(is_impaired)

    def find_unaddressed_homes(self) -> BoolArray:
        """Mark the homes of the cells for which no gateway has received the newest dispatch."""
        return ~self._is_addressed.repeat(np.diff(self._devices.home_start))

    def record_confirmation(self, frame: Setpoints) -> None:
        epoch, sequence = frame.lease_id
        is_addressed = frame.addressed != 0
        if sequence == self.sequence:
            is_addressed |= self._is_addressed
        if sequence >= self.sequence:
            self.sequence, self._is_addressed = sequence, is_addressed
        is_missing = ~(is_addressed | self._is_cell_impaired) & self.members
        if self.find_offline_homes and is_missing.any():
            is_missing &= ~self._find_whole_cells(self.find_offline_homes())
        unaddressed_count = int(np.count_nonzero(is_missing))
        header = self._recorder.create_header()
        self._recorder.append(Confirmation(*header, epoch, sequence, unaddressed_count))

    def _find_whole_cells(self, is_marked: BoolArray) -> BoolArray:
        """Mark the cells in which `is_marked`, of shape (homes,), has every home."""
        return np.logical_and.reduceat(is_marked, self._devices.home_start[:-1])
