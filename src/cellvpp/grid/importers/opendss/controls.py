"""OpenDSS controls that change the network itself."""

from cellvpp.grid.importers.network import Network
from cellvpp.grid.importers.opendss.elements import Element


def read_regulator(network: Network, element: Element) -> None:
    network.add_unmodelled("a voltage regulator", element.name, *element.buses)


def read_switch_control(
    network: Network, requests: dict[str, dict[str, str]], element: Element
) -> None:
    """Refuse a control whose `action`, `normal` or `state` differs from its switch's position."""
    engine, terminal = element.engine, int(element.get_number("switchedterm"))
    engine.Circuit.SetActiveElement(element.get_text("switchedobj"))
    is_closed = not engine.CktElement.IsOpen(terminal, 0)
    positions = requests.get(element.name.lower(), {}).values()
    if any(position.startswith("c") != is_closed for position in positions):
        network.add_unmodelled("a control that has yet to open or close its switch", element.name)
    network.assumptions.add("switches and protection keep their position", element.name)
