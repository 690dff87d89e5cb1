"""The OpenDSS reader.

`script` passes to the engine what `allowlist` accepts. `circuit` hands each element to the reader
of its class, and `power_flow` solves the engine's circuit for the comparison with the result. To
support another class, list its properties in `allowlist` and register a reader in `circuit`.
"""

from pathlib import Path

import opendssdirect

from cellvpp.errors import InputError
from cellvpp.grid.importers.network import Network
from cellvpp.grid.importers.opendss.circuit import read_circuit
from cellvpp.grid.importers.opendss.script import ScriptRunner


def read_network(path: Path) -> Network:
    script = ScriptRunner()
    try:
        script.run_file(path.resolve())
        return read_circuit(script)
    except (opendssdirect.DSSException, OSError) as error:
        raise InputError(f"OpenDSS cannot read {path}: {error}") from error
