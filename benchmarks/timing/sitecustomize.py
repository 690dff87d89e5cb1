"""Loaded into every process of a run by `benchmarks.stages`, to timestamp the dispatch path."""

import functools
import importlib
import os
import sys
import time
from pathlib import Path

import numpy as np

from benchmarks.timing.stage_points import MAX_SEQUENCE, POINTS


def trace_method(method, get_sequence, times_s):
    @functools.wraps(method)
    def traced_method(*arguments):
        if sequence := get_sequence(*arguments[1:]):
            times_s[sequence] = time.monotonic()
        return method(*arguments)

    return traced_method


def install_tracing():
    path = Path(os.environ["CELLVPP_TRACE_DIRECTORY"]) / f"{os.getpid()}.times"
    times_s = np.asarray(np.memmap(path, np.float64, "w+", shape=(len(POINTS), MAX_SEQUENCE)))
    for point, row_s in zip(POINTS, times_s, strict=True):
        module, class_name, name = f"cellvpp.{point.method}".rsplit(".", 2)
        owner = getattr(importlib.import_module(module), class_name)
        setattr(owner, name, trace_method(getattr(owner, name), point.get_sequence, row_s))


if any(argument.endswith("_process") for argument in sys.orig_argv):
    install_tracing()
