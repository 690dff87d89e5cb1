# A home dropped the charging that volt-watt blocked

A simulated home confirmed a decrease, and its battery's inverter then refused it. An earlier fix moved the power to solar after the devices' lag, so it also moved slow and
unresponsive inverters at once. The controller now passes it on in the commands, and only in the direction of its setpoints, so an undispatched home is unchanged.

This improves the simulated home, not the controller, and the gateway protocol now asks the same of real homes. `dispatch/regulation-real` had 98.7% of its intervals on target with it,
and 98.0% without (seed 1, one run each). A head that predicts the curve from voltages would need nothing of gateways, and was not built.

Seed 8707983 first showed the fault. It still misses its target, now only because a cell beside an undervoltage offers no decrease.
