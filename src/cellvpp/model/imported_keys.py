"""The planning keys whose values an import converts into the grid's arrays.

Invariant: such a key changes only together with a new import, so a grid is never compiled with
other values than those that it was converted with.
"""

from collections.abc import Iterable
from typing import Final

import msgspec

from cellvpp.envelopes.planning import Planning
from cellvpp.errors import InputError
from cellvpp.grid.model import FIXED_LOAD_W, Grid

_BASE_KEYS: Final = ("nominal_voltage_v",)
_BOUND_KEYS: Final = ("load_kw", "load_diversity_kw", "load_appliance_kw", "power_factor")


def list_imported_keys(
    *,
    has_skipped_homes: bool,
    has_customer_groups: bool,
    has_uncontrolled_areas: bool,
    has_file_loads: bool,
    has_unbalanced_source: bool,
) -> tuple[str, ...]:
    """`has_uncontrolled_areas` is whether a transformer that is in no cell supplies any power."""
    keys: list[str] = [*_BASE_KEYS]
    keys += _BOUND_KEYS * (has_skipped_homes or has_customer_groups)
    keys += ("voltage_min_pu", "voltage_max_pu") * has_uncontrolled_areas
    keys += ("power_factor",) * has_file_loads  # their var beyond the bound's is reserved
    keys += ("source_voltage_pu", "source_tolerance_pu") * has_unbalanced_source
    return tuple(dict.fromkeys(keys))


def check_imported_keys(active: Planning, planning: Planning, grids: Iterable[Grid]) -> None:
    """Raise `InputError` if `planning` changes a value that `grids` were converted with."""
    changed = [
        key for key in active.__struct_fields__ if getattr(active, key) != getattr(planning, key)
    ]
    if not changed:
        return
    keys = planning.imported_keys
    if keys is None:
        keys = tuple(dict.fromkeys(key for grid in grids for key in _infer_imported_keys(grid)))
    if stale := [key for key in keys if key in changed]:
        remaining = msgspec.json.encode([key for key in keys if key not in stale]).decode()
        raise InputError(
            f"the stored network may have been converted with planning.{', '.join(stale)}, and "
            "would keep the old values; pass the network file with these settings, to import it "
            "again, or convert the exported tables yourself and state "
            f"planning.imported_keys = {remaining}"
        )


def _infer_imported_keys(grid: Grid) -> tuple[str, ...]:
    """Releases up to 0.6.0 recorded no keys, so any MV load may be that of a skipped cell."""
    return list_imported_keys(
        has_skipped_homes=bool(grid.mv.fixed_power[FIXED_LOAD_W].any()),
        has_customer_groups=False,  # those releases reserved no bound for a group
        has_uncontrolled_areas=bool(grid.mv.fixed_power.any()),
        has_file_loads=bool(grid.names.lv_branches.size),  # a preset has no such names
        has_unbalanced_source=False,
    )
