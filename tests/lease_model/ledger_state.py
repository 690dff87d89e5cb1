"""A production ledger as a hashable value in which equivalent ledgers are equal."""

from typing import NamedTuple

import numpy as np

from cellvpp.leases.horizons import Horizon
from cellvpp.leases.live_leases import LiveLeases
from cellvpp.leases.terms import LeaseId


class LiveState(NamedTuple):
    expiries: tuple  # (sequence, remaining time) of each round
    leases: tuple  # (row, holder, slot, limit, sequence) of each slot that matters


class LedgerState(NamedTuple):
    sequence: int
    limits: tuple  # of the newest round
    defaults: tuple
    live: tuple  # a LiveState or None, per horizon


def to_array(limits):
    return None if limits is None else np.array(limits, np.int32).T.copy()


def to_tuple(array):
    return None if array is None else tuple(map(tuple, array.T.tolist()))


def restore_ledger(ledger, state, slot_count):
    ledger.lease_id = LeaseId(ledger.lease_id.epoch, state.sequence)
    ledger.limits, ledger.defaults = to_array(state.limits), to_array(state.defaults)
    for horizon, live in zip(Horizon, state.live, strict=True):
        if live:
            ledger._live[horizon] = restore_leases(live, ledger.defaults.shape, slot_count)
    ledger.default_charges = ledger.defaults
    ledger._update_default_charges()
    return ledger


def restore_leases(state, shape, slot_count):
    live = LiveLeases(shape)
    limits, sequences = live._slots.limits[:slot_count], live._slots.sequences[:slot_count]
    live._slots = live._slots._replace(limits=limits, sequences=sequences)
    live._expiries.extend(state.expiries)
    for row, holder, slot, limit, sequence in state.leases:
        limits[slot, row, holder], sequences[slot, row, holder] = limit, sequence + 1
    return live


def dump_ledger(ledger, now_s=0.0):
    return LedgerState(
        ledger.lease_id.sequence,
        to_tuple(ledger.limits),
        to_tuple(ledger.defaults),
        tuple(dump_leases(ledger._live.get(horizon), now_s) for horizon in Horizon),
    )


def dump_leases(live, now_s):
    if live is None:
        return None
    limits, sequences, held_sequences = live._slots
    leases = []
    for row, holder in np.ndindex(limits.shape[1:]):
        first_live, kept = max(held_sequences[holder], live._first_sequence), []
        for lease in zip(limits[:, row, holder], sequences[:, row, holder] - 1, strict=True):
            if lease[1] >= first_live and (not kept or lease[0] > kept[-1][0]):
                kept.append(tuple(map(int, lease)))
        leases += [(row, holder, slot, *lease) for slot, lease in enumerate(kept)]
    expiries = tuple((sequence, expiry_s - now_s) for sequence, expiry_s in live._expiries)
    return LiveState(expiries, tuple(leases))


def has_first_round_expired(state):
    return all(sequence > 1 for live in state.live if live for sequence, _ in live.expiries)


def remove_first_round(state):
    """Renumber the rounds. The first round's defaults become like those of an earlier epoch."""

    def renumber_leases(live):
        return LiveState(
            tuple((sequence - 1, remaining_s) for sequence, remaining_s in live.expiries),
            tuple((*lease, max(sequence - 1, 0)) for *lease, sequence in live.leases),
        )

    live = tuple(live and renumber_leases(live) for live in state.live)
    return state._replace(sequence=state.sequence - 1, live=live)
