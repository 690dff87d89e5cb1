"""Fits the load bound to observed loads.

Invariant: the bound covers every observation plus one appliance, for the observed homes below each
LV and MV branch and on each set of its phases. A reading that is only a lower bound on a home's
load is covered too, but never stands for the homes that have no reading.
"""

from collections.abc import Collection, Iterable, Iterator
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np
from msgspec.structs import replace

from cellvpp.envelopes.planning import Planning
from cellvpp.envelopes.safety.network import PHASE_SHARE
from cellvpp.envelopes.safety.sweeps import FLOW
from cellvpp.envelopes.safety.tiers import Tiers
from cellvpp.envelopes.study import DEFAULT_PLANNING
from cellvpp.envelopes.study.forecast import LoadForecast
from cellvpp.errors import InputError
from cellvpp.grid.importers.formats import read_network
from cellvpp.grid.importers.network import Findings, ImportOptions, Network
from cellvpp.grid.importers.refusal import MAX_NAME_COUNT
from cellvpp.grid.profile_matching import HomeKeys, match_profiles
from cellvpp.grid.profiles import Profiles, read_csv_profiles
from cellvpp.grid.series.options import NO_OPTIONS, TableOptions
from cellvpp.model.build.network_import import ImportedGrid, import_network
from cellvpp.numerics.arrays import UNKNOWN, Float32Array, Float64Array

_PARTS_PER_HOME: Final = 6  # a home counts 1, 1/2 or 1/3 on a phase
_DIVERSITY_STEP_KW: Final = 0.05
_DIGIT_COUNT: Final = 3
_FITTED_NAMES: Final = ("load_kw", "load_diversity_kw", "load_appliance_kw")


class LoadFit(NamedTuple):
    planning: Planning  # with the fitted bound
    notes: list[str]


def fit_network_load(
    path: Path | str,
    loads_path: Path | str | None = None,
    *,
    planning: Planning = DEFAULT_PLANNING,
    skip_invalid_cells: bool = False,
    open_branches: Collection[str] = (),
    table_options: TableOptions = NO_OPTIONS,
) -> LoadFit:
    """Fit to the meter data at `loads_path`, or else to the network file's own loads.

    Loads that are too large for a home are left out, because they are reserved beside the bound.
    """
    network = read_network(Path(path), open_branches)
    imported = import_network(
        network, planning, ImportOptions(skip_invalid_cells, may_withhold=True)
    )
    grid, notes = imported.source.grid, list[str]()
    minima_w: Iterable[Float32Array] = ()
    if loads_path is None:
        observations_w = _iterate_file_loads(network, imported)
    else:
        homes = HomeKeys(grid.list_names("homes"))
        profiles = read_csv_profiles(Path(loads_path), homes, table_options)
        profiles = match_profiles(Path(loads_path), profiles, homes, table_options.assign_in_turn)
        forecast, rows = LoadForecast(profiles, grid), range(len(profiles.times_s))
        rows_w = map(forecast.get_load_w, rows)
        observations_w = (
            np.where(row_w == UNKNOWN, np.nan, row_w).astype("f4") for row_w in rows_w
        )
        if profiles.net_columns or profiles.partial_sums_w:
            minima_w = map(forecast.get_minimum_load_w, rows)
        notes += [*profiles.notes, *_list_omission_notes(profiles)]
    omitted_w = np.where(imported.is_too_large, np.float32(np.nan), np.float32(0))
    bound = fit_load_bound(
        Tiers(grid, planning),
        (row_w + omitted_w for row_w in observations_w),
        (row_w + omitted_w for row_w in minima_w),
    )
    values = ", ".join(f"{name} = {getattr(bound, name):g}" for name in _FITTED_NAMES)
    return LoadFit(bound, [*notes, f"fitted, for the [planning] table: {values}"])


def _list_omission_notes(profiles: Profiles) -> list[str]:
    findings = Findings()
    for column in np.flatnonzero(np.isnan(profiles.power_w).any(axis=0)).tolist():
        statement = "warning: the fit does not cover the load in its gaps"
        findings.add(statement, profiles.titles[column])
    for column in profiles.net_columns:
        statement = (
            "warning: solar power or an absent channel hides its load, so the fit covers only its "
            "import"
        )
        findings.add(statement, profiles.titles[column])
    return findings.format_lines(MAX_NAME_COUNT)


def fit_load_bound(
    tiers: Tiers, observations_w: Iterable[Float32Array], minima_w: Iterable[Float32Array] = ()
) -> Planning:
    """Return the planning values with the bound that is nearest to the observed peaks.

    Each observation has shape (homes,), with NaN for a home that it omits. `minima_w` are
    observations in which some values are only lower bounds.
    """
    counts, peaks_kw = _find_peaks(tiers, observations_w)
    if not len(counts):
        raise InputError("no home has a known load, so there is nothing to fit")
    # Homes with no observation may be any number, so each gets the largest group's mean.
    mean_kw = peaks_kw[-1] / counts[-1]
    minimum_counts, minimum_peaks_kw = _find_peaks(tiers, minima_w)
    mean_kw = (minimum_peaks_kw[-1:] / minimum_counts[-1:]).max(initial=mean_kw)
    counts, peaks_kw = np.append(counts, minimum_counts), np.append(peaks_kw, minimum_peaks_kw)
    largest_kw = (peaks_kw / np.sqrt(counts)).max()
    diversity_kw = np.arange(0, largest_kw + _DIVERSITY_STEP_KW, _DIVERSITY_STEP_KW)[:, None]
    load_kw = ((peaks_kw - diversity_kw * np.sqrt(counts)) / counts).max(axis=1)
    load_kw = load_kw.clip(mean_kw)
    # Each doubling of the number of homes weighs the same.
    sizes = np.geomspace(counts.min(), counts.max(), 32)
    best = np.log(load_kw[:, None] * sizes + diversity_kw * np.sqrt(sizes) + 1e-3).sum(1).argmin()
    return replace(
        tiers.planning,
        load_kw=float(np.ceil(round(load_kw[best] * 10**_DIGIT_COUNT, 2)) / 10**_DIGIT_COUNT),
        load_diversity_kw=round(float(diversity_kw[best, 0]), _DIGIT_COUNT),
        load_appliance_kw=tiers.planning.direct_change.load_step_kw,
    )


def _find_peaks(
    tiers: Tiers, observations_w: Iterable[Float32Array]
) -> tuple[Float64Array, Float64Array]:
    """Return each number of homes that some branch has observed, and their largest load in kW."""
    phase_count = tiers.cells.trees.phase_count
    is_in_set = np.float32(PHASE_SHARE[: 2**phase_count - 1, :phase_count] > 0)
    peaks_w = np.full(_PARTS_PER_HOME * tiers.grid.home_count + 1, -np.inf, np.float32)
    for load_w in observations_w:
        box = np.stack([np.nan_to_num(load_w).clip(0), ~np.isnan(load_w)], dtype=np.float32)
        flows = np.vstack([usage[FLOW] for usage in tiers.compute_usage(box)])
        sums_w, counts = (flows.transpose(2, 0, 1) @ is_in_set.T).reshape(2, -1)
        for each_w, each_count in ((sums_w, counts), box):  # and each home alone
            np.maximum.at(peaks_w, np.rint(_PARTS_PER_HOME * each_count).astype(np.int64), each_w)
    parts = np.flatnonzero(peaks_w[1:] >= 0) + 1
    return parts / _PARTS_PER_HOME, peaks_w[parts].astype(np.float64) / 1000


def _iterate_file_loads(network: Network, imported: ImportedGrid) -> Iterator[Float32Array]:
    """Yield, for each period, the least loads at the planned power factor with the file's var."""
    load_by_name, grid = {load.name: load for load in network.loads}, imported.source.grid
    loads = [load_by_name[grid.get_home_name(home)] for home in range(grid.home_count)]
    profiles = ([load.power_va] if load.profile_va is None else load.profile_va for load in loads)
    load_va = np.stack(np.broadcast_arrays(*profiles), axis=1)
    load_w = np.maximum(load_va.real, load_va.imag / (imported.planning.reactive_ratio or np.inf))
    yield from load_w.astype(np.float32)
