"""Decides which homes are online, and which polls wait for a lease.

A home is online for two poll intervals after its client has polled for it. A head leases only to
online homes, so the first poll after an absence waits for a round. No client waits for longer than
`LEASE_TIMEOUT_S` in one poll interval, however many homes it has.
"""

import math
from typing import Final

import numpy as np

from cellvpp.gateways.csip_aus.homes import HomeTable
from cellvpp.gateways.csip_aus.registry import Registry

LEASE_TIMEOUT_S: Final = 10.0  # two rounds of a head; clients time out after 15 s


class ContactTracker:
    def __init__(self, registry: Registry, homes: HomeTable) -> None:
        self._registry, self._homes = registry, homes
        self._polled_s: dict[str, float] = {}  # by aggregator, in this process

    def record_poll(self, client: str, home: int, now_s: float) -> None:
        row, renewal_s = self._homes.rows[home], self._homes.terms.renewal_s
        if self._registry.access[client].is_aggregator:
            if self._polled_s.get(client, -math.inf) + 1.5 * renewal_s <= now_s:
                self._resume_homes(client, now_s)
            self._polled_s[client] = now_s
        elif row["contact_expiry_s"] <= now_s:
            row["lease_deadline_s"] = now_s + LEASE_TIMEOUT_S
        row["contact_expiry_s"] = now_s + 2 * renewal_s

    def is_lease_expected(self, home: int, now_s: float) -> bool:
        row = self._homes.rows[home]
        return bool(row["is_leasable"] and row["expiry_s"] < now_s + 1 <= row["lease_deadline_s"])

    def _resume_homes(self, client: str, now_s: float) -> None:
        """Give the homes of a returning aggregator's last poll interval one more to be polled."""
        rows, renewal_s = self._homes.rows, self._homes.terms.renewal_s
        names = map(self._registry.get_home_name, self._registry.devices[client].values())
        indices = (self._homes.index_by_name.get(name or "") for name in names)
        homes = np.array([index for index in indices if index is not None])
        expiries_s = rows["contact_expiry_s"][homes]
        homes = homes[expiries_s > expiries_s.max() - 1.5 * renewal_s]
        rows["lease_deadline_s"][homes] = now_s + LEASE_TIMEOUT_S
        rows["contact_expiry_s"][homes] = rows["contact_expiry_s"][homes].clip(now_s + renewal_s)
