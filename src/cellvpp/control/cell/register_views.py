"""What the model says about a range of homes, for users."""

from typing import Final

from cellvpp.grid.model import LEASE_CLASS_NAMES, NO_CAP, Forest, Grid
from cellvpp.model.register import Register
from cellvpp.protocol.views import RegisterView

_LABEL_BY_PHASE_MASK: Final = ("", "A", "B", "AB", "C", "AC", "BC", "ABC")


def list_bus_names(grid: Grid, cell: int, homes: slice) -> list[str]:
    buses = grid.lv.connection_bus[homes].tolist()
    names = {bus: grid.get_bus_name(cell, bus) for bus in set(buses)}
    return [names[bus] for bus in buses]


def list_phase_labels(lv: Forest, homes: slice) -> list[str]:
    masks, is_balanced = lv.connection_phases[homes].tolist(), lv.resistance_pu.shape[1] == 1
    return [_LABEL_BY_PHASE_MASK[-1 if is_balanced else mask] for mask in masks]


def describe_register(register: Register, homes: slice) -> list[RegisterView]:
    columns = {name: array[..., homes].tolist() for name, array in register._asdict().items()}
    columns["export_cap_w"], columns["import_cap_w"] = (
        [None if cap_w == NO_CAP else cap_w for cap_w in row] for row in columns.pop("cap_w")
    )
    del columns["phases"]
    columns["lease_class"] = [LEASE_CLASS_NAMES[code] for code in columns["lease_class"]]
    rows = zip(*columns.values(), strict=True)
    return [RegisterView(**dict(zip(columns, row, strict=True))) for row in rows]
