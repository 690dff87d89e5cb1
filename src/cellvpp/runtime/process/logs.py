"""Structured logs: one JSON object per line on standard error."""

import logging
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime
from typing import Final

import msgspec

MAX_LINES_PER_EVENT_PER_S: Final = 20

_STANDARD_ATTRIBUTES: Final = {*vars(logging.makeLogRecord({})), "message", "color_message"}


class JsonFormatter(logging.Formatter):
    """Formats a record with the fields that its call passed as `extra`."""

    def __init__(self, process_name: str) -> None:
        super().__init__()
        self._process_name = process_name

    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": datetime.fromtimestamp(record.created, UTC),
            "level": record.levelname.lower(),
            "process": self._process_name,
            "event": record.getMessage(),
            **{key: each for key, each in vars(record).items() if key not in _STANDARD_ATTRIBUTES},
        }
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return msgspec.json.encode(fields, enc_hook=repr).decode()


class RateLimitFilter(logging.Filter):
    """Limits the lines per event, so that a misbehaving peer cannot flood the log."""

    def __init__(self) -> None:
        super().__init__()
        self._second = 0
        self._line_counts = Counter[str]()

    def filter(self, record: logging.LogRecord) -> bool:
        if int(record.created) != self._second:
            self._second = int(record.created)
            self._line_counts.clear()
        self._line_counts[str(record.msg)] += 1
        return self._line_counts[str(record.msg)] <= MAX_LINES_PER_EVENT_PER_S


def configure_logging(process_name: str) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(process_name))
    handler.addFilter(RateLimitFilter())
    logging.basicConfig(level=logging.WARNING, handlers=[handler])
    logging.getLogger("cellvpp").setLevel(logging.INFO)


@contextmanager
def defer_info_records(logger: logging.Logger) -> Iterator[None]:
    """Log the informational records of `logger` on exit, or before its next warning."""
    deferred: list[logging.LogRecord] = []

    def filter_record(record: logging.LogRecord) -> bool:
        deferred.append(record)
        if record.levelno > logging.INFO:
            flush_records()
        return False

    def flush_records() -> None:
        while deferred:
            logger.callHandlers(deferred.pop(0))

    logger.addFilter(filter_record)
    try:
        yield
    finally:
        logger.removeFilter(filter_record)
        flush_records()
