# Simulated homes that had changed shard lost their defaults at a restart

Found by an independent test of envelopes. Under a met export limit of 0, a restart of the fleet gave a moved cell's homes 1.5 kW each.

**Cause.** The fleet started on the first model, and read each home's default from the file of its shard in that model.

**Fix.** The fleet stores the digest of its model, and starts on it. A saved default has a model version, a file keeps the homes that
have left its shard, and a start takes the newest from all files. So a crash between two shards' writes loses none. Files of earlier
releases read as version 0.

**Tests.** `tests/simulator/test_stored_defaults.py`.

**Cost.** Not measured separately.
