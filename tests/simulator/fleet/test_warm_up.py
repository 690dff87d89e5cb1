import subprocess
import sys

SCRIPT = """
import gc
from numba.core.dispatcher import Dispatcher
from cellvpp.simulator.fleet.warm_up import compile_kernels

compile_kernels(3)
for kernel in gc.get_objects():
    if isinstance(kernel, Dispatcher) and not kernel.targetoptions.get("no_cpython_wrapper"):
        if kernel.__module__.startswith(("cellvpp.audit", "cellvpp.simulator")):
            print(kernel.__module__, kernel.__name__, len(kernel.signatures))
"""


def test_warm_up_loads_every_kernel_of_the_fleet_and_the_audit():
    lines = subprocess.check_output([sys.executable, "-c", SCRIPT], text=True).splitlines()
    assert len(lines) > 50
    unloaded = {line.split()[1] for line in lines if line.endswith(" 0")}
    assert unloaded <= {"_find_laterals"}  # it runs only while a fleet is built
