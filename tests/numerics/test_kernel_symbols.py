import subprocess
import sys

SCRIPT = """
import sys
import numpy as np
from cellvpp.numerics.compiler import inner_kernel, kernel

@inner_kernel
def get_value(rows):
    return rows[0]["value"]

@kernel
def double_value(rows):
    return 2 * get_value(rows)

double_value(np.zeros(1, [("padding", "i4", (int(sys.argv[1]),)), ("value", "i4")]))
print(*(overload.fndesc.mangled_name for overload in get_value.overloads.values()))
"""


def test_two_processes_never_give_one_symbol_to_different_record_layouts(tmp_path):
    def compile_symbol(directory, padding_count):
        directory.mkdir()
        (directory / "script.py").write_text(SCRIPT)
        return subprocess.check_output([sys.executable, "script.py", padding_count], cwd=directory)

    assert compile_symbol(tmp_path / "first", "2") != compile_symbol(tmp_path / "second", "3")
