"""The gateway's homes by id, each with a task that controls its devices."""

import asyncio
import logging
from collections.abc import Mapping

from cellvpp.gateways.sunspec.device_table import DeviceRow
from cellvpp.gateways.sunspec.equipment import Equipment
from cellvpp.gateways.sunspec.home import Home
from cellvpp.gateways.sunspec.modbus import Endpoint
from cellvpp.gateways.sunspec.store import HomeRecord, HomeStore, Listing
from cellvpp.gateways.sunspec.timing import DeviceTiming

_logger = logging.getLogger(__name__)


class Homes:
    """It starts from the store, so homes follow their defaults while no node answers."""

    def __init__(
        self,
        store: HomeStore,
        rows_by_name: Mapping[str, Mapping[str, DeviceRow]],
        timing: DeviceTiming,
        task_group: asyncio.TaskGroup,
    ) -> None:
        self.store, self.timing = store, timing
        self.by_id: dict[int, Home] = {}
        self._rows_by_name, self._task_group = rows_by_name, task_group
        self._tasks: dict[int, asyncio.Task[None]] = {}
        self._assignments: dict[int, object] = {}  # what each home's equipment was built from
        self._endpoints: dict[tuple[str, float], Endpoint] = {}
        self._logged_problems: dict[int, str] = {}
        self._assign_devices()

    def add_listings(self, listings: Mapping[int, Listing]) -> None:
        """Record the homes of a register, whose version may never become active."""
        for home_id, listing in listings.items():
            if record := self.store.records.get(home_id):
                record.listed_version = max(record.listed_version, listing.model_version)

    def activate_listings(self, listings: Mapping[int, Listing]) -> None:
        for home_id, listing in listings.items():
            initial = HomeRecord(listing, listing.model_version, listing.initial_export_w)
            record = self.store.records.setdefault(home_id, initial)
            if listing.model_version >= record.listing.model_version:
                record.listing = listing
        self._assign_devices()

    def reset_unlisted_homes(self, version: int, shard: int | None) -> None:
        """Apply rule 9 to the homes of `shard`, or of any, that no register since `version` has."""
        for record in self.store.records.values():
            if record.listed_version < version and shard in (None, record.listing.shard):
                initial_w = record.listing.initial_export_w
                record.default_export_w = min(record.default_export_w, initial_w)
                record.default_import_w = 0

    def close(self) -> None:
        for task in self._tasks.values():
            task.cancel()
        for endpoint in self._endpoints.values():
            endpoint.close()

    def _assign_devices(self) -> None:
        """Give each name's devices to the newest home with that name: a restore can change ids."""
        records = sorted(self.store.records.items(), key=lambda item: item[1].listing.model_version)
        id_by_name = {record.listing.name: home_id for home_id, record in records}
        for home_id, record in records:
            listing = record.listing
            is_served = listing.is_direct and id_by_name[listing.name] == home_id
            rows = self._rows_by_name.get(listing.name, {}) if is_served else {}
            if self._assignments.get(home_id) != (assignment := (rows, set(listing.ratings_w))):
                self._assignments[home_id] = assignment
                self._start_home(home_id, record, rows)
            is_newest = id_by_name[listing.name] == home_id
            problem = self.by_id[home_id].equipment.find_refusal() if is_newest else ""
            if problem and problem != self._logged_problems.get(home_id):
                _logger.warning(
                    "home gets no lease", extra={"home": listing.name, "reason": problem}
                )
            self._logged_problems[home_id] = problem

    def _start_home(self, home_id: int, record: HomeRecord, rows: Mapping[str, DeviceRow]) -> None:
        if task := self._tasks.pop(home_id, None):
            task.cancel()
        equipment = Equipment(record, rows, self._get_endpoint, self._find_owner, self.timing)
        home = Home(record, equipment, self.timing)
        if previous := self.by_id.get(home_id):
            home.envelope, home.setpoints = previous.envelope, previous.setpoints
        self.by_id[home_id] = home
        if rows:
            self._tasks[home_id] = self._task_group.create_task(home.run())

    def _find_owner(self, kind: str, identity: str) -> str:
        """Return the home that has this inverter, unless its row has changed since it answered.

        A record of 0.6.0 has no address and proves nothing: that release stored any inverter.
        """
        for home in self.by_id.values():
            inverter = home.equipment.inverters.get(kind)
            is_current = inverter and inverter.record.address == inverter.row.address
            if inverter and is_current and inverter.record.has_same_serial(identity):
                return inverter.row.home
        return ""

    def _get_endpoint(self, row: DeviceRow) -> Endpoint:
        endpoint = Endpoint(row.host, int(row.port), self.timing.max_write_delay_s)
        return self._endpoints.setdefault((row.host, row.port), endpoint)
