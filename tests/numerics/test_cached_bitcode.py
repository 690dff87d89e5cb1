import shutil
from pathlib import Path

import cellvpp
from tests.numerics.test_kernel_cache import copy_package, run_script

KERNELS = """
from cellvpp.numerics.compiler import kernel

@kernel
def double_value(value):
    return 2 * value

@kernel
def quadruple_value(value):
    return double_value(double_value(value))
"""
SCRIPT = """
from cellvpp.kernels import double_value, quadruple_value
from cellvpp.numerics.cached_bitcode import compress_cached_bitcode

compress_cached_bitcode()
print(double_value(1), len(double_value.stats.cache_hits))
print(double_value.overloads[double_value.signatures[0]].library._shared_module)
print(quadruple_value(3), len(quadruple_value.stats.cache_hits))
"""


def test_loaded_kernel_has_no_parsed_module_and_links_into_a_new_one(tmp_path):
    package = copy_package(tmp_path)
    shutil.copy(Path(cellvpp.__file__).parent / "numerics/cached_bitcode.py", package / "numerics")
    (package / "kernels.py").write_text(KERNELS)
    run_script(tmp_path, "from cellvpp.kernels import double_value; double_value(1)")

    assert run_script(tmp_path, SCRIPT).splitlines() == ["2 1", "None", "12 0"]
