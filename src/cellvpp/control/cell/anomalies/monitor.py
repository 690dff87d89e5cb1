"""Assesses a shard's readings periodically, and keeps the evidence of what persists."""

import math
from typing import Final

import numpy as np

from cellvpp.control.cell.anomalies.comparison import (
    Observation,
    compare_devices_with_envelopes,
    compare_with_envelopes,
    compare_with_records,
)
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.scheduler import Task
from cellvpp.control.shard_model import ShardModel
from cellvpp.envelopes.safety.flows import solve_flows
from cellvpp.envelopes.safety.residuals import gather_voltages
from cellvpp.envelopes.safety.sweeps import VOLTAGE, compute_usage
from cellvpp.leases.ledger import Ledger
from cellvpp.numerics.arrays import (
    MAX_HOME_POWER_W,
    UNKNOWN,
    BoolArray,
    Float32Array,
    Int32Array,
    Int64Array,
)
from cellvpp.numerics.sparse_arrays import create_sparse_zeros
from cellvpp.protocol.gateway_frames import OFFLINE

ASSESSMENT_PERIOD_S: Final = 60.0
CONFIRMATION_COUNT: Final = 3  # of consecutive assessments
RETENTION_S: Final = 86_400.0  # most anomalies show only in sunlight

_UNKNOWN_LOAD_W: Final = 2000  # by which a home without a reading may exceed the mean load


class EvidenceTable:
    """One slot per home or cell. Only a confirmed element's is written, and has a `duration_s`."""

    def __init__(self, figure_count: int, element_count: int) -> None:
        self._streaks = np.zeros(element_count, np.uint8)
        self.confirmed_s = create_sparse_zeros((element_count,), np.float64)
        self.duration_s = create_sparse_zeros((element_count,), np.float32)
        self.evidence = create_sparse_zeros((figure_count, element_count), np.float32)

    def record_observation(self, observation: Observation, now_s: float) -> None:
        previous = self._streaks
        self._streaks = (previous + 1).clip(max=CONFIRMATION_COUNT) * observation.is_anomalous
        confirmed = np.flatnonzero(self._streaks == CONFIRMATION_COUNT)
        is_new = previous[confirmed] < CONFIRMATION_COUNT
        period_counts = np.where(is_new, CONFIRMATION_COUNT - 1, 1)
        self.duration_s[confirmed] += ASSESSMENT_PERIOD_S * period_counts
        self.confirmed_s[confirmed] = now_s
        self.evidence[:, confirmed] = observation.evidence[:, confirmed]

    def rank_elements(self, now_s: float) -> Int64Array:
        """Return the elements that were confirmed within `RETENTION_S`, the worst first."""
        elements = np.flatnonzero(self.duration_s)
        elements = elements[self.confirmed_s[elements] > now_s - RETENTION_S]
        return elements[np.argsort(-abs(self.evidence[0, elements]), kind="stable")]


class PolledCharges:
    """A polled home's reading can precede its fetch, so an older, higher limit may explain it."""

    def __init__(self, homes: Int64Array) -> None:
        self._homes = homes
        self._assessed_s = -math.inf
        # (2, homes) as of the previous assessment. An earlier head's limits are unknown.
        self._charges_w = self._held_w = np.full((2, len(homes)), MAX_HOME_POWER_W, np.int32)

    def raise_charges(
        self, charges_w: Int32Array, telemetry: TelemetryStore, now_s: float
    ) -> Int32Array:
        """Return the highest charges since the last assessment before each home's reading."""
        if not len(self._homes):
            return charges_w
        is_new = telemetry.compute_reading_times_s()[self._homes] > self._assessed_s
        present_w, held_w = charges_w[:, self._homes], charges_w.copy()
        self._held_w = np.maximum(np.where(is_new, self._charges_w, self._held_w), present_w)
        self._charges_w, self._assessed_s = present_w, now_s
        held_w[:, self._homes] = self._held_w
        return held_w


class AnomalyMonitor:
    """A new head starts with no evidence."""

    def __init__(self, context: HeadContext, model: ShardModel, telemetry: TelemetryStore) -> None:
        self._context, self._telemetry = context, telemetry
        self._tiers, self._max_load_w = model.tiers, model.possible_load_va
        self._is_polled = model.register.is_polled
        self._polled_charges = PolledCharges(np.flatnonzero(self._is_polled))
        self._no_load_pu = model.grid.lv.voltage_ratio  # each assessment corrects it
        polled = context.timing.polled
        terms = polled if polled and self._is_polled.any() else context.timing.direct
        self._max_age_s = terms.renewal_s + context.timing.renewal_s  # of any home's reading
        self._due_s = context.now_s + model.shard.stagger * ASSESSMENT_PERIOD_S
        self.homes = EvidenceTable(4, len(telemetry.status))  # the last is 1 without a site reading
        self.cells = EvidenceTable(4, len(self._no_load_pu))
        self._assessment_count = 0
        self._first_assessed_s = math.inf

    @property
    def is_assessed(self) -> bool:
        """The first assessment does not count, because some gateways may not have answered."""
        return self._assessment_count > CONFIRMATION_COUNT

    def compute_observed_s(self, now_s: float) -> float:
        """Return the period that the evidence covers."""
        return min(max(now_s - self._first_assessed_s, 0.0), RETENTION_S)

    def needs_readings(self) -> bool:
        """Return whether to poll for power readings, which a gateway may need a period to fetch."""
        return self._context.now_s >= self._due_s - self._max_age_s

    def assess_readings(self, ledger: Ledger) -> Task:
        """Do nothing unless an assessment is due, and the telemetry has power readings."""
        context, telemetry, now_s = self._context, self._telemetry, self._context.now_s
        if now_s < self._due_s:
            return
        is_known = (telemetry.status != OFFLINE) & (telemetry.net_export_w != UNKNOWN)
        if not is_known.any() and (telemetry.measured_w == UNKNOWN).all():
            return
        self._due_s += ((now_s - self._due_s) // ASSESSMENT_PERIOD_S + 1) * ASSESSMENT_PERIOD_S
        charges_w, load_w = ledger.compute_charges(now_s), telemetry.load_w
        max_age_s = np.where(self._is_polled, self._max_age_s, context.timing.envelope_lease_s)
        is_timely = (telemetry.status != OFFLINE) & (telemetry.reading_age_ms <= 1000 * max_age_s)
        is_recent, device_w = is_known & is_timely, self._sum_device_powers(is_timely & ~is_known)
        is_fresh = is_recent & ~self._is_polled
        recent_w = np.where(is_recent, telemetry.net_export_w, UNKNOWN)
        fresh_load_w = np.where(is_fresh & telemetry.has_load_reading, load_w, UNKNOWN)
        held_w = self._polled_charges.raise_charges(charges_w, telemetry, now_s)
        # An old reading is still the best estimate of a home's power, but not of its voltage.
        is_read = is_fresh & (telemetry.voltage_mpu != UNKNOWN)
        reading_pu = np.where(is_read, telemetry.voltage_mpu.astype(np.float32) / 1000, np.nan)
        mean_load_w, export_var = (
            load_w[is_known].sum() / max(is_known.sum(), 1),
            telemetry.net_export_var,
        )
        load_var = self._tiers.planning.reactive_ratio * np.where(is_known, load_w, mean_load_w)
        net_va = np.where(is_known, telemetry.net_export_w, -mean_load_w).astype(np.complex64)
        net_va.imag = np.where(is_known & (export_var != UNKNOWN), export_var, -load_var)
        yield  # `telemetry` may change from here on
        observation = compare_with_envelopes(recent_w, fresh_load_w, held_w)
        has_devices = ~np.isnan(device_w)
        devices = compare_devices_with_envelopes(device_w, self._max_load_w, held_w)
        evidence = np.where(has_devices, devices.evidence, observation.evidence)
        is_anomalous = observation.is_anomalous | devices.is_anomalous
        self.homes.record_observation(
            Observation(is_anomalous, np.vstack([evidence, has_devices])), now_s
        )
        yield
        trees = self._tiers.cells.trees
        source_pu = self._no_load_pu[:, None].repeat(trees.phase_count, axis=1)
        solved_pu = gather_voltages(trees, solve_flows(trees, net_va, source_pu)[0])
        yield
        range_w = charges_w.clip(0) + np.array([[mean_load_w], [_UNKNOWN_LOAD_W]])
        effect_pu = compute_usage(trees, (range_w * ~is_fresh).astype(np.float32))[VOLTAGE]
        effect_pu += self._tiers.cell_unmetered_pu
        uncertainty_pu = gather_voltages(trees, np.maximum(effect_pu[..., 0], effect_pu[..., 1]))
        yield
        observation, offset_pu = compare_with_records(trees, reading_pu, solved_pu, uncertainty_pu)
        self._no_load_pu = (self._no_load_pu + offset_pu).clip(0.8, 1.2)
        self.cells.record_observation(observation, now_s)
        self._assessment_count += 1
        self._first_assessed_s = min(self._first_assessed_s, now_s)

    def _sum_device_powers(self, is_selected: BoolArray) -> Float32Array:
        """Return the total of each selected home whose devices all have a reading, or else NaN."""
        homes, measured_w = self._telemetry.table.home, self._telemetry.measured_w
        devices = np.flatnonzero(is_selected[homes])
        powers_w = np.where(measured_w[devices] == UNKNOWN, np.nan, measured_w[devices])
        totals_w = np.bincount(homes[devices], powers_w, len(is_selected))
        return np.where(is_selected, totals_w, np.nan).astype(np.float32)
