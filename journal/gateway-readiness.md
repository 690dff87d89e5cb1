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

## What one commit point costs

Live realistic Ruvela on an EPYC, with 90 feeders derated to 0.3. The change is that of the [promise check](promise-check.md), where it
had stalled: a lower voltage limit and default, which change every feeder, and a moved cell. No run had a violation.

| cores | compiled to active | of that, activating | intervals that the activation cost | lapses |
| --- | --- | --- | --- | --- |
| 4 | 51 s | 2.8 s | 1, by 33 of 400 MW | 0 |
| 2, shedding renewal | 80 s | 4.5 s | 1, by 79 MW, and perhaps 2 more | 6,934 |
| the same, while the machine was slower | 11 of 12 shards were prepared when the run ended, after 87 s | | | 3,282 |

In the second run, the lapses lasted up to 3 s. One head was stopped near the end of a round, and its successor waited behind three other
takeovers, so its rounds were 13.5 s apart. A preparation had doubled the cost of every round (520 ms a second, half of it in
`plan_transition`), and so had lengthened the period.

Activating each shard just after its own round would remove these lapses. **It is still not built.** The dispatcher would have to
clear two versions at once, the simulated gateway to speak both, and the audit to judge one version's headroom on the other's network.
With enough cores it would gain nothing, and disturb several intervals in place of one.

**A preparation can overload nodes that had little margin.** In the promise check, three-phase Ruvela on overloaded nodes lost every lease
during one. I tried assessing the next model only in every fourth round of a node that sheds load, with no growth in between. On two
cores the change then took 112 s, with 3,381 lapses, so the gain is within the noise. It is also unsafe: a lease from a skipped round
is live after the activation, for up to three periods longer than its assessment's change bound. It was not kept, and the fault remains.

The stall had two causes, and each test fails without its fix: a derate below the defaults
(`test_offline_homes_keep_their_defaults_and_their_neighbours_get_less`), and a fixed margin
(`test_leases_tolerate_more_noise_the_longer_a_preparation_lasts`). I could not reproduce the second as a stall, with up to 30,000 homes or
with a steadily rising voltage, so its test measures only the margin.
