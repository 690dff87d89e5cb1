"""Sends the feeders one clearing price instead of a quantity each, and compares the two.

A price is the marginal band plus the fraction of it that clears. Each feeder applies it to its own
newest offers, which may not be the ones that the dispatcher cleared.
"""

import random
from contextlib import ExitStack
from unittest.mock import patch

import numpy as np

from cellvpp.arrays import KIND_COUNT
from cellvpp.control.dispatcher import market
from cellvpp.control.feeder import dispatch_loop
from cellvpp.control.share_link import ShareLink
from cellvpp.grid.spec import GridSpec
from cellvpp.market.clearing import clear_offers
from cellvpp.market.offers import DOWN, UP
from cellvpp.model.topology import DISPATCHER_GROUP, get_role
from cellvpp.protocol.messages import Summary
from cellvpp.simulator.field_events import CloudEdge
from cellvpp.simulator.scenario import Scenario
from cellvpp.simulator.virtual.cluster import VirtualCluster

PRICE_SCALE = 10**9
TARGET_MW = -40.0  # deep enough to curtail solar


def switch_to_prices(stack):
    prices = []

    def clear_and_price(change_w, available_w, bounds):
        band_w = available_w[:, UP if change_w[0] > 0 else DOWN].sum(axis=0)
        price = np.interp(abs(change_w[0]), [0, *band_w.cumsum()], range(KIND_COUNT + 1))
        prices.append(round(np.sign(change_w[0]) * price * PRICE_SCALE))
        return clear_offers(change_w, available_w, bounds)

    def send_price(
        link, sequence, deadlines, present, share_w, allowance_w=0, send=ShareLink.send_shares
    ):
        is_to_feeder = get_role(link._group) == "feeder"
        values = np.array(prices[-1:]) if is_to_feeder else share_w
        send(link, sequence, deadlines, present, values, allowance_w)

    def apply_price(price, available_w, _):
        fractions = (abs(price[0]) / PRICE_SCALE - np.arange(KIND_COUNT)).clip(0, 1)
        share_w = available_w[:, UP if price[0] > 0 else DOWN] @ fractions
        return np.sign(price[0]) * share_w.round().astype(np.int64)

    stack.enter_context(patch.object(market, "clear_offers", clear_and_price))
    stack.enter_context(patch.object(ShareLink, "send_shares", send_price))
    stack.enter_context(patch.object(dispatch_loop, "clear_offers", apply_price))


def measure_errors_percent(seed, summary_loss):
    cloud = CloudEdge(at_s=0, duration_s=30, solar_systems=8000)
    cluster = VirtualCluster(Scenario(seed=seed, grid=GridSpec(preset="town"), events=(cloud,)))
    cluster.wait_until_ready()
    cluster.start_scenario()
    generator = random.Random(seed)

    def is_lost(packet):
        is_offer = isinstance(packet.message, Summary) and packet.message.group == DISPATCHER_GROUP
        return is_offer and generator.random() < summary_loss

    cluster.network.drop_rules.append(is_lost)
    for _ in range(15):
        report = cluster.post_target(TARGET_MW)
        if not report.unavailable_cell_count:
            yield 100 * (report.accepted_mw / TARGET_MW - 1)
        cluster.run_for(4)


if __name__ == "__main__":
    for name in ("quantities", "price"):
        with ExitStack() as stack:
            if name == "price":
                switch_to_prices(stack)
            for loss in (0.0, 0.2):
                errors = [each for seed in range(3) for each in measure_errors_percent(seed, loss)]
                print(f"{name}, loss {loss}: accepted {min(errors):+.2f}% to {max(errors):+.2f}%")
