"""Decides whether a request is served: authentication, authorisation and rate limits.

Each token has a separate budget for each permission, and requests without a valid token have
their own, so no volume of reads can use up the desk's. Targets have a budget for each resource,
inside a larger one for their token, so one resource's volume cannot use up another's.
"""

import asyncio
import time
from collections.abc import Callable
from typing import Final

import msgspec

from cellvpp.api.errors import ApiError
from cellvpp.runtime.tokens import Caller, Permission, Tokens
from cellvpp.runtime.transport.rate_limiter import RateLimiter

# A refusal costs event-loop time too. Past `refusals_per_s`, each is delayed by this much, which
# bounds the request rate of a client that retries in a tight loop.
REFUSAL_DELAY_S: Final = 0.25
_MAX_LIMITER_COUNT: Final = 4096  # a request can name a resource that does not exist


class ApiLimits(msgspec.Struct, frozen=True):
    """The limits of one node. A rate admits a burst of one second's requests."""

    max_body_bytes: int = 4096
    max_header_bytes: int = 16_384
    max_connection_count: int = 512
    reads_per_s: float = 500.0
    writes_per_s: float = 200.0
    refusals_per_s: float = 100.0
    all_targets_factor: float = 5.0  # of `writes_per_s`, for one token's resources together


class AdmissionControl:
    def __init__(
        self, tokens: Tokens, limits: ApiLimits, clock: Callable[[], float] = time.monotonic
    ) -> None:
        self._tokens = tokens
        self._limits = limits
        self._clock = clock
        self._limiters: dict[tuple[str, Permission | None], RateLimiter] = {}
        self._resource_limiters: dict[tuple[str, str | None], RateLimiter] = {}  # oldest first
        self._refusal_limiter = RateLimiter(limits.refusals_per_s, clock)

    async def admit_request(self, authorization: str, required: Permission | None) -> Caller:
        """Return whom the `authorization` header identifies, or raise `ApiError`."""
        token = _parse_token(authorization)
        caller = self._tokens.identify_caller(token)
        try:
            _check_permission(caller.permissions, required)
            self._check_rate(token if caller.permissions else "", required)
        except ApiError:
            await self.throttle_refusal()
            raise
        return caller

    def is_authorized(self, authorization: str, required: Permission | None) -> bool:
        """Return whether an admitted request's token is still valid."""
        caller = self._tokens.identify_caller(_parse_token(authorization))
        return required is None or required in caller.permissions

    def check_resource_rate(self, authorization: str, resource: str | None) -> None:
        """Call this for each admitted request that needs the dispatch permission."""
        key, rate_per_s = (_parse_token(authorization), resource), self._limits.writes_per_s
        limiters = self._resource_limiters
        limiters[key] = (
            limiters.pop(key) if key in limiters else RateLimiter(rate_per_s, self._clock)
        )
        if len(limiters) > _MAX_LIMITER_COUNT:
            del limiters[next(iter(limiters))]
        if not limiters[key].try_acquire():
            message = f"more than {rate_per_s:g} dispatch requests per second for {resource!r}"
            raise ApiError("rate_limited", message)

    async def throttle_refusal(self) -> None:
        if not self._refusal_limiter.try_acquire():
            await asyncio.sleep(REFUSAL_DELAY_S)

    def _check_rate(self, token: str, required: Permission | None) -> None:
        is_read = required in (None, "read")
        rate_per_s = self._limits.reads_per_s if is_read else self._limits.writes_per_s
        rate_per_s *= self._limits.all_targets_factor if required == "dispatch" else 1
        if (token, required) not in self._limiters:
            self._limiters[token, required] = RateLimiter(rate_per_s, self._clock)
        if not self._limiters[token, required].try_acquire():
            raise ApiError(
                "rate_limited",
                f"more than {rate_per_s:g} {required or 'public'} requests per second",
            )


def _parse_token(authorization: str) -> str:
    scheme, _, token = authorization.partition(" ")
    return token if scheme.lower() == "bearer" else ""


def _check_permission(permissions: list[Permission], required: Permission | None) -> None:
    if required is None or required in permissions:
        return
    if permissions:
        raise ApiError("forbidden", f"this route requires the {required} token")
    raise ApiError("unauthorized", "the header `Authorization: Bearer TOKEN` is missing or invalid")
