# A new block ramped from the full power of a removed one

**Found by** the independent test of the core. A `PUT` of 0 MW with a ramp took the plant from -0.2 to -4.8 MW. After `recover`, it did so from an unconfirmed block.

**Cause.** The schedule kept a hidden, truncated copy of any stored block that overlapped the new start, and the ramp began at that block's final power. It did not ask
whether that block had been confirmed, had finished its own ramp, or had ended long before.

**Fix.** A block that replaces a running one stores the power that the schedule has reached, as `ramp_start`. An ended block stays only behind a ramp that was already running from it.

| option | verdict |
| --- | --- |
| a hidden block with the reached power | it cannot express a point between the baseline and a net export, and polled homes would follow it |
| a chain of truncated blocks | it grows with every `PUT` |
| **a power and the weight of its net exports** | chosen: a ramp between two such pairs is another |

**Cost.** An optional field in the log. Polled homes leave a replaced block at their next poll, not along the new ramp.

**Tests.** `test_replacement_ramps_from_the_power_that_the_removed_block_had_reached` and the two after it, and `schedule/test_reference_model.py`.
