"""The errors that envelopes, anomalies and the history assume in readings and in records."""

from typing import Final

METER_ERROR_PU: Final = 0.002  # of a voltage meter
READING_ERROR_PU: Final = METER_ERROR_PU + 0.0005  # with rounding to 0.001 pu
READING_ERROR_VAR: Final = 50
READING_ERROR_W: Final = 100
# Relative. A power reading within the first confirms a power; one beyond the second refutes it.
CONFIRMING_GAIN_ERROR: Final = 0.03
MAX_GAIN_ERROR: Final = 0.05
IMPEDANCE_ERROR: Final = 0.1  # relative, beyond which a record is an anomaly
