# Without `measured_state`, a change was prepared with no load

Found by an independent test of envelopes. After a held change to a weaker network, held envelopes permitted 133% of a
transformer's rating at the planning bounds.

**Cause.** With `measured_state = false` a sample has no load, and the active model uses its bounded state instead. The next
model's rows omitted that step. A change that turned the setting on had the same empty sample.

**Fix.** A next model without `measured_state` uses its bounded state. One with it counts every load that the active model does not
read at its bound. New homes now also count the load that the network file reserves for them.

**Cost.** Such changes lower limits to the planning bounds before they activate.

**Test.** `test_load_that_either_model_does_not_measure_counts_at_its_bound`.
