"""Preparing a scenario's grid for the cluster."""

from collections.abc import Callable
from pathlib import Path
from typing import Final

from cellvpp.envelopes.planning import Planning
from cellvpp.grid.source import open_grid
from cellvpp.grid.spec import GridSpec
from cellvpp.grid.stored import ARCHIVE_SUFFIX

_FEEDERS_PER_BATCH: Final = 20  # bounds the memory of `check_preset_planning`


def check_preset_planning(spec: GridSpec, planning: Planning) -> None:
    """Raise `InputError` if a generated grid is unsafe at `planning` with no controllable power.

    The generator sizes grids for the default bounds, and `prepare_grid` checks a user's network.
    """
    if spec.network is not None or planning == Planning(policy=planning.policy):
        return
    from cellvpp.model.build.assembly import assemble_arrays  # here because Numba loads slowly

    source = open_grid(spec)
    feeders = range(len(source.layout.cell_start) - 1)
    for first in feeders[::_FEEDERS_PER_BATCH]:
        assemble_arrays(source.build(feeders[first : first + _FEEDERS_PER_BATCH]), planning)


def prepare_grid(
    spec: GridSpec, planning: Planning, directory: Path, report: Callable[[str], object] = print
) -> tuple[GridSpec, Planning]:
    """Return a spec for `open_grid`, and the planning values to run it with.

    A user's network is imported into `directory`, and `report` gets one line per assumption and
    warning. An invalid network raises `InputError` before anything is written.
    """
    if spec.network is None or spec.network.endswith(ARCHIVE_SUFFIX):
        return spec, planning
    # Imported here because Numba loads slowly, and a preset needs none of this.
    from cellvpp.model.build.network_import import import_cluster_grid

    imported = import_cluster_grid(Path(spec.network), spec, planning)
    for line in imported.notes:
        report(line)
    path = imported.source.save(directory).resolve()
    return GridSpec(seed=spec.seed, network=str(path)), imported.planning
