# A timed limit ended early after a restart

**Problem.** Timers ran on the heads' monotonic clocks, but after a restart of every replica only wall clocks said how much had passed. If those
were ahead, the limit ended at once. An outage of an hour and a step of an hour give equal messages.

| option | cost |
| --- | --- |
| Trust the wall clocks | a limit for work on the network ends early |
| Ask the gateways' clocks | a wire field, and the same case if those are ahead too |
| Run the whole duration again | a limit of a week can last two |
| Log the timers every 10 s, and continue from them | the limit ends late by the outage, and up to 10 s |

The last is built. A limit without a logged timer, as from 0.5.0 or from a shard after a loss, starts one by the wall clock.
