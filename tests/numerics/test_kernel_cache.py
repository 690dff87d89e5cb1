import shutil
import subprocess
import sys
from pathlib import Path

import pytest

import cellvpp

CALLER = """
from cellvpp.numerics.compiler import kernel
from cellvpp.middle import VALUE

@kernel
def read_value():
    return VALUE
"""
SCRIPT = "from cellvpp.caller import read_value as f; print(f(), len(f.stats.cache_hits))"


def copy_package(directory):
    package = directory / "cellvpp"
    (package / "numerics").mkdir(parents=True)
    for name in ("__init__.py", "numerics/compiler.py", "numerics/kernel_cache.py"):
        shutil.copy(Path(cellvpp.__file__).parent / name, package / name)
    return package


def run_script(directory, script):
    command = [sys.executable, "-B", "-c", script]
    return subprocess.check_output(command, cwd=directory, text=True).strip()


def test_change_in_an_imported_module_invalidates_the_cache(tmp_path):
    package = copy_package(tmp_path)
    (package / "caller.py").write_text(CALLER)
    (package / "middle.py").write_text("from cellvpp.constants import VALUE")
    outputs = []
    for value in (1, 1, 2):
        (package / "constants.py").write_text(f"VALUE = {value}")
        outputs.append(run_script(tmp_path, SCRIPT))
    assert outputs == ["1 0", "1 1", "2 0"]


@pytest.mark.parametrize("pattern", ["*.nbi", "*.nbc"])
@pytest.mark.parametrize("length", [0, 100])
def test_truncated_file_is_compiled_again(tmp_path, pattern, length):
    package = copy_package(tmp_path)
    (package / "caller.py").write_text(CALLER)
    (package / "middle.py").write_text("VALUE = 1")
    run_script(tmp_path, SCRIPT)
    (path,) = package.rglob(pattern)
    path.write_bytes(path.read_bytes()[:length])
    assert [run_script(tmp_path, SCRIPT) for _ in range(2)] == ["1 0", "1 1"]


RACE_KERNEL = """
from cellvpp.numerics.compiler import kernel

@kernel
def sum_values(values):
    return values.sum()
"""
RACE_SCRIPT = """
import numpy as np
from cellvpp.race import sum_values

files = sum_values._cache._cache_file
sum_values(np.ones(2, np.int16))
first_index = files._load_index()
files._load_index = dict  # like a process that read the index before the first one wrote it
sum_values(np.ones(2, np.float64))
files._save_index(first_index)  # the first process wrote its index last, and its code first
"""
READ_SCRIPT = """
import numpy as np
from cellvpp.race import sum_values

print(sum_values(np.ones(2, np.int16)), len(sum_values.stats.cache_hits))
"""


def test_concurrent_compilations_of_two_signatures_do_not_share_a_file(tmp_path):
    (copy_package(tmp_path) / "race.py").write_text(RACE_KERNEL)
    run_script(tmp_path, RACE_SCRIPT)
    assert run_script(tmp_path, READ_SCRIPT) == "2 1"
