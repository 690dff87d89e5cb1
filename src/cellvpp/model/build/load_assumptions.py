"""What to assume about the uncontrolled load of an imported network's homes."""

from operator import attrgetter
from typing import Final, NamedTuple

from msgspec.structs import replace

from cellvpp.envelopes.planning import ChangeBound, Planning

_get_bound_kw: Final = attrgetter("load_kw", "load_diversity_kw", "load_appliance_kw")
_MEAN_LOAD_KW: Final = 0.5


class LoadAssumption(NamedTuple):
    planning: Planning  # with the load bound
    covers_file_loads: bool  # their excess over the bound is reserved
    covers_large_loads: bool = True  # and device power beyond a home's control range

    def compute_bound_va(self, home_count: int) -> complex:
        bound_w = float(self.planning.compute_load_bound_w(home_count))
        return bound_w * complex(1, self.planning.reactive_ratio)

    def describe_bound(self) -> str:
        planning, diversity_kw = self.planning, self.planning.load_diversity_kw
        return (
            f"n homes draw up to {planning.load_kw:g} n"
            + (f" + {diversity_kw:g} sqrt(n)" if diversity_kw else "")
            + (f" + {planning.load_appliance_kw:g}" if planning.load_appliance_kw else "")
            + f" kW at power factor {planning.power_factor:g}, "
            + f"{'or up to' if self.covers_file_loads else 'whatever'} their load in the file"
        )


def assume_load(planning: Planning) -> LoadAssumption:
    """A bound other than the default is the user's statement, which replaces the file's loads."""
    is_default = _get_bound_kw(planning) == _get_bound_kw(Planning())
    return LoadAssumption(planning, covers_file_loads=is_default)


def assume_mean_load(planning: Planning) -> LoadAssumption:
    """Return a load and wide limits that any network in service keeps, unless its data is wrong."""
    mean_load = replace(
        planning,
        load_kw=min(planning.load_kw, _MEAN_LOAD_KW),
        load_diversity_kw=0.0,
        load_appliance_kw=0.0,
        direct_change=ChangeBound(0.0, 0.0, 0.0),
        voltage_min_pu=min(planning.voltage_min_pu, 0.85),
        voltage_max_pu=1.2,
        emergency_voltage_min_pu=0.8,
        emergency_voltage_max_pu=1.2,
    )
    return LoadAssumption(mean_load, covers_file_loads=False, covers_large_loads=False)
