"""What a run records. Times are seconds on the recorder's monotonic clock."""

from datetime import datetime
from typing import Any

import msgspec
import numpy as np
import zstandard

ELEMENT_TYPES = {2: np.dtype("u1"), 4: np.dtype("<i4"), 6: np.dtype("<f4")}
NARROW_TYPE, NARROW_UNKNOWN, UNKNOWN = 8, -(2**15), -(2**31)


class Exchange(msgspec.Struct):
    """An HTTP request and its response. `status` is 0 if there was none."""

    node: int
    method: str
    path: str
    body: Any
    started_s: float
    finished_s: float
    status: int
    response: Any
    expected_status: int | None = None
    token: str | None = None  # its permission, or the name of its owner


class Frame(msgspec.Struct):
    """A gateway protocol frame. `delivered_s` is infinite if the proxy never passed it on."""

    node: int
    sent_s: float
    fields: dict[str, Any]
    delivered_s: float = float("inf")

    def __getitem__(self, key: str) -> Any:
        return self.fields[key]

    @property
    def link(self) -> tuple[int, int]:
        return self["shard"], self["gateway"]


class LogEntry(msgspec.Struct):
    """A lease round, share or revision that a head sent to a follower."""

    group: int
    term: int
    index: int
    setpoints_id: tuple[int, int] | None  # sequence and revision; None for a lease round


class LogAcknowledgement(msgspec.Struct):
    """A follower has stored the log of the head on `node` up to `match_index`."""

    node: int
    group: int
    term: int
    match_index: int
    delivered_s: float = float("inf")


class TrueSample(msgspec.Struct):
    """The simulator's true power in one physics step of a shard."""

    shard: int
    time_s: float
    net_export_w: int
    change_w: int | None  # None if the sample covers only the homes under the operator limit


class RunSettings(msgspec.Struct):
    preset: str
    field_model: str
    seed: int
    is_short: bool
    phase_count: int = 1
    has_polled_homes: bool = False
    has_curves: bool = False
    node_count: int = 3

    @property
    def is_ideal(self) -> bool:
        """Whether every home answers at once and follows its setpoints exactly."""
        return self.field_model == "ideal" and not self.has_polled_homes


class Phase(msgspec.Struct):
    """A fault, which is fully in force from `started_s` to `ended_s`."""

    name: str
    started_s: float
    ended_s: float
    nodes_without_quorum: list[int] = []
    is_tolerated: bool = False  # service must continue
    has_stable_heads: bool = False  # no head may move
    recovered_s: float = float("inf")


class Record(msgspec.Struct):
    """`history` has all reports and `operations` the operator log, read after the last fault."""

    settings: RunSettings
    grid_table: dict[str, Any]
    wall_clock_offset_s: float
    exchanges: list[Exchange] = []
    client_exchanges: dict[int, list[Exchange]] = {}  # of the CSIP-AUS clients, by home id
    frames: list[Frame] = []
    log_entries: list[LogEntry] = []
    log_acknowledgements: list[LogAcknowledgement] = []
    true_samples: list[TrueSample] = []
    phases: list[Phase] = []
    history: list[dict[str, Any]] = []
    streamed_reports: list[dict[str, Any]] = []
    operations: list[dict[str, Any]] = []
    field_violations: list[str] = []
    expiry_violations: list[str] = []  # the `field_violations` of the kind `expired_lease`
    failed_steps: list[str] = []
    crashed_processes: list[str] = []

    def group_frames(self, frame_type: str) -> dict[int, list[Frame]]:
        """Return the frames of `frame_type` by shard, in the order that they were sent."""
        groups: dict[int, list[Frame]] = {}
        for frame in self.list_frames(frame_type):
            groups.setdefault(frame["shard"], []).append(frame)
        return groups

    def group_frames_by_link(self, frame_type: str) -> dict[tuple[int, int], list[Frame]]:
        """Like `group_frames`, by shard and gateway."""
        groups: dict[tuple[int, int], list[Frame]] = {}
        for frame in self.list_frames(frame_type):
            groups.setdefault(frame.link, []).append(frame)
        return groups

    def group_true_steps(self) -> dict[int, np.ndarray]:
        """Return each shard's times, changes and net exports, of shape (3, steps)."""
        groups: dict[int, list[tuple]] = {}
        for each in self.true_samples:
            if each.change_w is not None:
                step = each.time_s, each.change_w, each.net_export_w
                groups.setdefault(each.shard, []).append(step)
        return {shard: np.array(steps).T for shard, steps in groups.items()}

    def list_frames(self, frame_type: str) -> list[Frame]:
        return [frame for frame in self.frames if frame["type"] == frame_type]

    def count_elements(self, field: str) -> int:
        """Return the length of a `Telemetry` array, summed over the shards."""
        return sum(len(frames[0][field]) for frames in self.group_frames("Telemetry").values())

    def list_posts(self) -> list[Exchange]:
        """Return the desks' attempts to post a target."""
        return [
            exchange
            for exchange in self.exchanges
            if (exchange.method, exchange.path) == ("POST", "/v1/dispatches")
        ]

    def get_answer_times(self) -> dict[int, float]:
        """Return when a desk first received each report, by sequence."""
        posts = [post for post in reversed(self.list_posts()) if post.status == 200]
        return {post.response["sequence"]: post.finished_s for post in posts}

    def get_gateway_outage(self) -> Phase:
        """Return the phase in which one gateway is cut from every node."""
        return next(phase for phase in self.phases if phase.has_stable_heads)

    def get_issue_time_s(self, report: dict[str, Any]) -> float:
        return datetime.fromisoformat(report["issued_at"]).timestamp() - self.wall_clock_offset_s

    def get_token_times(self) -> dict[tuple, float]:
        """Return when each (shard, boot id, token time) left its gateway."""
        frames = self.list_frames("Telemetry")
        return {get_token_key(frame): frame.sent_s for frame in reversed(frames)}


def get_token_key(frame: Frame) -> tuple:
    return frame["shard"], *frame["token"]


def decode_array(code: int, data: memoryview) -> np.ndarray:
    if code == NARROW_TYPE:
        narrow = np.frombuffer(data, "<i2")
        return np.where(narrow == NARROW_UNKNOWN, np.int32(UNKNOWN), narrow)
    return np.frombuffer(data, ELEMENT_TYPES[code]).copy()


def compress_array(array: np.ndarray) -> msgspec.msgpack.Ext:
    code = next(code for code, dtype in ELEMENT_TYPES.items() if dtype == array.dtype)
    return msgspec.msgpack.Ext(code, zstandard.compress(array.tobytes(), level=1))


def decompress_array(code: int, data: memoryview) -> np.ndarray:
    return decode_array(code, memoryview(zstandard.decompress(data)))


def encode_record(record: Record) -> bytes:
    return msgspec.msgpack.encode(record, enc_hook=compress_array)


def decode_record(data: bytes) -> Record:
    return msgspec.msgpack.decode(data, type=Record, ext_hook=decompress_array)
