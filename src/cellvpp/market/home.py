"""How one home's devices share a change of power. All values are watts, export positive."""

from cellvpp.numerics.compiler import inline_kernel
from cellvpp.numerics.vectorisation import narrow_int32

DevicePowers = tuple[int, int, int]  # in merit order: battery, EV charger, solar


@inline_kernel
def clip_change(change_w: int, power_w: int, minimum_w: int, maximum_w: int) -> int:
    """Return the part of `change_w` that a device at `power_w` can take."""
    power_w, target_w = narrow_int32(power_w), narrow_int32(power_w + change_w)
    return min(max(target_w, min(minimum_w, power_w)), max(maximum_w, power_w)) - power_w


@inline_kernel
def clip_to_envelope(total_w: int, load_w: int, export_limit_w: int, import_limit_w: int) -> int:
    """Return the sum of device powers nearest to `total_w` that the envelope allows."""
    highest_w = max(narrow_int32(export_limit_w + load_w), narrow_int32(0))
    return min(max(narrow_int32(total_w), narrow_int32(-import_limit_w)), highest_w)


@inline_kernel
def shift_in_merit_order(
    change_w: int, power_w: DevicePowers, minimum_w: DevicePowers, maximum_w: DevicePowers
) -> DevicePowers:
    """Return the powers after each device in turn has taken what it can of `change_w`."""
    battery_w = clip_change(change_w, power_w[0], minimum_w[0], maximum_w[0])
    ev_charger_w = clip_change(change_w - battery_w, power_w[1], minimum_w[1], maximum_w[1])
    remaining_w = change_w - battery_w - ev_charger_w
    solar_w = clip_change(remaining_w, power_w[2], minimum_w[2], maximum_w[2])
    return power_w[0] + battery_w, power_w[1] + ev_charger_w, power_w[2] + solar_w
