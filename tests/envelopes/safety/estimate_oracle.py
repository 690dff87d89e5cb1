"""The arithmetic of the state estimate's kernels, in NumPy and scalar loops."""

import numpy as np

from cellvpp.envelopes.assumed_errors import METER_ERROR_PU
from cellvpp.envelopes.safety.network import PHASE_SHARE
from cellvpp.envelopes.safety.sweeps import FLOW, VOLTAGE
from cellvpp.envelopes.safety.trees import SIDE_SIGNS


def get_buses(trees):
    return trees.slots["bus"][trees.connection_slot]


def get_shares(trees):
    return PHASE_SHARE[trees.connection_set, : trees.phase_count]


def sum_subtrees(trees, values):
    values = values.copy()
    for bus, parent in reversed(list(enumerate(trees.branches["parent"]))):
        values[parent] += values[bus] * (parent != bus)
    return values


def solve_flows(trees, injected_va, source_pu):
    """Iterate V = V_0 + Z conj(S / V) in double precision, far beyond the product's tolerance."""
    parents, start_pu = trees.branches["parent"], trees.expand_to_buses(source_pu) + 0j
    bus_va, voltage_pu = np.zeros_like(start_pu, complex), start_pu.astype(complex)
    np.add.at(bus_va, get_buses(trees), get_shares(trees) * injected_va[:, None])
    top_pu = voltage_pu.copy()
    for _ in range(10):
        current = sum_subtrees(trees, np.conj(bus_va / voltage_pu))
        for bus, parent in enumerate(parents):
            top_pu[bus] = start_pu[bus] if parent == bus else voltage_pu[parent]
            voltage_pu[bus] = top_pu[bus] + current[bus] @ trees.branches["impedance_pu"][bus]
    return abs(voltage_pu), top_pu * current.conj()


def collect_readings(trees, residual_pu):
    """Return the sum, the number and the largest of each bus's signed readings, (buses, P, 2)."""
    is_read = (get_shares(trees) > 0)[..., None] & ~np.isnan(residual_pu)[:, None, None]
    signed_pu = residual_pu[:, None, None] * SIDE_SIGNS
    sums_pu, counts = np.zeros((2, len(trees.branches), trees.phase_count, 2))
    worst_pu = np.full_like(counts, -np.inf)
    np.add.at(sums_pu, get_buses(trees), np.where(is_read, signed_pu, 0))
    np.add.at(counts, get_buses(trees), is_read)
    np.maximum.at(worst_pu, get_buses(trees), np.where(is_read, signed_pu, -np.inf))
    return sums_pu, counts, worst_pu


def spread_residuals(trees, residual_pu, unmetered_pu):
    sums_pu, counts, worst_pu = collect_readings(trees, residual_pu)
    sums_pu, counts = sum_subtrees(trees, sums_pu), sum_subtrees(trees, counts)
    mean_pu, parents = np.empty_like(sums_pu), trees.branches["parent"]
    with np.errstate(invalid="ignore"):
        for bus, parent in enumerate(parents):
            tree_pu = sums_pu[bus].sum(axis=0) / counts[bus].sum(axis=0)
            unread_pu = (tree_pu if parent == bus else mean_pu[parent]) + unmetered_pu[bus]
            mean_pu[bus] = np.where(counts[bus], sums_pu[bus] / counts[bus], unread_pu)
    return np.maximum(worst_pu, np.maximum(mean_pu, mean_pu[parents]) + METER_ERROR_PU)


def bound_hidden_pu(trees, errors_pu, usage_pu):
    sides_pu = [spread_residuals(trees, each_pu, 0 * usage_pu)[..., 0] for each_pu in errors_pu]
    spread_pu = np.dstack(sides_pu) - METER_ERROR_PU
    return np.where(np.isnan(spread_pu), usage_pu, spread_pu.clip(0))


def spread_readings(trees, distance_pu, imbalance, residual_pu):
    def cross_branch(evidence, branch_pu):
        sums_pu, weights = evidence
        width_pu = abs(branch_pu.sum(axis=1, keepdims=True))
        factors = 1 / (1 + weights * width_pu / (2 * METER_ERROR_PU))
        return factors * np.array([sums_pu + weights * branch_pu, weights])

    evidence = np.zeros((len(distance_pu), 2, *distance_pu.shape[1:]))
    source_pu = trees.expand_to_connections(imbalance.source_pu)
    for home in np.flatnonzero(~np.isnan(residual_pu)):
        bus, shares = get_buses(trees)[home], get_shares(trees)[home][:, None]
        opposite_pu = shares * imbalance.path_pu[bus, :, ::-1]
        deviation_pu = (1 - shares) * (imbalance.path_pu[bus] + source_pu[home])
        deviation_pu += opposite_pu.sum(axis=0) - opposite_pu
        weights = np.ones(2) * (shares > 0)
        own = weights * residual_pu[home] * SIDE_SIGNS, weights
        evidence[bus] += cross_branch(own, deviation_pu)
    branches = [pair for pair in enumerate(trees.branches["parent"]) if pair[0] != pair[1]]
    sent = np.zeros_like(evidence)
    for bus, parent in reversed(branches):
        sent[bus] = cross_branch(evidence[bus], distance_pu[bus, :, ::-1])
        evidence[parent] += sent[bus]
    for bus, parent in branches:
        others = evidence[parent] - sent[bus]
        evidence[bus] += cross_branch(others * (others[1] > 1e-6), distance_pu[bus])
    return np.divide(
        *evidence.swapaxes(0, 1), np.full(sent[:, 0].shape, np.inf), where=evidence[:, 1] > 0
    )


def find_outliers(trees, residual_pu):
    is_outlier = np.zeros(len(residual_pu), np.bool_)
    for homes in np.split(np.arange(len(residual_pu)), trees.connection_start[1:-1]):
        homes = homes[residual_pu[homes].argsort()][: np.isfinite(residual_pu[homes]).sum()]
        if len(homes) >= 3:
            is_outlier[homes[[0, -1]]] = np.diff(residual_pu[homes])[[0, -1]] > 0.02
    return is_outlier


def bound_load_effect(trees, load_w, is_single):
    slots, merge = trees.slots, np.maximum if is_single else np.add
    rows, slot_w = np.zeros((2, len(trees.branches), trees.phase_count, 2)), np.zeros(len(slots))
    merge.at(slot_w, trees.connection_slot, load_w)
    for index, parent in reversed(list(enumerate(slots["parent"]))):
        slot_w[parent] = merge(slot_w[parent], slot_w[index] * (parent != index))
    merge.at(rows[VOLTAGE], slots["bus"], slots["load_effect"] * slot_w[:, None, None])
    merge.at(rows[FLOW, ..., 1], slots["bus"], slots["share"] * slot_w[:, None])
    for bus, parent in enumerate(trees.branches["parent"]):
        rows[VOLTAGE, bus] += rows[VOLTAGE, parent] * (parent != bus)
    return rows


def compute_rows(cases, unmetered, additions, changes, constants):
    idle_pu, curves_pu, commanded_pu, measured_pu = np.moveaxis(cases.voltage_pu, 2, 0)[..., None]
    idle_va, curves_va, commanded_va, _ = np.moveaxis(cases.flow_va, 2, 0)[..., None]
    (unmetered_w, unmetered_var), (correction_pu, usage) = unmetered, additions
    signed_pu = idle_pu * SIDE_SIGNS + ((commanded_pu - curves_pu) * SIDE_SIGNS).clip(0)
    flow_va = np.where(abs(commanded_va.imag) > abs(curves_va.imag), commanded_va, curves_va)
    flow_var = (unmetered_var + flow_va.imag * SIDE_SIGNS).max(axis=2, keepdims=True)
    return (
        SIDE_SIGNS * constants[:2] - signed_pu - correction_pu - usage[VOLTAGE],
        flow_va.real * SIDE_SIGNS + unmetered_w + usage[FLOW],
        (flow_var + constants[2] * usage[FLOW, ..., 1:]).repeat(2, axis=2),
        np.minimum(changes[0], (changes[1] + idle_va.real).clip(0) + np.array([np.inf, 0])),
        (0.08 * (idle_pu - measured_pu) * SIDE_SIGNS).clip(0) + 0.0008,
    )


class CorrectionFilter:
    def __init__(self, prior_pu):
        self.first_pu = self.confirmed_pu = self.lowest_pu = self.highest_pu = prior_pu
        self.window_end_s = -np.inf

    def add_sample(self, correction_pu, effect_pu, prior_pu, read_span_s, now_s):
        hidden_pu = (prior_pu - correction_pu).clip(0, effect_pu)
        silent_pu = prior_pu - self.first_pu
        possible_pu = correction_pu - silent_pu + hidden_pu
        self.lowest_pu = np.minimum(self.lowest_pu, possible_pu)
        self.highest_pu = np.maximum(self.highest_pu, possible_pu)
        if now_s >= self.window_end_s:
            self.confirmed_pu = self.confirmed_pu.clip(self.lowest_pu, self.highest_pu)
            self.lowest_pu = self.highest_pu = possible_pu
            self.window_end_s = now_s + 30
        if read_span_s < 0.05:
            self.confirmed_pu = self.confirmed_pu.clip(correction_pu - silent_pu, possible_pu)
        confirmed_pu = self.confirmed_pu + silent_pu
        hidden_pu = (confirmed_pu - correction_pu).clip(0, hidden_pu)
        correction_pu = np.maximum(
            correction_pu + hidden_pu, np.minimum(confirmed_pu, -prior_pu[..., ::-1])
        )
        return correction_pu, hidden_pu, (confirmed_pu - correction_pu).clip(0)


def update_memory(memory, sample, limits_pu, trees):
    """Update the arrays of `memory`, and return the fields of `Residuals`."""
    voltage_pu, spread_pu, read_s, is_stale, model_pu = sample
    residual_pu, is_read = voltage_pu - model_pu, ~np.isnan(voltage_pu)
    is_polled_again = is_stale & (read_s > memory.read_s + 4)
    is_new = is_read & ((voltage_pu != memory.voltage_pu) | is_polled_again)
    has_changed = is_new & ~np.isnan(memory.voltage_pu)
    np.copyto(memory.first_residual_pu, residual_pu, where=is_new)
    np.copyto(memory.voltage_pu, voltage_pu, where=is_read)
    np.copyto(memory.read_s, read_s, where=is_read)
    memory.is_frozen[is_new] = False
    memory.is_frozen[abs(residual_pu - memory.first_residual_pu) > 0.006] = True
    is_outside = (voltage_pu > limits_pu[0]) | (voltage_pu - spread_pu < limits_pu[1])
    is_saturated = memory.is_frozen & is_outside & ~is_stale
    np.copyto(memory.first_residual_pu, residual_pu, where=is_saturated)
    residual_pu[memory.is_frozen | is_stale] = np.nan
    has_none = np.logical_and.reduceat(np.isnan(residual_pu), trees.connection_start[:-1])
    is_used = is_stale & is_read & trees.expand_to_connections(has_none)
    np.copyto(residual_pu, memory.first_residual_pu, where=is_used)
    memory.has_changed[has_changed] = True
    is_held = is_read & np.isnan(residual_pu) & (~is_stale | memory.has_changed | is_outside)
    current_pu = np.stack([residual_pu, residual_pu - spread_pu])
    return current_pu, has_changed, is_new | is_saturated, is_held, is_used


def apply_prior(bound_pu, prior_pu):
    is_refuted = (-bound_pu[..., ::-1] > prior_pu).any(axis=1, keepdims=True)
    worst_pu = np.where(np.isfinite(bound_pu), bound_pu, prior_pu).max(axis=1, keepdims=True)
    return np.minimum(bound_pu, np.where(is_refuted, np.maximum(prior_pu, worst_pu), prior_pu))


def refer_evidence(evidence, distance_pu, ports, bus_count):
    (buses, phases, ratio), (sums_pu, weights) = ports, evidence.swapaxes(0, 1)
    sums_pu = (sums_pu + weights * distance_pu[..., ::-1]) / ratio[:, None, None]
    factors = 1 / (1 + weights * abs(distance_pu + distance_pu[..., ::-1]) / (2 * METER_ERROR_PU))
    own = np.stack([factors * sums_pu, factors * weights], axis=1)
    port_evidence = np.zeros((bus_count, *evidence.shape[1:]))
    for phase, port_phases in enumerate(phases.T):
        port_evidence[buses, :, port_phases] += own[:, :, phase]
    return port_evidence / np.maximum(port_evidence[:, 1, None], 1)
