# Simulated homes time a delayed frame too generously

**Symptom.** A simulated home keeps only its newest token. If a later poll precedes a delayed frame, it counts the lease from the gateway's token, not
from its own earlier request.

**Tried.** Keeping each home's tokens as of every gateway token of the last 16 s passes `test_setpoints_are_timed_from_a_request_that_preceded_their_token`.
It then shows a fault of the estimator. In the acceptance case `intermittent-lapses`, with delays of up to 8 s and no lease extension, slow homes
lapse for most of each round. The plant delivers -7.2 to -10.4 MW for -5 with `expected_mw` near -5, although the range holds the truth. The mean
error of `expected_mw` is 3.8 MW, against a bound of 0.9.

**Open.** The estimator needs each slow home's lapsed fraction of a round, from the age of its reading. The simulator's fix should land with that.
