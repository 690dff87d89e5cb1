"""Preparing a scenario's grid for the cluster."""

from collections.abc import Callable
from pathlib import Path

from cellvpp.envelopes.planning import Planning
from cellvpp.errors import InputError
from cellvpp.grid.spec import GridSpec
from cellvpp.grid.stored import ARCHIVE_SUFFIX


def prepare_grid(
    spec: GridSpec, planning: Planning, directory: Path, report: Callable[[str], object] = print
) -> tuple[GridSpec, Planning]:
    """Return a spec for `open_grid`, and the planning values to run it with.

    A user's network is imported into `directory`, and `report` gets one line per assumption and
    warning. An invalid network raises `InputError` before anything is written.
    """
    if spec.register and str(spec.network).endswith(ARCHIVE_SUFFIX):
        raise InputError("grid.register needs the network's own file, not an imported archive")
    if spec.network is None or spec.network.endswith(ARCHIVE_SUFFIX):
        return spec, planning
    # Imported here because Numba loads slowly, and a preset needs none of this.
    from cellvpp.model.build.network_import import import_cluster_grid

    imported = import_cluster_grid(Path(spec.network), spec, planning)
    for line in imported.notes:
        report(line)
    path = imported.source.save(directory).resolve()
    return GridSpec(seed=spec.seed, network=str(path)), imported.planning
