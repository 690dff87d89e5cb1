"""The output format of a sample of durations."""

import numpy as np
from numpy.typing import ArrayLike

PERCENTILES = {"p50": 50, "p90": 90, "p99": 99, "p99.9": 99.9, "max": 100}


def print_percentiles(label: str, durations_ms: ArrayLike) -> None:
    values_ms = np.percentile(durations_ms, list(PERCENTILES.values()))
    columns = [f"{name} {value:7.3f}" for name, value in zip(PERCENTILES, values_ms, strict=True)]
    print(f"{label:52}", *columns, "ms", sep="  ", flush=True)
