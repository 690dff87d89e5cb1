"""Array types and axis conventions."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

BoolArray = NDArray[np.bool_]
UInt8Array = NDArray[np.uint8]
Int32Array = NDArray[np.int32]
Int64Array = NDArray[np.int64]
IntegerArray = NDArray[np.int32 | np.int64]  # the wider only where a value needs it
Float32Array = NDArray[np.float32]
Float64Array = NDArray[np.float64]
ComplexArray = NDArray[np.complex128]

Selection = slice | Int64Array  # ascending indices; a slice selects without a copy

UNKNOWN: Final = -(2**31)  # an int32 element that has no value

# Unit phasors of phases 0, 1 and 2.
PHASORS: Final = np.exp(-2j * np.pi / 3 * np.arange(3))

# Rows of an envelope, shape (2, homes), and the first two rows of a grant. Both are magnitudes.
EXPORT: Final = 0
IMPORT: Final = 1
GRANT_ROW_COUNT: Final = 4  # the two budgets, then the two ends of the voltage band

# Device kinds in merit order. Each kind is one price band.
BATTERY: Final = 0
EV_CHARGER: Final = 1
SOLAR: Final = 2
KIND_COUNT: Final = 3

# The largest envelope or change of one home: a 500 kW connection, from full import to full export.
MAX_HOME_POWER_W: Final = 1_000_000
# The largest default or allowance. Only a home whose ratings exceed it can get a larger envelope.
MAX_HOUSEHOLD_POWER_W: Final = 32_000
# The export limit under which a home's devices supply no net power, not even to its own load.
NO_GENERATION_W: Final = -MAX_HOME_POWER_W
# The export limit under which its inverters are disconnected, and so exchange no var either.
DE_ENERGISED_W: Final = NO_GENERATION_W - 1
