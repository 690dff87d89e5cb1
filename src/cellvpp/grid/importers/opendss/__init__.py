"""The OpenDSS reader.

`script` passes to the engine what `allowlist` accepts. `circuit` hands each element to the reader
of its class, and `power_flow` solves the engine's circuit for the comparison with the result. To
support another class, list its properties in `allowlist` and register a reader in `circuit`.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import opendssdirect

from cellvpp.errors import InputError
from cellvpp.grid.importers.network import Network
from cellvpp.grid.importers.opendss.circuit import read_circuit
from cellvpp.grid.importers.opendss.script import ScriptRunner


def read_network(path: Path) -> Network:
    with open_script(path) as script:
        return read_circuit(script)


@contextmanager
def open_script(path: Path) -> Iterator[ScriptRunner]:
    """Run the script. Inside the context, the engine's errors become `InputError`."""
    script = ScriptRunner()
    try:
        script.run_file(path.resolve())
        yield script
    except (opendssdirect.DSSException, OSError) as error:
        raise InputError(f"OpenDSS cannot read {path}: {error}") from error
