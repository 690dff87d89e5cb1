"""The alarms that gateways' frames have raised. Each names its gateway, cell or home."""

from collections.abc import Iterator, Sequence
from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellvpp.control.cell.telemetry_store import Gateway
from cellvpp.control.host.context import HeadContext
from cellvpp.control.shard_model import ShardModel
from cellvpp.numerics.arrays import BoolArray, Selection


class _GatewayAlarm(NamedTuple):
    cells: Selection
    text: str
    expiry_s: float


class _ValueAlarm(NamedTuple):
    """One kind of fault at any number of a gateway's homes or cells."""

    subject: Literal["cell", "home"]
    indices: NDArray[np.integer]
    cells: NDArray[np.integer]  # the cell of each index
    template: str
    columns: Sequence[NDArray[Any]]  # the template's arguments for each index
    expiry_s: float


class AlarmTable:
    """An alarm lasts for one lease after the last frame that showed its fault.

    Indices are local to the shard. Texts are formatted only when read, so that a fault at every
    home costs no object per home.
    """

    def __init__(self, context: HeadContext, model: ShardModel) -> None:
        self._context = context
        self.shard, self.grid = model.shard, model.grid
        self._home_start = model.devices.home_start
        self._gateway_alarms: dict[tuple[int | None, str], _GatewayAlarm] = {}
        self._value_alarms: dict[tuple[int | None, str], _ValueAlarm] = {}

    def set_gateway_alarm(self, gateway: Gateway, kind: str, text: str) -> None:
        """Replace the gateway's alarm of this `kind`."""
        self._gateway_alarms[gateway.id, kind] = _GatewayAlarm(
            gateway.cells, f"gateway {gateway.id} {text}", self._compute_expiry_s()
        )

    def clear_gateway_alarm(self, gateway: Gateway, kind: str) -> None:
        self._gateway_alarms.pop((gateway.id, kind), None)

    def set_alarm(
        self,
        gateway: Gateway | None,
        subject: Literal["cell", "home"],
        indices: NDArray[np.integer],
        template: str,
        columns: Sequence[NDArray[Any]] = (),
    ) -> None:
        """Replace the alarm that has this `template` for the gateway, or else for the shard."""
        cells = (
            indices if subject == "cell" else self._home_start[1:].searchsorted(indices, "right")
        )
        self._value_alarms[gateway.id if gateway else None, template] = _ValueAlarm(
            subject, indices, cells, template, columns, self._compute_expiry_s()
        )

    def find_affected_cells(self) -> BoolArray:
        self._discard_expired()
        has_alarm = np.zeros(len(self.shard.cells), np.bool_)
        for gateway_alarm in self._gateway_alarms.values():
            has_alarm[gateway_alarm.cells] = True
        for alarm in self._value_alarms.values():
            has_alarm[alarm.cells] = True
        return has_alarm

    def describe_gateway_alarms(self, cell: int | None = None) -> Iterator[str]:
        """Yield the alarms of every gateway, or only of the gateways of `cell`."""
        self._discard_expired()
        for cells, text, _ in self._gateway_alarms.values():
            if cell is None or cell in np.arange(len(self.shard.cells))[cells]:
                yield text

    def describe_cell_alarms(self, cell: int) -> Iterator[str]:
        """Yield the alarms of `cell` and of its homes."""
        self._discard_expired()
        for alarm in self._value_alarms.values():
            for row in np.flatnonzero(alarm.cells == cell):
                text = alarm.template.format(*(column[row] for column in alarm.columns))
                if alarm.subject == "cell":
                    yield f"its gateway {text}"
                else:
                    home_id = self.shard.homes[alarm.indices[row]]
                    name = self.grid.get_home_name(alarm.indices[row])
                    yield f"home {home_id} ({name}) {text}"

    def _compute_expiry_s(self) -> float:
        return self._context.now_s + self._context.timing.envelope_lease_s

    def _discard_expired(self) -> None:
        now_s = self._context.now_s
        for alarms in (self._gateway_alarms, self._value_alarms):
            for key in [key for key in alarms if alarms[key].expiry_s <= now_s]:
                del alarms[key]
