"""The ratings of switches and fuses, as limits on the branches in series with them."""

import math
from collections import defaultdict

from cellvpp.grid.importers.network import DELTA_CURRENT_RATIO, Branch, Network

_Terminal = tuple[int, str]  # the index of a branch, and one of its buses
_INJECTION = -1  # the index in a terminal that is no branch


def is_switch(branch: Branch) -> bool:
    return not (
        branch.turns_ratio is not None
        or branch.tap_control
        or branch.reverse_derating
        or branch.impedance_ohm.any()
    )


def limit_terminal_current(branch: Branch, bus: str, rating_a: float) -> Branch:
    """Return `branch` with ratings that keep its current at `bus` within `rating_a`."""
    if bus == branch.from_bus:
        rating_a /= branch.turns_ratio or 1
        if branch.turns_ratio and branch.connection is not None:
            branch = branch._replace(shared_rating_a=min(branch.shared_rating_a, rating_a))
        elif branch.blocks_zero_sequence:
            rating_a /= DELTA_CURRENT_RATIO
    if rating_a >= branch.rating_a:
        return branch
    reverse_a = branch.rating_a * (1 - branch.reverse_derating)
    derating = 1 - reverse_a / rating_a if reverse_a < rating_a else 0.0
    return branch._replace(rating_a=rating_a, reverse_derating=derating)


def transfer_switch_ratings(network: Network) -> list[Branch]:
    """Return the branches, with each switch's rating moved to a branch that carries its current.

    The switch is then unrated, so it does not change the topology. One that has other branches or
    power at both of its ends keeps its rating. An unrated transformer takes none from its primary,
    because a derate would scale that instead of the cables behind it.
    """
    branches = list(network.branches)
    switches = [index for index, branch in enumerate(branches) if is_switch(branch)]
    terminals = _collect_terminals(network)
    fused_into: dict[str, str] = {}

    def resolve_name(bus: str) -> str:
        while bus in fused_into:
            bus = fused_into[bus]
        return bus

    for index in sorted(switches, key=lambda each: math.isfinite(branches[each].rating_a)):
        switch = branches[index]
        start, end = resolve_name(switch.from_bus), resolve_name(switch.to_bus)
        own_terminals = {(index, switch.from_bus), (index, switch.to_bus)}
        if math.isfinite(switch.rating_a) and start != end:
            sides = (terminals[bus] - own_terminals for bus in (end, start))
            side = next((each for each in sides if _is_in_series(branches, switch, each)), None)
            if side is None:
                continue
            for other, bus in side:
                branches[other] = limit_terminal_current(branches[other], bus, switch.rating_a)
            branches[index] = switch._replace(rating_a=math.inf)
        if start != end:
            fused_into[end] = start
            terminals[start] |= terminals.pop(end)
        terminals[start] -= own_terminals
    return branches


def _collect_terminals(network: Network) -> dict[str, set[_Terminal]]:
    terminals: dict[str, set[_Terminal]] = defaultdict(set)
    for index, branch in enumerate(network.branches):
        for bus in (branch.from_bus, branch.to_bus):
            terminals[bus].add((index, bus))
    for elements in (
        network.sources,
        network.loads,
        network.fixed_loads,
        network.devices,
        network.unknown_powers,
        [shunt for shunt in network.shunts if not shunt.is_line_charging],
    ):
        for element in elements:
            terminals[element.bus].add((_INJECTION, element.bus))
    return terminals


def _is_in_series(branches: list[Branch], switch: Branch, others: set[_Terminal]) -> bool:
    """Return whether `others`, the rest of one end of `switch`, is at most one branch."""
    return len(others) <= 1 and all(
        index != _INJECTION
        and branches[index].phases == switch.phases
        and not _is_unrated_primary(branches[index], bus)
        for index, bus in others
    )


def _is_unrated_primary(branch: Branch, bus: str) -> bool:
    if branch.turns_ratio is None or math.isfinite(branch.rating_a):
        return False
    return bus == (branch.from_bus if branch.turns_ratio < 1 else branch.to_bus)
