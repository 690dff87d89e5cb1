"""A node's Prometheus metrics. Most are read when scraped, so they cost nothing per message."""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from typing import Final

from prometheus_client import CollectorRegistry, Histogram, ProcessCollector
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from cellvpp.control.host.relay import Relay
from cellvpp.protocol.views import Status
from cellvpp.runtime.recent_maximum import RecentMaximum
from cellvpp.runtime.transport.transport import Transport

LAG_SAMPLE_INTERVAL_S: Final = 0.1
STALL_WARNING_S: Final = 0.2

_BUCKETS_S: Final = (0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.25, 0.5, 1.0, 2.0)
_TRAFFIC_DESCRIPTIONS: Final = {
    "sent_bytes": "Bytes sent to nodes and gateways",
    "received_bytes": "Bytes received from nodes and gateways",
    "dropped_batches": "Message batches dropped for a disconnected peer or a full send queue",
    "protocol_errors": "Connections closed for a malformed or unauthorised frame",
    "failed_handshakes": "Connections that ended before the handshake did",
    "throttled_frames": "Frames after which a gateway's rate limit paused reading",
}

_logger = logging.getLogger(__name__)


class NodeMetrics(Collector):
    """Owns the registry that the API serves at `/metrics`."""

    def __init__(
        self,
        transport: Transport,
        relay: Relay,
        longest_step_s: RecentMaximum,
        get_status: Callable[[], Status],
    ) -> None:
        self._transport, self._relay, self._longest_step_s = transport, relay, longest_step_s
        self._get_status = get_status
        self.registry = CollectorRegistry()
        self.registry.register(self)
        ProcessCollector(registry=self.registry)
        self.log_write_seconds = self._create_histogram("log_write", "Log write and fsync")
        self._loop_lag_seconds = self._create_histogram("loop_lag", "Delay of event loop timers")

    async def sample_loop_lag(self) -> None:
        while True:
            due_s = time.perf_counter() + LAG_SAMPLE_INTERVAL_S
            await asyncio.sleep(LAG_SAMPLE_INTERVAL_S)
            lag_s = max(0.0, time.perf_counter() - due_s)
            self._loop_lag_seconds.observe(lag_s)
            if lag_s > STALL_WARNING_S:
                _logger.warning("event loop stalled", extra={"duration_s": round(lag_s, 3)})

    def collect(self) -> Iterator[Metric]:
        for name, description in _TRAFFIC_DESCRIPTIONS.items():
            value = getattr(self._transport.counters, name)
            yield CounterMetricFamily(f"cellvpp_transport_{name}", description, value)
        yield CounterMetricFamily(
            "cellvpp_forwarded_messages",
            "Messages relayed between other nodes",
            self._relay.forwarded_count,
        )
        yield GaugeMetricFamily(
            "cellvpp_relayed_peers",
            "Nodes that this one reaches only through other nodes",
            len(self._relay.relayed_nodes),
        )
        yield GaugeMetricFamily(
            "cellvpp_longest_step_seconds",
            "The longest step without a yield, in the last one to two minutes",
            self._longest_step_s.get_value(),
        )
        status = self._get_status()
        peers = Counter[str](peer.kind for peer in self._transport.list_peers())
        yield create_gauge("connected_peers", "Connected processes", "kind", peers)
        heads = Counter(group.role for group in status.groups if group.head == status.node)
        yield create_gauge("local_heads", "Groups that this node heads", "role", heads)
        shed_count = len(status.load_shedding[status.node])
        yield GaugeMetricFamily("cellvpp_shed_priorities", "Kinds of work being shed", shed_count)
        yield create_gauge(
            "certificate_expiry_timestamp_seconds",
            "Expiry of the certificates of this node, its authority and its connected gateways",
            "name",
            self._transport.get_certificate_expiries_s(),
        )

    def _create_histogram(self, name: str, description: str) -> Histogram:
        name = f"cellvpp_{name}_seconds"
        return Histogram(name, description, buckets=_BUCKETS_S, registry=self.registry)


def create_gauge(name: str, description: str, label: str, values: Mapping[str, float]) -> Metric:
    gauge = GaugeMetricFamily(f"cellvpp_{name}", description, labels=[label])
    for label_value, value in values.items():
        gauge.add_metric([label_value], value)
    return gauge
