"""Keeps the heads' tokens young when their summaries are rare.

Shares echo the receiver's token, and lose the drift margin of its age from their deadline. With a
renewal period of a minute, the tokens of summaries alone would use up the whole report cutoff.
"""

from cellvpp.control.host.context import HeadContext
from cellvpp.model.topology import DISPATCHER_GROUP
from cellvpp.protocol.messages import HeadToken


def schedule_token_refresh(context: HeadContext) -> None:
    """Send the parent's head a token periodically, unless summaries come often enough."""
    period_s = context.timing.max_token_age_s
    if context.group == DISPATCHER_GROUP or context.timing.renewal_s <= period_s:
        return
    shard = context.topology.get_shard(context.group)
    parent_group = shard.feeder_group if context.group == shard.cell_group else DISPATCHER_GROUP

    def send_token() -> None:
        context.send_to_head(HeadToken(parent_group, context.group, context.create_token()))
        context.call_later(period_s, send_token)

    context.call_later(period_s, send_token)
