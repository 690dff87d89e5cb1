"""The export service report: the solar energy that each element lost in a period, and to what."""

from datetime import datetime

import msgspec


class ExportService(msgspec.Struct, frozen=True):
    """Energies are sums over the homes, and times their means. All are null without a row."""

    observed_s: int = 0
    network_wh: int | None = None  # the sum of the next three
    cell_network_wh: int | None = None
    feeder_budget_wh: int | None = None
    measured_voltage_wh: int | None = None
    contract_wh: int | None = None
    operator_wh: int | None = None
    lapse_wh: int | None = None
    dispatch_wh: int | None = None
    timed_s: int | None = None  # the part of `observed_s` that the next two are of
    full_export_s: int | None = None
    default_s: int | None = None
    voltage_max_pu: float | None = None


class ElementService(ExportService, frozen=True, kw_only=True):
    id: int
    name: str


class ExportServiceView(msgspec.Struct, frozen=True):
    since: datetime
    until: datetime
    element_count: int
    total: ExportService  # of all `element_count` elements, each of which has equal weight in times
    elements: list[ElementService]  # the first by `network_wh`, most first
    unreachable_nodes: list[int]
