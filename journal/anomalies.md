# Listing wrong records and disobedient homes

## Problem

The backstop hides a wrong record or a disobedient inverter by curtailing the neighbours, and nobody learns of it.

## What was tried

The figures of the final version are in `docs/anomalies.md`.

| step | result |
| --- | --- |
| ask for power readings only in the poll that is assessed | On `heat-wave`, 189 obedient homes were listed, and 0 of 150 wrong cells. Over slow links the gateway answers with the previous poll's samples, so an old net power met a new load. |
| ask two periods ahead, and judge only fresh readings | no home, and 134 cells |
| the same with polled homes | 202 of 662 listed homes were obedient: their last reading was several polls old |
| ask one polled period ahead, and bound their age too | 0 of 562 at 60 s polls, and 5 of 880 at 300 s |

A threshold on one home's error cannot find impedances of +20%: the median worst error is 0.004 pu, about
twice a meter's. A regression over the cell's homes estimates 1.20 to 1.22. Wrong phases disturb it (its
median is then 1.0), but they show at single homes: in 224 of 276 listed cells, the named home was on a
wrong phase.

An offline home can move its neighbours by more than the threshold, so its whole envelope counts as
uncertainty. That also blinds the check in a cell of mostly polled homes. Comparing those with the
power flow of their own reading's time was not built.

The evidence is not logged: what persists is found again within three minutes of a failover.

## One power flow

The monitor had its own AC solution and its own bound on unread power, over ranges of 6,400 homes. It now calls the envelopes'
kernels on the whole shard, which removed 110 lines. For 100,000 homes an assessment takes 15 ms instead of 40, and its longest
slice 4.1 ms instead of 2.9. On 3,000 three-phase homes, both list 30 cells and 101 homes with wrong records, and none without.

An export limit below zero counted as zero, so a home that ignored it was listed only if it exported. With a load reading, it is
now listed whenever it generates too much.
