"""Sets and lifts a scenario's operator limits in virtual time, as an operator would."""

import math
from functools import partial
from typing import Final

import msgspec
from msgspec.structs import replace

from cellvpp.protocol.limits import LimitList
from cellvpp.protocol.requests import DeleteLimit, ListLimits, Refusal, Response, SetLimit
from cellvpp.simulator.limit_events import OperatorLimitEvent
from cellvpp.simulator.virtual.cluster import VirtualCluster
from cellvpp.simulator.virtual.desk import send_hedged_request

_POLL_PERIOD_S: Final = 0.5


class LimitPlayer:
    """Repeats each request until the table shows it, and records when the limit is first met."""

    def __init__(self, cluster: VirtualCluster, event: OperatorLimitEvent) -> None:
        scenario = cluster.scenario
        self._cluster = cluster
        self.period = event.create_period(scenario.events, scenario.timing, cluster.origin_s)
        self._read_limits = partial(send_hedged_request, cluster, ListLimits(), self._handle_limits)
        cluster.loop.call_at(cluster.origin_s + event.at_s, self._read_limits)

    def _handle_limits(self, response: Response) -> None:
        cluster, loop, limit = self._cluster, self._cluster.loop, self.period.limit
        if isinstance(response, Refusal):
            self._read_limits()
            return
        table = msgspec.json.decode(response, type=LimitList)
        view = next((view for view in table.limits if view.name == limit.name), None)
        is_active = loop.now_s < self.period.lifted_s
        if is_active and view:
            if view.is_met and self.period.met_s == math.inf:
                self.period = replace(self.period, met_s=loop.now_s)
            next_s = self.period.lifted_s if view.is_met else loop.now_s + _POLL_PERIOD_S
            loop.call_at(next_s, self._read_limits)
        elif is_active or view:
            version = table.version
            request = SetLimit(limit, version) if is_active else DeleteLimit(limit.name, version)
            send_hedged_request(cluster, request, lambda _: self._read_limits())
