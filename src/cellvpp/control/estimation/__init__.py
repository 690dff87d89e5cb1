"""What the plant is doing: an expected change from the baseline, and its range.

    homes             applies the rule of `protocol.forecast` to a shard's homes, in the cell head
    children          applies it to cells or feeders whose own head is unreachable
    acknowledgements  the estimate for one dispatch, from the homes' answers
    weather           what unreachable homes take from their neighbours
    digest            what a cell head logs for its successor
    lease_probe       whether an unreachable shard still renews its leases
    meters            sums of meter readings

The lowest head that is reachable makes each estimate, and the heads above it only add.
"""
