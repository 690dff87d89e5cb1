"""A seeded signal with the statistics of PJM's dynamic regulation signal, RegD.

On a scale of -1 to 1, its median step is 0.023 and the 99th percentile 0.166, and it is at a limit
for 24% of the time. The constants below are fitted to those figures.
"""

import math
from typing import Final

import numpy as np

from cellvpp.numerics.arrays import Float64Array

SAMPLE_INTERVAL_S: Final = 4.0

# White noise passes through a damped oscillator with a smooth onset.
_PERIOD_S: Final = 500.0
_DECAY_S: Final = 90.0
_ONSET_S: Final = 8.0
_RESPONSE_LENGTH_S: Final = 1200.0
_STANDARD_DEVIATION: Final = 0.82
_VOLATILITY: Final = 0.35  # of the logarithm of the amplitude; it makes large steps more frequent


def generate_regulation_signal(seed: int, times_s: Float64Array) -> Float64Array:
    """Return the signal at `times_s`. A value depends only on `seed` and its own time."""
    ages_s = np.arange(0, _RESPONSE_LENGTH_S, SAMPLE_INTERVAL_S)
    response = np.sin(math.tau * ages_s / _PERIOD_S) * np.exp(-ages_s / _DECAY_S)
    response *= -np.expm1(-ages_s / _ONSET_S)
    response /= np.linalg.norm(response)
    samples = (times_s // SAMPLE_INTERVAL_S).astype(np.int64)
    noise = np.random.default_rng(seed).standard_normal((samples.max() + len(response), 2))
    carrier, modulation = (np.convolve(row, response, "valid")[samples] for row in noise.T)
    signal: Float64Array = _STANDARD_DEVIATION * carrier * np.exp(_VOLATILITY * modulation)
    return signal.clip(-1, 1)
