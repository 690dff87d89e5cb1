"""Assesses a shard's readings periodically, and keeps the evidence of what persists."""

import math
from itertools import pairwise
from typing import Final

import numpy as np

from cellvpp.control.cell.anomalies.comparison import (
    Observation,
    compare_with_envelopes,
    compare_with_records,
)
from cellvpp.control.cell.anomalies.prediction import CellRange
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.scheduler import Task
from cellvpp.control.shard_model import ShardModel
from cellvpp.leases.ledger import Ledger
from cellvpp.numerics.arrays import UNKNOWN, Int64Array, Selection
from cellvpp.numerics.sparse_arrays import create_sparse_zeros
from cellvpp.protocol.gateway_frames import OFFLINE

ASSESSMENT_PERIOD_S: Final = 60.0
CONFIRMATION_COUNT: Final = 3  # of consecutive assessments
RETENTION_S: Final = 86_400.0  # most anomalies show only in sunlight

_UNKNOWN_LOAD_W: Final = 2000  # by which a home without a reading may exceed the mean load
_HOMES_PER_SLICE: Final = 6400


class EvidenceTable:
    """One slot per home or cell. Only a confirmed element's is written, and has a `duration_s`."""

    def __init__(self, figure_count: int, element_count: int) -> None:
        self._streaks = np.zeros(element_count, np.uint8)
        self.confirmed_s = create_sparse_zeros((element_count,), np.float64)
        self.duration_s = create_sparse_zeros((element_count,), np.float32)
        self.evidence = create_sparse_zeros((figure_count, element_count), np.float32)

    def record_observation(self, span: Selection, observation: Observation, now_s: float) -> None:
        previous = self._streaks[span]
        streaks = (previous + 1).clip(max=CONFIRMATION_COUNT) * observation.is_anomalous
        is_confirmed = streaks == CONFIRMATION_COUNT
        period_counts = np.where(previous < CONFIRMATION_COUNT, CONFIRMATION_COUNT - 1, 1)
        elements = np.arange(*span.indices(len(self._streaks))) if isinstance(span, slice) else span
        confirmed = elements[is_confirmed]
        self.duration_s[confirmed] += ASSESSMENT_PERIOD_S * period_counts[is_confirmed]
        self.confirmed_s[confirmed] = now_s
        self.evidence[:, confirmed] = observation.evidence[:, is_confirmed]
        self._streaks[span] = streaks

    def rank_elements(self, now_s: float) -> Int64Array:
        """Return the elements that were confirmed within `RETENTION_S`, the worst first."""
        elements = np.flatnonzero(self.duration_s)
        elements = elements[self.confirmed_s[elements] > now_s - RETENTION_S]
        return elements[np.argsort(-abs(self.evidence[0, elements]), kind="stable")]


class AnomalyMonitor:
    """A new head starts with no evidence."""

    def __init__(self, context: HeadContext, model: ShardModel, telemetry: TelemetryStore) -> None:
        self._context, self._telemetry = context, telemetry
        self._network = model.cells.arrays.network
        self._is_polled = model.register.is_polled
        self._no_load_pu = np.sqrt(model.cells.arrays.squared_ratio)  # each assessment corrects it
        polled = context.timing.polled
        terms = polled if polled and self._is_polled.any() else context.timing.direct
        self._max_age_s = (
            terms.renewal_s + context.timing.renewal_s
        )  # of the slowest home's reading
        self._due_s = context.now_s + model.shard.stagger * ASSESSMENT_PERIOD_S
        self.homes = EvidenceTable(3, len(telemetry.status))
        self.cells = EvidenceTable(4, len(self._no_load_pu))

    def needs_readings(self) -> bool:
        """Return whether to poll for power readings, which a gateway may need a period to fetch."""
        return self._context.now_s >= self._due_s - self._max_age_s

    def assess_readings(self, ledger: Ledger) -> Task:
        """Do nothing unless an assessment is due, and the telemetry has power readings."""
        telemetry = self._telemetry
        if self._context.now_s < self._due_s:
            return
        if not ((telemetry.net_export_w != UNKNOWN) & (telemetry.status != OFFLINE)).any():
            return
        period_count = math.floor((self._context.now_s - self._due_s) / ASSESSMENT_PERIOD_S)
        self._due_s += (period_count + 1) * ASSESSMENT_PERIOD_S
        slice_index = telemetry.table.home_start[:-1] // _HOMES_PER_SLICE
        starts = np.flatnonzero(np.diff(slice_index, prepend=-1, append=-1))
        for start, stop in pairwise(starts.tolist()):
            yield
            self._assess_cells(CellRange(self._network, slice(start, stop)), ledger)

    def _assess_cells(self, cells: CellRange, ledger: Ledger) -> None:
        context, telemetry, now_s = self._context, self._telemetry, self._context.now_s
        homes, no_load_pu = cells.homes, self._no_load_pu[cells.cells]
        is_known = (telemetry.status[homes] != OFFLINE) & (telemetry.net_export_w[homes] != UNKNOWN)
        charges_w, load_w = ledger.compute_charges(now_s, homes), telemetry.load_w[homes]
        age_s = telemetry.reading_age_ms[homes] / 1000
        is_polled = is_known & self._is_polled[homes] & (age_s <= self._max_age_s)
        is_fresh = is_known & ~self._is_polled[homes] & (age_s <= context.timing.envelope_lease_s)
        observation = compare_with_envelopes(
            np.where(is_fresh | is_polled, telemetry.net_export_w[homes], UNKNOWN),
            np.where(is_fresh & telemetry.has_load_reading[homes], load_w, UNKNOWN),
            charges_w,
        )
        self.homes.record_observation(homes, observation, now_s)

        # An old reading is still the best estimate of a home's power, but not of its voltage.
        mean_load_w = load_w[is_known].sum() / max(np.count_nonzero(is_known), 1)
        export_var = telemetry.net_export_var[homes]
        expected_var = -context.settings.planning.reactive_ratio * np.where(
            is_known, load_w, mean_load_w
        )
        net_w = np.where(is_known, telemetry.net_export_w[homes], -mean_load_w)
        net_var = np.where(is_known & (export_var != UNKNOWN), export_var, expected_var)
        range_w = charges_w.clip(0) + np.array([[mean_load_w], [_UNKNOWN_LOAD_W]])
        observation, offset_pu = compare_with_records(
            cells,
            np.where(is_fresh, telemetry.voltage_mpu[homes], UNKNOWN),
            cells.solve_voltages_pu(net_w + 1j * net_var, no_load_pu),
            cells.bound_deviation_pu(range_w * ~is_fresh),
        )
        no_load_pu[:] = (no_load_pu + offset_pu).clip(0.8, 1.2)
        self.cells.record_observation(cells.cells, observation, now_s)
