"""What a fleet is built from."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace

from cellvpp.envelopes.planning import Planning
from cellvpp.model.index import ModelIndex
from cellvpp.model.store import ModelStore
from cellvpp.model.topology import Shard
from cellvpp.numerics.arrays import Int32Array
from cellvpp.protocol.timing import Timing
from cellvpp.simulator.field_events import FieldEvent
from cellvpp.simulator.field_settings import IDEAL_FIELD, FieldSettings
from cellvpp.simulator.limit_events import OperatorLimitEvent


@dataclass(frozen=True, kw_only=True)
class FleetSettings:
    boot_id: int  # new at each start
    index: ModelIndex
    store: ModelStore
    shards: Sequence[Shard]
    planning: Planning
    timing: Timing
    seed: int
    start_time_s: float = 12 * 3600.0  # local solar time of the first dispatch
    field: FieldSettings = IDEAL_FIELD
    events: Sequence[FieldEvent] = ()
    limit_events: Sequence[OperatorLimitEvent] = ()  # only the audit knows of them
    resources: Mapping[str, Sequence[int]] | None = None  # feeder ids; likewise
    interval_s: float = 4.0  # between the desk's scheduled posts
    duration_s: float | None = None  # if set, the last interval also records the cell summaries
    physics_step_s: float = 0.5
    sampled_feeders: Sequence[int] = ()  # global indices of the feeders to record in full
    feeder_sample_stride: int = 1  # in intervals
    trace: bool = False  # record every home at every physics step
    # Changes, in place, the model's defaults of shape (2, homes) to those that the homes store.
    override_defaults: Callable[[Shard, Int32Array], None] | None = None
    first_index: ModelIndex | None = None  # in which events select their targets, if not `index`

    def replace_model(self, index: ModelIndex) -> "FleetSettings":
        """Return the settings for the same shards in a later version."""
        return replace(
            self,
            index=index,
            first_index=self.first_index or self.index,
            shards=[index.shards[shard.id] for shard in self.shards],
            planning=index.planning,
            timing=index.timing,
        )
