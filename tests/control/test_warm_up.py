import subprocess
import sys

import pytest

SCRIPT = """
import sys
from cellvpp.control.cell.tally import narrow_ranges, tally_acknowledgement
from cellvpp.control.warm_up import compile_kernels
from cellvpp.envelopes.cell_kernels import allocate_limits, trace_curves
from cellvpp.envelopes.feeder_kernels import allocate_grants
from cellvpp.market.setpoints import compute_setpoints, spread_remainder

compile_kernels(int(sys.argv[1]))
kernels = trace_curves, allocate_grants, allocate_limits, compute_setpoints, tally_acknowledgement
kernels += narrow_ranges, spread_remainder
print([len(kernel.signatures) for kernel in kernels])
"""


@pytest.mark.parametrize("phase_count", [1, 3])
def test_warm_up_reaches_both_loops_in_a_new_process(phase_count):
    output = subprocess.check_output([sys.executable, "-c", SCRIPT, str(phase_count)], text=True)
    assert output == "[1, 1, 1, 1, 1, 1, 1]\n"
