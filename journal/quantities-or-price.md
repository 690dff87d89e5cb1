# Send quantities down, not a clearing price

## Problem

The dispatcher can send each feeder its share in watts, or send all of them one price: the marginal band
and the fraction of it that clears. A price is one number, and it is what market-based schemes send.

## Measurement

`benchmarks/alternatives/clearing_price.py` at 208175d runs both in virtual time: three towns, a cloud over a third
of the solar systems that arrives and clears, and a target that curtails solar. The figure is accepted
power against the target, over the dispatches in which every cell was available.

| sent down | offers all arrive | 20% of the offers to the dispatcher lost |
| --- | --- | --- |
| quantities | exact | exact |
| price | exact to rounding | -0.45% to +0.10% |

I expected a larger error. It stays small because a feeder forwards its offers as soon as they change,
so the two tiers nearly always hold the same ones.

A price saves 8 bytes per feeder, 7 KB of a dispatch that moves 12 MB. The clearing kernel still runs at
both tiers. I did not time the price variant on sockets.

## Decision

Quantities. The price's error has both signs, and accepting more than the target is an overshoot. With
quantities, the plan in the log also says exactly how much power a silent feeder may be moving, which the
shortfall needs.
