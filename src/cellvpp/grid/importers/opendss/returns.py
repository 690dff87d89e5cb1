"""The return paths of an OpenDSS circuit: earth electrodes, and explicit neutrals."""

from collections import defaultdict

from cellvpp.grid.importers.network import Network
from cellvpp.grid.importers.opendss.elements import GROUND, ReturnPaths


def apply_return_paths(network: Network, paths: ReturnPaths) -> None:
    """Complete the network's transformers, once every element is read."""
    _apply_primary_electrodes(network, paths)
    _apply_star_electrodes(network, paths)
    _refuse_return_paths(network, paths)


def _apply_primary_electrodes(network: Network, paths: ReturnPaths) -> None:
    """Refer to its secondary the electrode by which a single-phase primary returns its current."""
    admittances_s: dict[tuple[str, int], complex] = defaultdict(complex)
    for _, bus, node, admittance_s in paths.electrodes:
        admittances_s[bus, node] += admittance_s
    for index, branch in enumerate(network.branches):
        node = paths.node_by_primary.get(branch.name, GROUND)
        if branch.connection is None or node in (GROUND, paths.neutral_by_bus.get(branch.from_bus)):
            continue
        if admittance_s := admittances_s[branch.from_bus, node]:
            turns = (branch.turns_ratio or 1) * branch.connection
            impedance_ohm = branch.impedance_ohm + turns @ turns.T / admittance_s
            network.branches[index] = branch._replace(impedance_ohm=impedance_ohm)
        else:
            description = "a primary winding with neither an earth electrode nor a neutral"
            network.add_unmodelled(description, branch.name, branch.to_bus)


def _apply_star_electrodes(network: Network, paths: ReturnPaths) -> None:
    """Add a star point's impedance to its transformer, if all current returns by the ground."""
    transformers = {
        branch.to_bus: index for index, branch in enumerate(network.branches) if branch.turns_ratio
    }
    used_nodes = {(bus, node) for _, bus, node in paths.returns}
    star_admittances_s: dict[int, complex] = defaultdict(complex)
    for name, bus, node, admittance_s in paths.electrodes:
        if node != paths.neutral_by_bus.get(bus):
            continue
        if bus not in transformers:
            network.assumptions.add("earths a neutral, which is taken to carry all current", name)
            network.earthed_neutral_buses.append(bus)
        elif admittance_s and (bus, node) not in used_nodes:
            star_admittances_s[transformers[bus]] += admittance_s
    for index, admittance_s in star_admittances_s.items():
        branch = network.branches[index]
        impedance_ohm = branch.impedance_ohm + 1 / admittance_s
        network.branches[index] = branch._replace(impedance_ohm=impedance_ohm)


def _refuse_return_paths(network: Network, paths: ReturnPaths) -> None:
    """Refuse a second return path beside an explicit neutral, and a return with no conductor."""
    star_points = {branch.to_bus for branch in network.branches if branch.turns_ratio}
    star_points.update(source.bus for source in network.sources)
    for name, bus, node in paths.returns:
        if node not in (GROUND, paths.neutral_by_bus.get(bus)):
            network.add_unmodelled("a return node that is not a line's neutral", name, bus)
        elif node == GROUND and bus in paths.neutral_by_bus and bus not in star_points:
            network.add_unmodelled("a ground return beside an explicit neutral", name, bus)
