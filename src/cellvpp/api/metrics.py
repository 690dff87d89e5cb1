"""Prometheus metrics of the API, the cluster, the grid and the newest dispatch."""

from collections import Counter as Tally
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import chain, compress
from operator import attrgetter
from typing import Final

import msgspec
from prometheus_client import CollectorRegistry, Counter, Histogram, generate_latest
from prometheus_client.core import GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from cellvpp.protocol.rankings import Ranking
from cellvpp.protocol.schedule import DEFAULT_RESOURCE
from cellvpp.protocol.views import Capacity, FeederTable, Report, Status
from cellvpp.runtime.process.metrics import create_gauge

_LATENCY_BUCKETS_S: Final = (0.005, 0.01, 0.02, 0.03, 0.05, 0.1, 0.25, 0.5, 1.0, 2.0, 4.0)
_REPORT_QUANTITIES: Final = ("target", "accepted", "delivered", "unconfirmed", "overshoot")
_RESOURCE_GAUGES: Final[list[tuple[str, str, Callable[[Report], float]]]] = [
    ("target_mw", "The newest target.", attrgetter("target_mw")),
    ("shortfall_mw", "The newest shortfall.", attrgetter("shortfall_mw")),
    ("dispatch_timestamp_seconds", "When it was issued.", lambda each: each.issued_at.timestamp()),
]


@dataclass(frozen=True)
class ViewCollector(Collector):
    """Gauges from views. Those of a view that is unavailable are absent, not zero."""

    status: Status
    capacity: Capacity | None
    reports: dict[str, Report]  # by resource, the newest

    def collect(self) -> Iterator[Metric]:
        node_counts = Tally(node.state for node in self.status.nodes)
        group_counts = Tally(group.state for group in self.status.groups)
        yield create_gauge("nodes", "Nodes, as this node sees them.", "state", node_counts)
        yield create_gauge("groups", "Raft groups, as this node sees them.", "state", group_counts)
        if capacity := self.capacity:
            offers_mw = {"up": capacity.up_mw, "down": capacity.down_mw}
            leased_count = capacity.leased_home_count
            home_counts = {"live": leased_count, "none": capacity.home_count - leased_count}
            yield create_gauge("capacity_mw", "Power on offer.", "direction", offers_mw)
            yield create_gauge("homes", "Homes by lease state.", "lease", home_counts)
            yield GaugeMetricFamily(
                "cellvpp_lapsed_homes", "Online homes without a lease.", capacity.lapsed_home_count
            )
            yield GaugeMetricFamily(
                "cellvpp_alarm_cells", "Cells with an alarm.", capacity.alarm_cell_count
            )
            yield GaugeMetricFamily(
                "cellvpp_unavailable_cells", "Cells out of reach.", capacity.unavailable_cell_count
            )
        for name, description, get_value in _RESOURCE_GAUGES if self.reports else ():
            values = {resource: get_value(report) for resource, report in self.reports.items()}
            yield create_gauge(f"resource_{name}", description, "resource", values)
        if report := self.reports.get(DEFAULT_RESOURCE):
            powers_mw = {name: getattr(report, f"{name}_mw") for name in _REPORT_QUANTITIES}
            causes_mw = msgspec.structs.asdict(report.shortfall_by_cause_mw)
            yield create_gauge("dispatch_mw", "The newest report.", "quantity", powers_mw)
            yield create_gauge("shortfall_mw", "The newest shortfall.", "cause", causes_mw)
            yield GaugeMetricFamily(
                "cellvpp_dispatch_timestamp_seconds",
                "When the newest dispatch was issued.",
                report.issued_at.timestamp(),
            )


@dataclass(frozen=True)
class ServiceCollector(Collector):
    """What reachable homes get. A figure with no source is absent, not zero."""

    feeders: FeederTable | None
    ranking: Ranking | None
    ranking_age_s: float

    def collect(self) -> Iterator[Metric]:
        if feeders := self.feeders:
            columns = feeders.voltage_min_pu, feeders.voltage_max_pu
            fresh_pu = chain(*(compress(column, feeders.is_fresh) for column in columns))
            if voltages_pu := [value for value in fresh_pu if value is not None]:
                extremes_pu = {"min": min(voltages_pu), "max": max(voltages_pu)}
                yield create_gauge("voltage_pu", "Voltage readings.", "extreme", extremes_pu)
        if ranking := self.ranking:
            yield GaugeMetricFamily(
                "cellvpp_unreported_shards",
                "Shards that the curtailed and withheld power omit.",
                ranking.unreported_shard_count,
            )
            description = "Time since the pass for the curtailed and withheld power began."
            yield GaugeMetricFamily("cellvpp_totals_age_seconds", description, self.ranking_age_s)
        if ranking and ranking.totals_w:
            totals_mw = {
                name.removeprefix("curtailed_"): power_w / 1e6
                for name, power_w in ranking.totals_w.items()
            }
            description = "EV charging that import limits withhold."
            yield GaugeMetricFamily(
                "cellvpp_withheld_ev_mw", description, totals_mw.pop("withheld_ev")
            )
            yield create_gauge("curtailed_solar_mw", "Curtailed solar power.", "cause", totals_mw)


class ApiMetrics:
    def __init__(self, node_registry: CollectorRegistry) -> None:
        self._node_registry = node_registry
        self._registry = CollectorRegistry()
        self.responses = Counter(
            "cellvpp_http_responses",
            "HTTP responses of this node.",
            ["operation", "status"],
            registry=self._registry,
        )
        self.dispatch_duration = Histogram(
            "cellvpp_http_dispatch_duration_seconds",
            "Time from a target posted to this node to its report or refusal.",
            buckets=_LATENCY_BUCKETS_S,
            registry=self._registry,
        )

    def render_text(self, *views: Collector) -> bytes:
        """Return the node's metrics, the API's, and the gauges of `views`."""
        return b"".join(map(generate_latest, (self._node_registry, self._registry, *views)))
