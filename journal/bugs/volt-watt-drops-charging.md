# A home drops the charging that volt-watt blocks

A simulated home confirms a decrease, and its battery's inverter then refuses it. Seed 8707983 first showed this. It still misses its target, because a cell beside an undervoltage
offers no decrease.

| option | outcome |
| --- | --- |
| The simulator moves that power to solar, after the devices' lag | Wrong: it moved slow and unresponsive inverters at once |
| The simulated controller passes it on in its commands, and the gateway protocol asks the same of real homes (9301cb53) | `dispatch/regulation-real` had 98.7% on target, for 98.0% (seed 1, one run each). Reverted: it made the field easier, and gateways of 0.5.0 need not do it |
| The head predicts the curve from voltages | Not built |
| **Feedback removes the error** | The meters show the missing power as a lower gain of the batteries |
