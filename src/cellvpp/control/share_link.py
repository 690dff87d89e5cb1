"""How shares pass from a head to the one below it without outliving their target."""

from typing import NamedTuple

from cellvpp.control.host.context import HeadContext
from cellvpp.leases.terms import LeaseRequest
from cellvpp.market.shortfall import PlanTerms
from cellvpp.numerics.arrays import BoolArray, Int64Array
from cellvpp.protocol.messages import Shares, Summary


class Deadlines(NamedTuple):
    """A dispatch's deadlines on the local clock."""

    cutoff_s: float  # the report counts a share without an outcome by then as unconfirmed
    start_s: float  # no share is passed on or actuated after it
    expiry_s: float  # the end of the target's validity


def create_deadlines(context: HeadContext, cutoff_s: float, expiry_s: float) -> Deadlines:
    """Return the deadlines of shares that are sent now. They may start until the next are due."""
    start_s = max(context.now_s + context.timing.dispatch_interval_s, cutoff_s)
    return Deadlines(cutoff_s, min(start_s, expiry_s), expiry_s)


def read_deadlines(context: HeadContext, message: Shares) -> Deadlines | None:
    """Return the deadlines of `message`, or None if it is late or was meant for another head."""
    token_s = message.token.time_s
    deadlines = Deadlines(
        token_s + message.answer_within_s,
        token_s + message.start_within_s,
        token_s + message.duration_s,
    )
    is_current = context.is_own_token(message.token) and context.now_s <= deadlines.start_s
    return deadlines if is_current else None


class ShareLink:
    """Holds the newest token of the head of one group below."""

    def __init__(self, context: HeadContext, group: int) -> None:
        self._context = context
        self._group = group
        self.epoch = 0
        self.request: LeaseRequest | None = None

    def accept_summary(self, summary: Summary) -> bool:
        """Take the token of `summary` and return True, unless a newer summary came before it."""
        if self.request and (summary.epoch, summary.token) < (self.epoch, self.request.token):
            return False
        self.epoch = summary.epoch
        self.request = LeaseRequest(summary.token, self._context.now_s)
        return True

    def send_shares(
        self,
        sequence: int,
        deadlines: Deadlines,
        present: BoolArray,
        share_w: Int64Array,
        terms: PlanTerms,
        resource: str,
        members: BoolArray | None,
    ) -> None:
        if request := self._get_newest_request():
            margins = self._context.timing.margins
            self._context.send_to_head(
                Shares(
                    self._group,
                    sequence,
                    request.token,
                    margins.compute_duration_s(request, deadlines.cutoff_s),
                    margins.compute_duration_s(request, deadlines.start_s),
                    margins.compute_duration_s(request, deadlines.expiry_s),
                    present,
                    share_w,
                    terms,
                    resource,
                    members,
                )
            )

    def _get_newest_request(self) -> LeaseRequest | None:
        refreshed = self._context.child_tokens.get(self._group)
        if self.request and refreshed and refreshed.token.boot_id == self.request.token.boot_id:
            return max(self.request, refreshed)
        return self.request
