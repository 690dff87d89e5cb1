# The simulated fleet activated an aborted model

Found by an independent test of envelopes, and by seed 8701318. The fleet was paused while a change was aborted and a corrected one
applied. It switched to the aborted model, and 424 homes lost their leases.

**Cause.** Both models have the same version number, and frames carry only that.

**Fix.** The fleet switches only to the digest that a node reports as active. At the first frame of the next version it asks that node
at once, and defers the frames until the answer. That adds one round trip to an activation. The checkers follow the fleet's model, so
they no longer see an aborted one either.

**Test.** `test_fleet_does_not_switch_to_an_aborted_model_with_the_active_version_number`.
The original script removes a home with `--already-switched`, which now needs `--disconnected`. `python -m checks.model_changes.aborted_model`
replaces it, and also requires a lease for every home.

**Cost.** Not measured separately.
