# A model change waits for its gateways

**Problem.** A simulated fleet must download and build a model before it can answer that model's heads. With a download
delayed by 35 s, `apply` succeeded and 12,570 of 30,000 leases lapsed. The fleet also read the model through the
HTTP API, so a host without the operate token never got it.

| option | verdict |
| --- | --- |
| each shard activates as soon as its own gateways are ready | not built. The dispatcher clears one model, and homes move between shards. A shard left on the old version would take no dispatch until its gateway was ready, and the change could no longer be aborted |
| **each shard is prepared only once its gateways are ready; one commit point** | chosen. Dispatch continues on the old model, and a gateway that never loads it aborts the change by name |
| a field in `Poll` and `Telemetry` | would burden every real gateway, which takes its register at once and has nothing to prepare |
| `init` gives fleet hosts the operate token | a gateway's host could then change the model |
| **the fleet uses the nodes' file transfer over its own connections** | chosen, and refused for external gateways, which must not learn other gateways' homes |

A change with `--already-switched` does not wait: the old limits may be unsafe, and a lapse is the smaller harm. A gateway
that has been silent for 60 s does not delay a change either, because its direct leases have lapsed by then.
