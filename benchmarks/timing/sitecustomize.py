"""Loaded into every process of a run by `benchmarks.stages`, to trace its phases and activities."""

import functools
import importlib
import itertools
import os
import sys
import time
from operator import attrgetter
from pathlib import Path

import numpy as np

from benchmarks.timing.stage_points import (
    ACTIVITY_METHODS,
    EVENT,
    MAX_EVENT_COUNT,
    POINTS,
    Activity,
)
from cellvpp.runtime.clock import read_monotonic_s


class Tracer:
    """Writes events to a mapped file, which outlives a killed process."""

    def __init__(self, path):
        self._events = np.asarray(np.memmap(path, EVENT, "w+", shape=MAX_EVENT_COUNT))
        self._indices, self._activities = itertools.count(), [Activity.IDLE]

    def record_event(self, code, cpu_s=0.0, home_count=0, key=0):
        self._events[next(self._indices)] = read_monotonic_s(), cpu_s, code, home_count, key

    def trace_activity(self, method, activity):
        def call_method(*arguments, **options):
            self._activities.append(activity)
            self.record_event(activity, time.thread_time())
            try:
                return method(*arguments, **options)
            finally:
                self._activities.pop()
                self.record_event(self._activities[-1], time.thread_time())

        return call_method

    def trace_point(self, method, point):
        code, last_keys = len(Activity) + POINTS.index(point), {}

        def record_call(owner, *arguments):
            if (key := point.get_key(owner, *arguments)) > last_keys.get(id(owner), 0):
                last_keys[id(owner)] = key
                homes = attrgetter(point.shard_path)(owner).homes if point.shard_path else ()
                self.record_event(code, home_count=len(homes), key=key)

        def call_method(*arguments):
            record_call(*arguments)
            return method(*arguments)

        def run_task(*arguments):
            result = yield from method(*arguments)
            record_call(*arguments)
            return result

        return run_task if point.is_task_end else call_method

    def trace_log_writes(self, create_writer):
        def call_method(writer, write_batch, *callbacks):
            def write_timed_batch(batch):
                start_s = read_monotonic_s()
                write_batch(batch)
                self.record_event(Activity.LOG_WRITE, read_monotonic_s() - start_s)

            create_writer(writer, write_timed_batch, *callbacks)

        return call_method


def wrap_method(path, trace_method, *arguments):
    module, class_name, name = f"cellvpp.{path}".rsplit(".", 2)
    owner = getattr(importlib.import_module(module), class_name)
    method = getattr(owner, name)
    setattr(owner, name, functools.wraps(method)(trace_method(method, *arguments)))


def install_tracing(role):
    tracer = Tracer(Path(os.environ["CELLVPP_TRACE_DIRECTORY"]) / f"{os.getpid()}.{role}")
    for path, activity in ACTIVITY_METHODS.items():
        wrap_method(path, tracer.trace_activity, activity)
    for point in POINTS:
        wrap_method(point.method, tracer.trace_point, point)
    wrap_method("runtime.wal.writer.LogWriter.__init__", tracer.trace_log_writes)


for process_role in ("node", "fleet"):
    if any(argument.endswith(f"{process_role}_process") for argument in sys.orig_argv):
        install_tracing(process_role)
