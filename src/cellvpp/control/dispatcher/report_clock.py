"""The one clock that dates reports, final values, memberships and settlement rows.

Invariant: its time is within the delay of a reading from the median of the replicas' wall clocks.
A single node's wall clock, whether the head's or that of a node that takes a post, can only say
where in that range it is.
"""

from collections.abc import Callable
from datetime import UTC, datetime
from typing import Final

from msgspec.structs import replace

from cellvpp.control.host.context import HeadContext
from cellvpp.control.host.majority_clock import MajorityClock
from cellvpp.protocol.messages import Call
from cellvpp.protocol.requests import PostTarget

_SLACK_S: Final = 0.05  # for the drift since a reading, and the difference between correct clocks


class ReportClock:
    def __init__(self, context: HeadContext, majority: MajorityClock) -> None:
        self._context, self._majority = context, majority

    @property
    def has_majority(self) -> bool:
        return self._majority.read_time() is not None

    def read_unix_s(self) -> float:
        if (bounds_s := self._majority.bound_unix_s()) is None:
            return self._majority.estimate_time().timestamp()
        own_s, (low_s, high_s) = self._context.settings.read_wall_clock().timestamp(), bounds_s
        return own_s if low_s - _SLACK_S <= own_s <= high_s + _SLACK_S else (low_s + high_s) / 2

    def compute_offset_s(self) -> float:
        """Return the head's monotonic time less the Unix time."""
        return self._context.now_s - self.read_unix_s()

    def date_target(
        self, call: Call, request: PostTarget, on_dated: Callable[[PostTarget], None]
    ) -> None:
        """Replace an `issued_at` that is not between the token of `call` and the present.

        Most clocks may have stepped since their readings, so it reads them again before that.
        """
        context, posted = self._context, call.posted

        def correct_request() -> PostTarget:
            if not (posted and context.is_own_token(posted)):
                return request  # `Sequencer` ignores it
            now_s = self.read_unix_s()
            posted_s = now_s - (context.now_s - posted.time_s)
            if posted_s - _SLACK_S <= request.issued_at.timestamp() <= now_s + _SLACK_S:
                return request
            return replace(request, issued_at=datetime.fromtimestamp(posted_s, UTC))

        if correct_request() is request:
            on_dated(request)
        else:
            self._majority.request_readings()
            context.confirm_leadership(
                lambda: None if context.is_closed else on_dated(correct_request())
            )
