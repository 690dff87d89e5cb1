# De-energising unsafe curves

**Problem.** A volt-var curve acts at zero active power. On a street with one loaded phase it took another to 1.108 pu, and it took a
full transformer from 93% to 139%. No envelope that includes zero helps.

**Decision.** De-energised is one more export limit, 1 W below the limit that forbids generation. A de-energised inverter cannot export, so
the order is total. Ledgers, logs, failovers and model changes therefore needed no change, and stored data opens as it is. Only frames carry a flag.

| option | outcome |
| --- | --- |
| A second ledger for the flag | Not built. It needs its own log entry, snapshot field and remapping, for the same rules |
| Screen the defaults when a model is compiled | Not built. A model does not say which inverters keep a curve. The head screens them, and raises no such default until it has |
| One case of that screen in each sample | It takes 40 s, which frequent failovers can prevent. A shard now runs 5,000 home-cases in a sample |

**Result.** Both streets pass, and three of the six seeds that failed. `noon-curves` on 3,400 homes curtails 28.8% with the screens, and 29.0%
without. ENWL 2-1 has 60.7% and 61.5%.

**What remains.**

- A home that a model change adds is energised until its first lease. In seeds 7013082 and 27000189 it draws 3 to 4 kW at a weak bus, and
  its curve's support raises another phase to 1.19 and 1.13 pu. A de-energised default in the model would fix that.
- The screen of defaults samples uniform loads. In seed 9650604 a cut-off feeder has uneven load, and curves take a branch from 103.8% to 104.9%.
- The audit does not settle curves in the box of the defaults over the planning bounds. Studies do not model curves.
