# After `recover` past a model change, no home got a lease

**Found by** an independent test of the log. The survivor was down during `model apply`. After `recover` the cluster ran
version 1, the gateways refused it because they had version 2, and the next change reused that number.

**Cause.** A recovery skipped epochs and sequences, but not model versions or ids.

**Fix.** The high-water marks include the model version, and a recovery of the dispatcher adds 1,000. A dispatcher below
the mark activates its own model again with that version and higher unused ids, and refuses other changes until then.
The lost version may also have lengthened leases or raised defaults, which no wait covers. So that activation charges
each home its ratings until it acknowledges a lease.

**Not built.** Fetching the lost model from a gateway: real gateways have only their registers.

**Cost.** One more restart of every head. Offline homes reserve their ratings until they return. The lost change must be
applied again.

**Tests.** `tests/control/model_change/test_recovery.py`.
