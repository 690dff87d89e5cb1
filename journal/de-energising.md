# De-energising unsafe curves

**Problem.** A volt-var curve acts at zero active power. On a street with one loaded phase it took another to 1.108 pu, and it took a
full transformer from 93% to 139%. No envelope that includes zero helps.

**Decision.** De-energised is one more export limit, 1 W below the limit that forbids generation. A de-energised inverter cannot export, so
the order is total. Ledgers, logs, failovers and model changes therefore needed no change, and stored data opens as it is. Only frames carry a flag.

| option | outcome |
| --- | --- |
| A second ledger for the flag | Not built. It needs its own log entry, snapshot field and remapping, for the same rules |
| The head screens the defaults, at uniform loads | Built first, and replaced: see below |

**Result.** Both streets pass, and three of the six seeds that failed. `noon-curves` on 3,400 homes curtails 28.8% with the screens, and 29.0%
without. ENWL 2-1 has 60.7% and 61.5%.

## Defaults are screened when a model is compiled

**Problem.** A home that had never had a lease kept its curve on an unscreened default. Seeds 7013082, 27000189, 44000656 and 47000125 failed
that way, at up to 1.19 pu. The screen also sampled only uniform loads, at which curves on different phases hardly affect each other.

A fuzzer drew loads within the planning bounds on the seeds' three-phase grids, with random corners, sources and subsets of curves, and solved
them with the audit's power flow. Balanced grids never failed.

| screen of defaults | cases that break a limit | generators off |
| --- | --- | --- |
| none | 347 of 2,700 | 0% |
| uniform loads, as before | 268 of 2,700 | 3% |
| also the bound on the weakest homes of each set of phases, at four levels | 7 of 2,700 | 75% |
| and each level with the least room of its neighbours | 2 of 2,700 | 81% |
| that at two levels | 4 of 5,220 | 83% |
| and off wherever the default forbids generation (chosen) | 0 of 5,220 | 100% |

The fifth row still failed the audit's own cases on the town, by up to 0.011 pu. Where load alone can break a limit, some load puts a bus exactly at it, so
no sample is enough. Defaults already withhold all other power for that reason, and a lapsed home there loses nothing more by being off.

With light load bounds, which allow generation, none of 13,500 cases failed even without a screen. So only a single-phase street in OpenDSS tests the sampled cases.

A model does not say which inverters keep a curve, so it marks every generator, and the mark applies only to those that do. The register carries it.
That deleted the head's passes, and a model change no longer waits for one. Starting every new home de-energised needs no compiler, but
each new head would repeat the whole screen, at 0.2 to 0.5 ms a three-phase home.

In seed 63000574, a home of a cut-off cell got its first inverter. So the mark also covers homes with no generator where defaults forbid generation,
and a change waits for an offline home whose capabilities are unknown.

**Four more causes** then showed in the screen of leases.

| seed | cause | change |
| --- | --- | --- |
| 7013082 | A new, offline home drew 4 kW, and its neighbour's curve answered | The screen also runs with the unread loads |
| 8003384 | Homes lapsed at different times. One phase's support ended, and another's absorption lowered it | It also runs with each set of MV phases lapsed, if a linear bound is over half the room |
| 9771005 | A new head energised two homes 4 s after a load had ended, and their curves still answered 0.82 pu | A return must be safe for 10 s |
| 9650604 | It ignored delta windings, and a curve's last 0.3% of var, on an overloaded MV conductor | Both loadings count, and curves act as if their meters were 0.0025 pu off |

**Cost.** Relief that ends with a lease is not firm, and on the three-phase town every default is now off. Solar curtailed on 3,400 homes with curves, seed 1:

| relief of a curve whose default is off | curtailed |
| --- | --- |
| none, as the rule was | 39.7% |
| as far as it offsets the home's own export in each row (chosen) | 34.6% |
| the same at 100% instead of 85% | 33.9% |
| in full, which is unsafe | 29.4% |

`noon-curves` rose from 27% to 32%. With the screen of the fifth row, which leaves over half energised, and no relief for the others, it was 32% too.
A sample of that town solves both tiers 119 times instead of 105. Compiling a balanced home takes 12 µs instead of 1, and a three-phase home with a safe default 200 µs instead of 20.

**An exact bound gains nothing.** The offset is capped at 0.5 var a watt, and curtailed homes absorb twice that. So a later commit, fbe170df, bounded each home's lapse at any angle.
It then also counts a phase whose curves stay while another's stop, which cancels the gain: `noon-curves` 33.7% for 33.1, and polled ENWL 2-1 66.0% for 66.0. It was reverted.
A search over single homes' lapses on the test cable, confirmed in OpenDSS, takes the chosen limits to 1.086 and 0.953 pu, where no lapse gives 1.067 and 0.971. So that room is in use.

**Not built.** An energised lease could keep its inverters connected, at no generation, for as long as any lease that rests on their relief. That would
return the five points. It needs a second timer in each home, a second control in CSIP-AUS, and an answer for reboots. Studies do not model curves.
