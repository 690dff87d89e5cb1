"""`check_homes_obey_expiry` on one home whose lease expires between two revisions."""

from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from checks.promises import deployment, envelope_checks
from checks.promises.proxy import decode_fields
from checks.promises.record import UNKNOWN, Frame, Record, RunSettings


def create_frame(frame_type, time_s, **fields):
    fields |= {"type": frame_type, "shard": 0, "gateway": 0, "lease_id": [1, 1]}
    return Frame(0, time_s, fields, delivered_s=time_s)


@pytest.fixture(autouse=True)
def expire_lease_at_two_seconds(monkeypatch):
    shard = SimpleNamespace(
        id=0,
        telemetry=[],
        grid=SimpleNamespace(home_count=1),
        find_leased_homes=lambda _, unexpired_at_s: np.bool_([unexpired_at_s < 2]),
    )
    monkeypatch.setattr(envelope_checks, "iterate_shards", lambda _: [shard])


def test_repeated_answer_from_before_a_lapse_passes():
    frames = []
    for time_s in (1, 3):  # the home answers only the first revision
        frames.append(create_frame("Setpoints", time_s))
        frames.append(create_frame("Acknowledgement", time_s + 0.5, acting_bits=np.packbits([1])))
    record = Record(RunSettings("town", "realistic", 0, True), {}, 0.0, frames=frames)
    results = envelope_checks.check_homes_obey_expiry(record)
    assert [has_passed for has_passed, _ in results] == [True, True]


def check_answers(answers, field_model="realistic"):
    """Each answer is a time, a dispatch's sequence and `confirmed_w`."""
    settings, frames, newest_answers = RunSettings("town", field_model, 0, True), [], {}
    for time_s, sequence, confirmed_w in answers:
        header = {"shard": 0, "gateway": 0, "model_version": 1, "lease_id": [1, sequence]}
        values = msgspec.msgpack.Ext(4, np.int32(confirmed_w).tobytes())
        payload = msgspec.msgpack.encode(
            header | {"type": "Acknowledgement", "confirmed_w": values}
        )
        frames.append(Frame(0, time_s, header | {"type": "Setpoints"}, time_s))
        frames.append(Frame(0, time_s + 0.5, decode_fields(payload, settings, newest_answers)))
    results = envelope_checks.check_homes_obey_expiry(Record(settings, {}, 0.0, frames=frames))
    return [has_passed for has_passed, _ in results]


@pytest.mark.parametrize(
    ("answers", "expected"),
    [
        ([(1, 1, 500), (3, 1, 500)], [True, True]),
        ([(1, 1, 500), (3, 1, 0)], [True, True]),
        ([(1, 1, 500), (3, 1, 700)], [True, False]),
        ([(1, 1, UNKNOWN), (3, 1, 500)], [True, False]),
        ([(1, 1, 500), (3, 2, 500)], [True, False]),
    ],
    ids=["repeat", "refusal", "new value", "first answer", "next dispatch"],
)
def test_home_that_accepts_setpoints_after_its_expiry_fails(answers, expected):
    assert check_answers(answers) == expected


def test_no_answer_is_a_repeat_in_the_ideal_field():
    assert check_answers([(1, 1, 500), (3, 1, 500)], "ideal") == [True, False]


@pytest.mark.parametrize(("kind", "expected"), [("expired_lease", [False]), ("voltage", [])])
def test_answer_that_a_fleet_dates_after_the_expiry_fails(monkeypatch, tmp_path, kind, expected):
    violation = {"type": "Violation", "shard": 0, "kind": kind, "detail": "1 home"}
    reader = SimpleNamespace(read_new=lambda: [(3.0, violation)])
    monkeypatch.setattr(deployment, "RecordReader", lambda *_: reader)
    monkeypatch.setattr(deployment, "GATEWAYS", [0])
    monkeypatch.setattr(envelope_checks, "iterate_shards", lambda _: [])
    record = Record(RunSettings("town", "realistic", 0, True), {}, 0.0)
    deployment.Deployment.read_field_records(SimpleNamespace(_host_directory=tmp_path), record)
    results = envelope_checks.check_homes_obey_expiry(record)
    assert [has_passed for has_passed, _ in results] == expected
