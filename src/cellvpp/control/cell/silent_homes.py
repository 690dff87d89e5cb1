"""Estimates the change in export that a shard's silent homes make."""

import numpy as np

from cellvpp.arrays import BoolArray, Int16Array, Int64Array
from cellvpp.control.cell.tally import narrow_ranges
from cellvpp.control.cell.telemetry_store import TelemetryStore
from cellvpp.control.entries import SilenceDigest
from cellvpp.market import offers as column
from cellvpp.market.flexibility import Flexibility
from cellvpp.market.silence import SilenceTimeline, estimate_silent_change


class SilentHomes:
    """A silent home's values in `flexibility` are its last, or an estimate if it has none."""

    def __init__(
        self, telemetry: TelemetryStore, flexibility: Flexibility, timeline: SilenceTimeline
    ) -> None:
        home_count = len(telemetry.status)
        self._telemetry = telemetry
        self._flexibility = flexibility
        self._timeline = timeline
        self._silent_since_s = np.full(home_count, -np.inf)
        self._is_inheriting = False
        self.digest: SilenceDigest | None = None
        # The least and the greatest change that each home's setpoints may be making.
        self.range_w: Int16Array = np.zeros((2, home_count), np.int16)
        # By gateway. They narrow `range_w` later, off the critical path.
        self.pending_answers: dict[int, Int16Array] = {}

    def inherit(self, digest: SilenceDigest | None) -> None:
        """Continue a previous head's estimate. The time since it logged it counts as zero."""
        self.digest, self._is_inheriting = digest, digest is not None

    def apply_answers(self) -> None:
        while self.pending_answers:
            gateway_id, confirmed_w = self.pending_answers.popitem()
            narrow_ranges(confirmed_w, *self.range_w[:, self._telemetry.gateways[gateway_id].homes])

    def record_silence(self, is_new: BoolArray, setpoints_w: Int16Array, since_s: float) -> None:
        """Allow for the newest setpoints in the marked homes, before their offers are withdrawn."""
        if is_new.any():
            up_w, down_w = self._flexibility.device_w
            home_w = np.bincount(
                self._telemetry.table.home, setpoints_w.clip(-down_w, up_w), len(is_new)
            )
            newest_w = (home_w * is_new).astype(np.int16)
            low_w, high_w = self.range_w
            np.minimum(low_w, newest_w, out=low_w)
            np.maximum(high_w, newest_w, out=high_w)
            self._silent_since_s[is_new] = since_s

    def add_estimates(self, totals: Int64Array, is_offering: BoolArray, now_s: float) -> None:
        """Add the homes that do not offer to the cells' `totals`, and update `digest`."""
        if is_offering.all():
            self.digest, self._is_inheriting = SilenceDigest(0, 0.0), False
            return
        homes, flexibility = np.flatnonzero(~is_offering), self._flexibility
        counted_w = flexibility.baseline_w[homes].astype(np.int64)
        mean_baseline_w, mean_lapse_change_w = (
            int((values_w * is_offering).sum() / max(np.count_nonzero(is_offering), 1))
            for values_w in (flexibility.baseline_w, flexibility.lapse_change_w)
        )
        mean_lapsed_w = mean_baseline_w + mean_lapse_change_w
        if self._is_inheriting and self.digest and is_offering.any():
            self._expand_digest(self.digest, homes, mean_lapsed_w, mean_lapse_change_w, now_s)
        silent_for_s = now_s - self._silent_since_s[homes]
        change = estimate_silent_change(
            silent_for_s,
            self.range_w[:, homes].astype(np.int64),
            flexibility.lapse_change_w[homes].astype(np.int64),
            self._timeline,
        )
        baseline_w = np.where(change.is_forgotten, mean_lapsed_w, flexibility.baseline_w[homes])
        cells = np.searchsorted(self._telemetry.table.home_start, homes, side="right") - 1
        np.add.at(totals[:, column.BASELINE_W], cells, baseline_w - counted_w)
        np.add.at(totals[:, column.FALLBACK_W], cells, change.fallback_w)
        np.add.at(totals[:, column.SILENT_LOW_W], cells, change.low_w)
        np.add.at(totals[:, column.SILENT_HIGH_W], cells, change.high_w)
        if not self._is_inheriting:
            recent_s = silent_for_s[~change.is_forgotten]
            mean_s = float(recent_s.sum() / max(len(recent_s), 1))
            self.digest = SilenceDigest(len(homes) - len(recent_s), mean_s)

    def _expand_digest(
        self,
        digest: SilenceDigest,
        homes: Int64Array,
        lapsed_w: int,
        lapse_change_w: int,
        now_s: float,
    ) -> None:
        """Treat `homes` as average ones, of which all but the forgotten fell silent together."""
        change_w = int(lapse_change_w * max(1 - digest.forgotten_count / len(homes), 0))
        self._flexibility.lapse_change_w[homes] = change_w
        self._flexibility.baseline_w[homes] = lapsed_w - change_w
        self._silent_since_s[homes] = now_s - digest.mean_silent_for_s
        self._is_inheriting = False
