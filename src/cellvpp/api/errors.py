"""The error that the server turns into an HTTP response and the client raises from one."""

from typing import Final

STATUS_CODE_BY_REASON: Final = {
    "unauthorized": 401,
    "forbidden": 403,
    "not_found": 404,
    "method_not_allowed": 405,
    "conflict": 409,
    "body_too_large": 413,
    "invalid_request": 422,
    "rate_limited": 429,
    "overloaded": 429,
    "unavailable": 503,
    "outcome_unknown": 503,
}


class ApiError(Exception):
    """A failed request. `reason` is a key of `STATUS_CODE_BY_REASON`."""

    def __init__(self, reason: str, message: str) -> None:
        super().__init__(message)
        self.reason = reason

    @property
    def status_code(self) -> int:
        return STATUS_CODE_BY_REASON[self.reason]

    @property
    def is_outcome_unknown(self) -> bool:
        """Whether the request may have taken effect, or may still do so."""
        return self.reason == "outcome_unknown"

    @property
    def is_retryable(self) -> bool:
        return self.status_code in (429, 503)

    def describe_failure(self) -> str:
        return f"{self} (the outcome is unknown)" if self.is_outcome_unknown else str(self)


class NodeConnectionError(ApiError):
    """The connection to a node failed before the node answered."""
