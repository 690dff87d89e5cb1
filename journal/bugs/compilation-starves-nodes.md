# Compiling a model starved the nodes of its host

**Found by** the live promise check on three-phase Ruvela (seed 8106). For the minute in which `model apply` compiled, before any
node had the model, all six nodes shed corrections or renewals, and reports lost up to 6,316 of 15,000 cells.

**Cause.** The compiler starts one worker per core, at the nodes' own priority.

**Fix.** The workers run at a niceness of 10.

**Cost.** On a busy host, compilation takes longer. That was not measured.

**Test:** `test_workers_yield_the_processor_to_the_nodes_of_their_host`.
