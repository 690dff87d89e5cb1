# A polled battery's change becomes an absolute power at the gateway

**Problem.** Heads and the simulator already gave polled batteries a *change* for each block. The CSIP-AUS gateway dropped it: IEEE 2030.5 has only absolute
setpoints, and a device meter may sum solar power and a battery.

**Sources.** The schemas in py20305 0.16.1, which include the draft of 1.3's storage extension; the schema of 1.3 in `bsgip/envoy-schema`, whose storage
elements are the same; and procedure STO-06 of `bsgip/cactus-test-definitions`, in which a negative target charges, and a target is combined with a lower export limit.

| question | chosen | rejected |
| --- | --- | --- |
| the mode | `opModStorageTargetW` in 1.3, and `opModFixedW` in 1.2 | only 1.3: no real client could test it. `opModTargetW`: it is the whole device's output, solar included |
| the base of `opModFixedW` | served only if all bases are equal | one of them: the schema allows three, and py20305 uses `setMaxW` for both signs |
| the baseline in a block | self-consumption from the battery and site meters, if the battery followed it before | the last free power for all: a cloud would count as delivery for the whole block |
| what telemetry repeats | the served power less the present baseline | the term as received: the head would miss each move of the baseline |
| which meter is the battery's | the only one that has drawn power | a column in `clients.csv`: clients may draw new mRIDs at each start. The slope of the state of charge: a step of 1% of 13.5 kWh in 5 minutes is 1.6 kW |
| a discharge up to the export limit | 100 W below it, beside solar power | at it: the reading would mark solar power as hidden, and so at its rating, even at night |
| 1.3 | the namespace is translated at the edge | a second set of types: `envoy-schema` 2 cannot be installed beside 1.5 |

The rejected options were argued, not built. An unmodified py20305 client with a battery serves a change, a net export and a cancellation through a live cluster, in
`test_py20305_battery.py`. Homes with one meter for solar and battery serve no block. The stored-energy readings of 1.3 could separate the two.
