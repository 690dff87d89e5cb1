# A model change leaves the other shards running

**Problem.** An activation restarted every head, and every replica loaded its shards again, even for one home. At Ruvela's size
that is 25 takeovers at once. With a node dead, the next report lacked half of the cells.

**Options.**

| option | verdict |
| --- | --- |
| Each shard has its own version, which changes only with its bundle | Not built. Gateways compare versions between shards, and a simulated fleet switches all of its shards together. Both would have needed a new protocol |
| The head logs the new version, and continues | Chosen. The log, the records and the gateways still see one sequence of versions |

**Design.** A head whose bundle and timing are equal commits `RenumberModel`, and changes its version when that entry is applied.

- A cell head ends as before if its part of an operator limit differs. A round that began with the old part could otherwise finish after
  the caps of the preparation had gone.
- A cell head uses the new version with its gateways only after the feeder head's first grants in it. Leases then never precede their
  version's published headroom. Each head prompts the other, so their order does not matter.
- The catalog loads a file once, whichever versions name it.

**Evidence.** The seeds' own changes touch nearly every shard. So 90 seeds with two shards, from 53000000, were each given three changes of one
element instead. A head continued in every one, and all passed.

**Not done.** `model diff` and `apply` still read and compare the whole grid, and a simulated fleet still rebuilds all of its shards.
