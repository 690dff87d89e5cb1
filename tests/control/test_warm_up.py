import subprocess
import sys
from pathlib import Path

import pytest

SCRIPT = """
import sys
from cellvpp.control.cell.evidence.arrays import store_answers
from cellvpp.control.warm_up import compile_kernels
from cellvpp.envelopes.plans.solver import solve_slice
from cellvpp.envelopes.safety.flows import calibrate_trees, sum_bus_powers
from cellvpp.market.setpoints import divide_bands

compile_kernels(int(sys.argv[1]))
kernels = solve_slice, calibrate_trees, sum_bus_powers, divide_bands, store_answers
print([len(kernel.signatures) for kernel in kernels])
"""

WATCHER_SCRIPT = """
import sys
from numba.core.dispatcher import Dispatcher
from cellvpp.control import warm_up
from cellvpp.simulator.fleet import warm_up as fleet_warm_up

warm_up.compile_kernels(int(sys.argv[1]))
fleet_warm_up.compile_kernels(int(sys.argv[1]))
compile_signature = Dispatcher.compile

def print_and_compile(kernel, signature):
    if not kernel.__module__.startswith("cellvpp.grid"):  # a process builds its grid at the start
        print(kernel.__name__)
    return compile_signature(kernel, signature)
"""

THREE_PHASE_SCRIPT = """
import msgspec
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.run import VirtualRun

polled = {"polled_fraction": 1.0, "poll_interval_s": 10, "silent_homes": True}
scenario = {
    "start_time": "12:00",
    "duration_s": 60,
    "grid": {"homes": 3000, "phases": 3, "size_skew": 1.0, "feeders": 3},
    "desk": {"regulation_mw": 0.4},
    "events": [
        {"kind": "cloud_edge", "at_s": 8, "duration_s": 24, "ramp_s": 10, "solar_systems": 800},
        {"kind": "cut_cells", "at_s": 20, "duration_s": 30, "cells": 2},
        {"kind": "reboot_devices", "at_s": 30, "duration_s": 8, "devices": 300},
        {"kind": "kill_node", "at_s": 40, "duration_s": 10, "node": "cell_head"},
    ],
}
for field in ({}, polled | {"volt_var": True, "volt_watt": True}):
    table = scenario | {"field": field | {"model": "realistic"}}
    Dispatcher.compile = compile_signature  # no node or fleet compiles a model
    cluster = VirtualCluster(msgspec.convert(table, Scenario))
    Dispatcher.compile = print_and_compile
    VirtualRun(cluster).cluster.run_for(60)
"""

LATE_KERNEL_SCRIPT = """
from cellvpp.protocol.requests import GetCell, GetFeeder, GetHome
from cellvpp.simulator import field_events as events
from cellvpp.simulator.field_settings import FieldSettings
from cellvpp.simulator.model_events import ApplyModelEvent
from cellvpp.simulator.virtual.model_player import ModelPlayer
from tests.control.support import start_cluster
from tests.simulator.virtual import clusters

Dispatcher.compile = print_and_compile
cluster = start_cluster([
    events.CloudEdge(at_s=0, duration_s=8, solar_systems=1400, ramp_s=4),
    events.EvSurge(at_s=4, ev_chargers=150, ramp_s=4),
    events.FieldLink(at_s=8, loss=0.2, duplicate=0.1, delay_s=0.5),
    events.CutCells(at_s=12, cells=2),
    events.RebootDevices(at_s=16, devices=100),
])
for index, target_mw in enumerate([-0.5, -20, 20, 0] * 3):
    cluster.post_target(target_mw)
    for request in (GetCell(0), GetFeeder(0), GetHome(0)):
        cluster.submit_request(0, request, lambda _: None)
    cluster.run_for(4)
    if index == 8:
        cluster.kill_node(1)
cluster = clusters.start_cluster(field=FieldSettings(polled_fraction=0.7, poll_interval_s=8))
for _ in range(6):
    cluster.post_target(-20)
    cluster.run_for(4)
cluster = clusters.start_cluster()
event = ApplyModelEvent(at_s=0, added_solar_systems=10, planning={"default_export_kw": 0.2})
ModelPlayer(cluster).start_event(event)
cluster.wait_until(lambda: cluster.fleet.machine.index.version == 2, 60)
cluster.run_for(8)
"""

MISSED_KERNEL_SCRIPT = """
import logging, sys, numba
from cellvpp.runtime.process.tuning import tune_interpreter

def compute_zero():
    return 0

logging.basicConfig(stream=sys.stdout, format="%(kernel)s")
tune_interpreter()
numba.njit(compute_zero)()
"""


def run_script(script, *arguments):
    command = [sys.executable, "-c", script, *arguments]
    return subprocess.check_output(command, text=True, cwd=Path(__file__).parents[2])


@pytest.mark.parametrize("phase_count", [1, 3])
def test_warm_up_reaches_both_loops_in_a_new_process(phase_count):
    assert run_script(SCRIPT, str(phase_count)) == "[1, 1, 1, 1, 1]\n"


def test_no_kernel_is_loaded_after_the_warm_up():
    assert run_script(WATCHER_SCRIPT + LATE_KERNEL_SCRIPT, "1").split() == []


def test_no_kernel_is_loaded_after_the_warm_up_on_three_phases():
    assert run_script(WATCHER_SCRIPT + THREE_PHASE_SCRIPT, "3").split() == []


def test_running_process_logs_the_name_of_a_kernel_that_the_warm_up_missed():
    assert run_script(MISSED_KERNEL_SCRIPT) == "compute_zero\n"
