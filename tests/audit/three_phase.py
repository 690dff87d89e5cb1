import numpy as np

ZERO_SEQUENCE_RATIO = 4


def convert_to_three_phase(grid, home_phases):
    """Return `grid` with coupled phases, an ideal MV side and a voltage ratio of 1."""
    coupling = np.float32(3 * np.eye(3) + ZERO_SEQUENCE_RATIO - 1)
    zeros = np.zeros((len(grid.mv.parent), 3, 3), np.float32)
    cell_phases = np.full(grid.cell_count, 7, np.uint8)
    return grid._replace(
        mv=grid.mv._replace(resistance_pu=zeros, reactance_pu=zeros, connection_phases=cell_phases),
        lv=grid.lv._replace(
            resistance_pu=grid.lv.resistance_pu * coupling,
            reactance_pu=grid.lv.reactance_pu * coupling,
            voltage_ratio=np.ones_like(grid.lv.voltage_ratio),
            connection_phases=home_phases,
        ),
    )
