"""The offers and the health of all feeders, of which each resource's `Market` sees its own."""

import numpy as np

from cellvpp.control.estimation.children import OfferTable, estimate_baselines_w
from cellvpp.control.estimation.memory import TableMemory
from cellvpp.control.host.context import HeadContext
from cellvpp.control.share_link import ShareLink
from cellvpp.numerics.arrays import EXPORT, IMPORT
from cellvpp.protocol.grid_health import HealthTable
from cellvpp.protocol.messages import Summary
from cellvpp.protocol.views import FeederTable


class PlantMarket:
    """Offers and their validity. The grid's health passes through here for display only."""

    def __init__(self, context: HeadContext) -> None:
        topology = context.topology
        self._context = context
        self.home_count = int(topology.layout.home_start[-1])
        self.offers = OfferTable(topology.index, slice(None), topology.layout.cell_start)
        self.memory = TableMemory(context, self.offers, topology.index.ids.feeders)
        self.health = HealthTable(len(self.offers.cell_counts), context.timing)
        self.links = [ShareLink(context, shard.feeder_group) for shard in topology.shards]
        self.feeders = [topology.index.get_positions(shard, "feeders") for shard in topology.shards]
        self._committed_s = -np.inf

    def store_summary(self, summary: Summary) -> bool:
        """Return False if a newer summary of its shard has come first."""
        if is_newest := self.links[summary.shard].accept_summary(summary):
            feeders, now_s = self.feeders[summary.shard], self._context.now_s
            self.offers.update_offers(feeders, summary, now_s)
            self.health.update_rows(feeders.start, summary.health, summary.present, now_s)
        return is_newest

    def commit_table(self, is_urgent: bool) -> None:
        """Many resources' reports share one entry, which follows them within `retry_s`."""
        context = self._context
        due_s = self._committed_s + context.timing.retry_s
        if is_urgent or context.now_s >= due_s:
            self._committed_s = context.now_s
            self.memory.commit_table()
        elif context.now_s >= self._committed_s:
            self._committed_s = due_s
            context.call_later(due_s - context.now_s, self.memory.commit_table)

    def describe_feeders(self) -> FeederTable:
        now_s, planning = self._context.now_s, self._context.settings.planning
        health = self.health.get_health(now_s)
        offers = self.offers.get_offers(now_s)
        baseline_w = estimate_baselines_w(offers, self.home_count)
        net_export_w = baseline_w + offers.fallback_w + self.offers.get_setpoints_w(now_s)
        headroom_mw, leased_mw = (
            (health.headroom_w / 1e6).round(3),
            (health.leased_w / 1e6).round(3),
        )
        voltage_pu = health.voltage_pu.astype(np.float64).round(3)  # JSON encodes NaN as null
        index = self._context.topology.index
        order = np.argsort(index.ids.feeders)
        return FeederTable(
            id=sorted(index.ids.feeders),
            name=[index.feeder_names[position] for position in order],
            is_fresh=self.offers.find_reachable(now_s)[order].tolist(),
            baseline_mw=(baseline_w / 1e6).round(3)[order].tolist(),
            net_export_mw=(net_export_w / 1e6).round(3)[order].tolist(),
            export_headroom_mw=headroom_mw[:, EXPORT][order].tolist(),
            import_headroom_mw=headroom_mw[:, IMPORT][order].tolist(),
            export_leased_mw=leased_mw[:, EXPORT][order].tolist(),
            import_leased_mw=leased_mw[:, IMPORT][order].tolist(),
            voltage_min_pu=voltage_pu[:, 0][order].tolist(),
            voltage_max_pu=voltage_pu[:, 1][order].tolist(),
            unavailable_cell_count=offers.unavailable_cell_count[order].tolist(),
            lapsed_home_count=health.lapsed_home_count[order].tolist(),
            alarm_cell_count=health.alarm_cell_count[order].tolist(),
            alarms=health.alarms,
            voltage_limits_pu=(planning.voltage_min_pu, planning.voltage_max_pu),
        )
