"""Posts each change of a feeder's rating to the API, as an operator would."""

import math
from functools import partial

import numpy as np

from cellvpp.api.client import Client
from cellvpp.audit.run_records import DerateDelay
from cellvpp.grid.model import Layout
from cellvpp.runtime.records import RecordWriter
from cellvpp.simulator.field_events import DerateFeeders, compute_rating_factors
from cellvpp.simulator.live.waiting import retry_request, sleep_until
from cellvpp.simulator.scenario import Scenario


async def post_derates(
    client: Client, writer: RecordWriter, scenario: Scenario, layout: Layout, origin_s: float
) -> None:
    """A factor that this function did not post is an operator's, and is never exceeded."""
    derates = [event for event in scenario.events if isinstance(event, DerateFeeders)]
    times_s = {time_s for event in derates for time_s in (event.at_s, event.end_s)}
    posted = np.ones(len(layout.cell_start) - 1, np.float32)
    operator_factors: dict[int, float] = {}  # by feeder
    own_factors: dict[int, float] = {}  # likewise, as the cluster has stored them
    for time_s in sorted(times_s - {math.inf}):
        await sleep_until(writer.clock, origin_s + time_s)
        factors = compute_rating_factors(derates, layout, scenario.seed, time_s)
        for feeder in np.flatnonzero(factors != posted).tolist():
            view = await retry_request(partial(client.get_feeder, feeder))
            if view.rating_factor != own_factors.get(feeder):
                operator_factors[feeder] = view.rating_factor
            factor = min(float(factors[feeder]), operator_factors[feeder])
            view = await retry_request(partial(client.derate_feeder, feeder, factor))
            own_factors[feeder] = view.rating_factor
            delay = DerateDelay(feeder, origin_s + time_s, writer.clock.read_s())
            if delay.confirmed_s > delay.posted_s + scenario.timing.report_cutoff_s:
                writer.append([delay])
        posted = factors
