import shutil
import subprocess
import sys
from pathlib import Path

import cellvpp

CALLER = """
from cellvpp.numerics.compiler import kernel
from cellvpp.middle import VALUE

@kernel
def read_value():
    return VALUE
"""
SCRIPT = "from cellvpp.caller import read_value as f; print(f(), len(f.stats.cache_hits))"


def test_change_in_an_imported_module_invalidates_the_cache(tmp_path):
    package = tmp_path / "cellvpp"
    (package / "numerics").mkdir(parents=True)
    for name in ("__init__.py", "numerics/compiler.py", "numerics/kernel_cache.py"):
        shutil.copy(Path(cellvpp.__file__).parent / name, package / name)
    (package / "caller.py").write_text(CALLER)
    (package / "middle.py").write_text("from cellvpp.constants import VALUE")
    outputs = []
    for value in (1, 1, 2):
        (package / "constants.py").write_text(f"VALUE = {value}")
        command = [sys.executable, "-B", "-c", SCRIPT]
        outputs.append(subprocess.check_output(command, cwd=tmp_path, text=True).strip())
    assert outputs == ["1 0", "1 1", "2 0"]
