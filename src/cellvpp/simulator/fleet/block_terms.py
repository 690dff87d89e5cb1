"""The block terms that polled homes hold, and the setpoints with which they follow them."""

from typing import Final

import numpy as np

from cellvpp.audit.true_state import ControllerState, HomePowers
from cellvpp.market.home import clip_to_envelope
from cellvpp.numerics.arrays import (
    BATTERY,
    UNKNOWN,
    Float32Array,
    Int32Array,
    Int64Array,
)
from cellvpp.numerics.compiler import kernel
from cellvpp.numerics.sparse_arrays import create_sparse_zeros
from cellvpp.protocol.gateway_frames import BLOCK_FIELDS, BLOCK_TERMS, Envelopes
from cellvpp.simulator.fleet.actuation import (
    compute_baseline,
    compute_command,
    narrow_devices,
    shift_towards,
    sum_powers,
)

# Rows of the terms of a block.
_START: Final = 0
_END: Final = 1
_POWERS: Final = slice(2, None)

_UNKNOWN: Final = np.int32(UNKNOWN)


class HeldBlockTerms:
    """Arrays have a column for each of the homes `indices`."""

    def __init__(self, indices: Int64Array) -> None:
        self.indices = indices
        shape = len(BLOCK_FIELDS), len(BLOCK_TERMS), len(indices)
        # Stored xor `UNKNOWN`, so that they take no memory until a lease has had any.
        self._stored_terms, self._has_terms = create_sparse_zeros(shape, np.int32), False
        self._token_s = np.zeros(len(indices))  # from which the times count
        self.next_edge_s = -np.inf  # no start or end is earlier; at first, so the kernel loads

    def record_terms(self, frame: Envelopes, columns: Int64Array) -> None:
        homes, self._token_s[columns] = self.indices[columns], frame.token.time_s
        for terms, names in zip(self._stored_terms, BLOCK_FIELDS, strict=True):
            for row, name in zip(terms, names, strict=True) if len(columns) else ():
                if (values := getattr(frame, name)) is not None:
                    row[columns], self._has_terms = values[homes] ^ _UNKNOWN, True
                elif self._has_terms:
                    row[columns] = 0
        if frame.block_end_ms is not None or frame.next_block_end_ms is not None:
            self.next_edge_s = -np.inf

    def report_terms(self, now_s: float, home_count: int) -> dict[str, Int32Array]:
        """Return the fields of `Telemetry` that repeat the terms."""
        if not self._has_terms:
            return {}
        fields, age_ms = {}, np.rint(1000 * (now_s - self._token_s))
        for terms, names in zip(self._stored_terms ^ _UNKNOWN, BLOCK_FIELDS, strict=True):
            is_held = (terms[_END] != UNKNOWN) & (age_ms < 86_400_000)
            for row, name in enumerate(names if is_held.any() else ()):
                fields[name] = np.full(home_count, UNKNOWN, np.int32)
                values = terms[row] - age_ms * (row <= _END)
                fields[name][self.indices[is_held]] = values[is_held]
        return fields

    def apply_terms(
        self,
        powers: HomePowers,
        state: ControllerState,
        true_s_per_local_s: Float32Array,
        now_s: float,
    ) -> None:
        """Set the setpoints for the block that is running by each home's own clock."""
        if self.next_edge_s == np.inf:
            return
        seconds_per_ms = true_s_per_local_s[self.indices].astype(np.float64) / 1000
        terms = self._stored_terms ^ _UNKNOWN
        edges_s = self._token_s + terms[:, : _END + 1] * seconds_per_ms
        is_active = (edges_s[:, _START] <= now_s) & (now_s < edges_s[:, _END])
        self.next_edge_s = float(edges_s.min(where=edges_s > now_s, initial=np.inf))
        terms_w = np.select(list(is_active), list(terms[:, _POWERS]), _UNKNOWN)
        _follow_terms(self.indices, terms_w, powers, state)


@kernel
def _follow_terms(
    homes: Int64Array, terms_w: Int32Array, powers: HomePowers, state: ControllerState
) -> None:
    """`terms_w` has the export limit, the import limit and the battery's change: (3, homes)."""
    for index, home in enumerate(homes):
        baseline = compute_baseline(powers, state.applied_w, home)
        load_w, export_w, import_w = baseline.envelope
        power_w = baseline.power_w
        if state.is_leased[home]:
            if terms_w[2, index] != UNKNOWN:
                minimum_w, maximum_w = baseline.minimum_w[BATTERY], baseline.maximum_w[BATTERY]
                battery_w = min(max(power_w[BATTERY] + terms_w[2, index], minimum_w), maximum_w)
                change_w = narrow_devices((battery_w - power_w[BATTERY], 0, 0))
                power_w = compute_command(baseline, change_w)
            if terms_w[0, index] != UNKNOWN:
                export_w = min(export_w, terms_w[0, index])
            if terms_w[1, index] != UNKNOWN:
                import_w = min(import_w, terms_w[1, index])
            total_w = clip_to_envelope(sum_powers(power_w), load_w, export_w, import_w)
            power_w = shift_towards(baseline, power_w, total_w)
        for kind in range(len(power_w)):
            state.setpoint_w[kind, home] = power_w[kind] - baseline.power_w[kind]
