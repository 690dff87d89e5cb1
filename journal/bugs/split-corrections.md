# A fault during a correction left the setpoints past the target

A live partition kept one correction from one of three shards: 3.762 MW of setpoints for 3.75. Each correction divided the whole target anew, so it could
raise one shard in reliance on another's decrease. A directed test, in which a shard's offers fall and recover, passed the target by 23 to 32%. It did so without any
fault too, between the frames of one correction.

| option | outcome |
| --- | --- |
| Move all shards one way | Needed, as it keeps most corrections to one phase. But a shard whose offers have fallen must go down while others go up |
| A cell never regains a share that its offers have lost | Not built: it gives up capacity whenever the dispatcher is away |
| **Growth waits for receipts** | Chosen, with the first. It costs one small message a shard and correction, and one round trip when power changes shards |

A receipt follows the gateways' first acknowledgements. It has the goal of the setpoints too, because a cell skips an immaterial change. A new dispatcher head does not
know its predecessor's corrections, so it asks for receipts first.
