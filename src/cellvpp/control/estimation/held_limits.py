"""The limits that homes act on. A polled home keeps a lease for many rounds of newer limits."""

import numpy as np

from cellvpp.arrays import BoolArray, Int32Array, Int64Array


class HeldLimits:
    """A polled home reports just after each fetch, so a new settled id shows a fetch."""

    def __init__(self, is_polled: BoolArray) -> None:
        self._homes = np.flatnonzero(is_polled)
        self._settled_ids = np.zeros(len(self._homes), np.int64)
        # (2, polled homes) those of the previous round, and of each home's last fetch.
        self._sent_w: Int32Array | None = None
        self._held_w = np.zeros((2, len(self._homes)), np.int32)

    def record_round(self, limits_w: Int32Array, settled_ids: Int64Array) -> Int32Array:
        """Return the new round's `limits_w`, of shape (2, homes), with polled homes' own instead.

        A new head assumes that they hold the first limits that it records.
        """
        if not len(self._homes):
            return limits_w
        new_w, settled_ids = limits_w[:, self._homes], settled_ids[self._homes]
        if self._sent_w is None:
            self._held_w[:] = new_w
        else:
            np.copyto(self._held_w, self._sent_w, where=settled_ids > self._settled_ids)
        self._sent_w, self._settled_ids = new_w, np.maximum(settled_ids, self._settled_ids)
        held_w = limits_w.copy()
        held_w[:, self._homes] = self._held_w
        return held_w
