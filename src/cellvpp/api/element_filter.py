"""The query parameters that restrict a list to one feeder, cell or home."""

from cellvpp.api.errors import ApiError
from cellvpp.api.schemas import Index, Input
from cellvpp.grid.ids import AXES, Axis
from cellvpp.model.index import ModelIndex, Shard


class ElementFilter(Input, frozen=True):
    feeder: Index | None = None
    cell: Index | None = None
    home: Index | None = None

    def __post_init__(self) -> None:
        if sum(element_id is not None for element_id in (self.feeder, self.cell, self.home)) > 1:
            raise ValueError("at most one of `feeder`, `cell` and `home` is allowed")

    def get_element(self) -> tuple[Axis, int] | None:
        for axis, element_id in zip(AXES, (self.feeder, self.cell, self.home), strict=True):
            if element_id is not None:
                return axis, element_id
        return None


def locate_element(index: ModelIndex, axis: Axis, element_id: int) -> tuple[range, Shard]:
    """Return the positions of an element's homes in `index.layout`, and its shard."""
    if not (shard := index.find_shard(axis, element_id)):
        raise ApiError("not_found", f"there is no {axis[:-1]} {element_id}")
    return range(*index.locate_homes(axis, [element_id])[:, 0]), shard
