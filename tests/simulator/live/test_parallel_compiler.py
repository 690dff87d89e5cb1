import subprocess
import sys

SCRIPT = """
import numba
import numpy as np
from cellvpp.simulator.live.parallel_compiler import ParallelCompiler

@numba.njit(cache=True)
def create_records(count):
    records = np.zeros(count, RECORD)
    records[0].power_w = 2  # which Python cannot interpret
    return records

@numba.njit(cache=True)
def get_power_w(records):
    return records[0].power_w

RECORD = np.dtype([("power_w", "f4")])
ParallelCompiler(2).compile_kernels(lambda: get_power_w(create_records(1)))
assert get_power_w(create_records(1)) == 2
assert not (create_records.stats.cache_misses or get_power_w.stats.cache_misses)
"""


def test_every_kernel_is_compiled_by_another_process(tmp_path):
    (tmp_path / "kernels.py").write_text(SCRIPT)
    assert subprocess.run([sys.executable, tmp_path / "kernels.py"], check=False).returncode == 0
