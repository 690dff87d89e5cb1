import json
import logging

from cellvpp.runtime.process.logs import (
    MAX_LINES_PER_EVENT_PER_S,
    JsonFormatter,
    RateLimitFilter,
    defer_info_records,
)


def create_record(event, created=0.0, **fields):
    return logging.makeLogRecord({"msg": event, "levelname": "INFO", "created": created, **fields})


def test_text_from_a_peer_stays_inside_one_json_line():
    reason = 'text"}\n{"event": "forged'
    [line] = JsonFormatter("node-1").format(create_record("failed", reason=reason)).splitlines()
    assert json.loads(line) == {
        "time": "1970-01-01T00:00:00Z",
        "level": "info",
        "process": "node-1",
        "event": "failed",
        "reason": reason,
    }


def test_rate_limit_applies_per_event_and_second():
    rate_limit = RateLimitFilter()
    passed_count = sum(rate_limit.filter(create_record("failed")) for _ in range(1000))
    assert passed_count == MAX_LINES_PER_EVENT_PER_S
    assert rate_limit.filter(create_record("connected"))
    assert rate_limit.filter(create_record("failed", created=1.0))


def test_deferred_records_keep_their_order_and_delay_no_warning(caplog):
    caplog.set_level(logging.INFO)
    logger = logging.getLogger("deferred")

    with defer_info_records(logger):
        logger.info("first")
        assert caplog.messages == []
        logger.warning("second")
        logger.info("third")
        assert caplog.messages == ["first", "second"]
    logger.info("fourth")

    assert caplog.messages == ["first", "second", "third", "fourth"]
