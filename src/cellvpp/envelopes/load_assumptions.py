"""What to assume about the uncontrolled load of an imported network's homes."""

from typing import Final, NamedTuple

from msgspec.structs import replace

from cellvpp.envelopes.planning import Planning
from cellvpp.grid.importers.network import Network

# Pairs of load_kw and load_diversity_kw. The default describes large Australian homes, and many
# real networks cannot carry it. The last reduced bound is a home's mean load.
_DEFAULT_BOUND_KW: Final = (Planning().load_kw, Planning().load_diversity_kw)
_REDUCED_BOUNDS_KW: Final = ((0.85, 3.6), (0.6, 1.8), (0.5, 0.0))


class LoadAssumption(NamedTuple):
    planning: Planning  # with the load bound
    covers_file_loads: bool  # their excess over the bound is reserved

    def compute_bound_va(self, home_count: int) -> complex:
        bound_w = float(self.planning.compute_load_bound_w(home_count))
        return bound_w * complex(1, self.planning.reactive_ratio)

    def describe_bound(self) -> str:
        planning, diversity_kw = self.planning, self.planning.load_diversity_kw
        return (
            f"n homes draw up to {planning.load_kw:g} n"
            + (f" + {diversity_kw:g} sqrt(n)" if diversity_kw else "")
            + f" kW at power factor {planning.power_factor:g}, "
            + f"{'or up to' if self.covers_file_loads else 'whatever'} their load in the file"
        )


def list_load_assumptions(
    planning: Planning, network: Network, reduce_load_bound: bool
) -> list[LoadAssumption]:
    """Return the assumptions to try in turn. A bound other than the default is used as it is."""
    is_default = (planning.load_kw, planning.load_diversity_kw) == _DEFAULT_BOUND_KW
    if not (is_default and reduce_load_bound):
        return [LoadAssumption(planning, covers_file_loads=is_default)]
    has_file_loads = any(load.power_va for load in network.loads)
    return [
        LoadAssumption(
            replace(planning, load_kw=load_kw, load_diversity_kw=diversity_kw), covers_file_loads
        )
        for covers_file_loads in ((True, False) if has_file_loads else (True,))
        for load_kw, diversity_kw in (_DEFAULT_BOUND_KW, *_REDUCED_BOUNDS_KW)
    ]
