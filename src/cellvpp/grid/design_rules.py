"""The equipment and the planning rules of generated networks.

Conductor data are typical catalogue values at operating temperature, rounded.
"""

import math
from typing import Final, NamedTuple

import numpy as np

from cellvpp.numerics.arrays import Float64Array

LV_VOLTAGE_V: Final = 230.0 * math.sqrt(3)
MV_VOLTAGE_V: Final = 22_000.0
SOURCE_VOLTAGE_PU: Final = 1.0


class TreeDesign(NamedTuple):
    """How the trees of one voltage level are laid out and sized."""

    voltage_v: float  # line to line
    voltage_ratio: float
    conductors: Float64Array  # rows of ampacity in A, R and X in ohm/km, by rising ampacity
    connections_per_bus: float
    buses_per_circuit: float
    branching_probability: float
    root_resistance: float  # of the first branch, in per unit of its rating
    root_reactance: float
    root_rating_factor: float  # the least rating over the design load
    conductor_rating_factor: float
    min_drop_pu: float  # each tree draws its worst voltage drop at the design load from this range
    max_drop_pu: float


LV_DESIGN: Final = TreeDesign(
    voltage_v=LV_VOLTAGE_V,
    voltage_ratio=1.045,
    conductors=np.array(
        [
            [105, 1.350, 0.090],  # 25 mm2 aluminium
            [150, 0.720, 0.085],  # 50 mm2
            [225, 0.360, 0.080],  # 95 mm2
            [290, 0.232, 0.078],  # 150 mm2
            [330, 0.185, 0.077],  # 185 mm2
            [390, 0.141, 0.076],  # 240 mm2
            [440, 0.114, 0.075],  # 300 mm2
        ]
    ),
    connections_per_bus=3.6,
    buses_per_circuit=13.0,
    branching_probability=0.2,
    root_resistance=0.01,
    root_reactance=0.045,
    root_rating_factor=1.9,
    conductor_rating_factor=2.0,
    min_drop_pu=0.030,
    max_drop_pu=0.044,
)

MV_DESIGN: Final = TreeDesign(
    voltage_v=MV_VOLTAGE_V,
    voltage_ratio=1.0,
    conductors=np.array(
        [
            [35, 11.00, 0.55],  # 3/2.75 mm galvanised steel, overhead
            [110, 1.500, 0.41],  # 25 mm2 aluminium, steel reinforced
            [170, 0.740, 0.39],  # 50 mm2
            [250, 0.360, 0.13],  # 95 mm2 aluminium cable
            [320, 0.232, 0.12],  # 150 mm2
            [420, 0.141, 0.11],  # 240 mm2
            [540, 0.090, 0.10],  # 400 mm2
        ]
    ),
    connections_per_bus=1.0,
    buses_per_circuit=24.0,
    branching_probability=0.2,
    root_resistance=0.002,
    root_reactance=0.002,
    root_rating_factor=2.1,
    conductor_rating_factor=2.3,
    min_drop_pu=0.020,
    max_drop_pu=0.036,
)
