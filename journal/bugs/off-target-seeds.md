# Why seeds end off target

Each of 13 seeds from 91000000 on was replayed with `--resources`, with its offers, commands and true power.

| cause | seeds | result |
| --- | --- | --- |
| An appliance alone takes one bus below its limit, so the feeder offers 59 to 79% of its decrease. The plant delivers all of that offer | 91000149, 91001323, 91001333 | **Open:** the price of [that reserve](weak-bus-reserve.md) |
| A cell at 0.95 pu offers 29 or 86% of its decrease | 91000250, 91001335 | **Open:** the price of [its relief](dispatch-ends-relief.md) |
| Battery terms and their readings used the wrong envelope | 91000447, 91000845, 91001005 | [Fixed](polled-terms-use-the-wrong-envelope.md) |
| A polled home that is alone in its cell needs two polls of 16 s for a lease | 91001029, 91001163 | **Open** |
| Limits fall in the last 30 s. Offers follow at once, and realistic devices within 15 s | 91000949, 91001249 | **Open.** The first follows a model change. The second's fall is not traced |
| An unresponsive battery has most of the offer, and is listed 42 s after a failover. Solar then takes its room too late | 91000788 | **Open** |

Five of seven other such seeds, from 92300000 on, had the first cause. A cell with any reduced offer also sends its polled homes no terms in that direction (92301117).
In 92301216, floors had clipped the past commands of an unresponsive battery's cell, so its kind never counted as overdue.

## Envelopes fall under a block on polled homes

The state estimator assumes that a polled home follows new terms and limits at once. Realistic devices take up to 15 s, so the next voltage readings exceed the model by 0.04 pu. On 36 homes, export
limits then fall from 100 kW to 1 for 30 s, and again to 20 or 42 kW about 50 s after the first fall. With instant devices the residual stays below 0.001 pu, and the limits stay. **Open:** assuming a lag would give too much room
where devices are fast.
