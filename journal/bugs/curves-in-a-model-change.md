# A model change left some volt-var curves unscreened

**Cause.** A change took its curves from the active model's sample, and took defaults to be the next model's.

| case | evidence | fix |
| --- | --- | --- |
| A feeder gains an inverter, and its network stays. It counted as unchanged | The audit finds 1.1019 pu beside the leases of six chargers | Such a feeder counts as changed, unless the home's gateway has disabled its curves |
| The shard had no running curve, so the sample had none to extend | The same run | The next model's curves start from an empty set. Their box includes the charges of arriving homes |
| Offline homes keep larger defaults, which were checked at unity power factor | 1.75 kW fits a 17 kVA transformer, and fails the screen with curves | The compiler's screen runs on those defaults, and a failure names the homes |
| A home moves to another shard with an energised lease, and a default that is off in both models | From reading | Its old shard waits until that lease is de-energised |

The screen of defaults takes up to 200 µs a home, so inside a round it would lapse leases. It runs at the priority of planning, and only if an offline home has a larger default beside a curve that stays
energised. De-energising that home's neighbours instead would have to outlast the activation, which needs a new log entry.

**Tests.** `test_curve_of_a_first_generator_is_safe_beside_the_leases_of_chargers`, `test_old_defaults_of_offline_homes_are_screened_with_their_curves`.
