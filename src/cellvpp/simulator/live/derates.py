"""Posts each change of a feeder's rating to the API, as an operator would."""

import math
from functools import partial

import numpy as np

from cellvpp.api.client import Client
from cellvpp.api.errors import ApiError
from cellvpp.audit.run_records import DerateDelay
from cellvpp.grid.model import Layout
from cellvpp.runtime.records import RecordWriter
from cellvpp.simulator.field_events import DerateFeeders, compute_rating_factors
from cellvpp.simulator.live.waiting import retry_request, sleep_until
from cellvpp.simulator.scenario import Scenario


class _Ratings:
    """Tells an operator's derates from its own by `rating_version`, since factors can be equal."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._operator_factors: dict[int, float] = {}  # by feeder
        self._own_versions: dict[int, int] = {}  # likewise

    async def post_factor(self, feeder: int, factor: float) -> None:
        """Post the lower of `factor` and the operator's. Repeat if a derate intervenes."""
        read_feeder = partial(self._client.get_feeder, feeder)
        view = await retry_request(read_feeder)
        while True:
            version = view.rating_version
            if version != self._own_versions.get(feeder):
                self._operator_factors[feeder] = view.rating_factor
            lowest = min(factor, self._operator_factors[feeder])
            post = partial(self._client.derate_feeder, feeder, lowest, rating_version=version)
            try:
                self._own_versions[feeder] = (await retry_request(post)).rating_version
            except ApiError as error:
                if error.reason != "conflict":
                    raise
                view = await retry_request(read_feeder)
                if view.rating_version == version:
                    raise
            else:
                return


async def post_derates(
    client: Client, writer: RecordWriter, scenario: Scenario, layout: Layout, origin_s: float
) -> None:
    """A factor that this function did not post is an operator's, and is never exceeded."""
    derates = [event for event in scenario.events if isinstance(event, DerateFeeders)]
    times_s = {time_s for event in derates for time_s in (event.at_s, event.end_s)}
    posted = np.ones(len(layout.cell_start) - 1, np.float32)
    ratings = _Ratings(client)
    for time_s in sorted(times_s - {math.inf}):
        await sleep_until(writer.clock, origin_s + time_s)
        factors = compute_rating_factors(derates, layout, scenario.seed, time_s)
        for feeder in np.flatnonzero(factors != posted).tolist():
            await ratings.post_factor(feeder, float(factors[feeder]))
            delay = DerateDelay(feeder, origin_s + time_s, writer.clock.read_s())
            if delay.confirmed_s > delay.posted_s + scenario.timing.report_cutoff_s:
                writer.append([delay])
        posted = factors
