# What each check covers

The manual has [the guarantees and their assumptions](../docs/guarantees.md), and [the commands](../docs/testing.md). This is the coverage in 0.4.0.

## What is guaranteed

Tests are under `tests/`. A live check is a function `check_NAME` in `checks/promises/`.
Testing describes the seeds and model checks that also cover P1 to P4.

| guarantee | assumes | tests | live checks |
| --- | --- | --- | --- |
| **P1.** A device acts only on an unexpired envelope, and otherwise on its default | clocks, devices | `leases/test_holder.py`, `simulator/fleet/test_home_leases.py` | `lease_terms`, `homes_obey_expiry` |
| Any powers inside the defaults and live envelopes keep every bus within the normal band, with no response from any device | all four | `envelopes/safety/`, `control/cell/leasing/` | `upper_voltages`, `lower_voltages`, `default_voltages`, `measured_voltages`, `field_audit` |
| A model change activates only once every live envelope and stored default fits the new model | all four | `control/model_change/` | `model_activation` |
| A CSIP-AUS control is charged for as long as its client can follow it, across a crash of the gateway too | clocks, wall clocks, devices | `gateways/csip_aus/test_controls.py` | `controls_fit_leases`, `clients_are_charged` |
| A SunSpec inverter reverts by the end of its lease, also after a crash of the gateway | clocks, devices | `gateways/sunspec/test_leases.py` | |
| **P2.** The live envelopes under a feeder, from all epochs, fit the headroom that was computed for a round that is still live | clocks, devices, disks | `leases/test_ledger.py`, `lease_model/`, `simulator/virtual/test_rules.py` | `published_headroom` |
| An operator limit binds a reachable home within a renewal period plus its settle time, and then holds while the cluster is down | clocks, devices, disks | `control/limits/` | `limit_bounds_envelopes`, `limit_bounds_true_power`, `limits_are_durable` |
| A derate binds within one grant lease (the slow one, with polled homes) plus margins, but never goes below the defaults | clocks, devices, disks | `control/test_envelope_loop.py` | `feeder_ratings` |
| **P3.** No share is actuated, and no lease or report is sent, before a majority has logged it | disks | `simulator/virtual/test_rules.py`, `control/test_failover.py` | `quorum`, `setpoints_are_logged`, `one_head_per_epoch` |
| Cells apply dispatches in the order of their sequence, which follows real time and `client_sequence` | disks | `control/test_dispatch.py` | `cell_order`, `desk_order` |
| A report that a client received survives unchanged, except that metered power is added once | disks | `consensus/test_restart.py`, `simulator/virtual/test_rules.py` | `durability`, `reads_follow_writes` |
| Every change by an operator is in the operator log, with a true or unknown outcome | disks | `api/test_operator_log.py` | `operations_are_logged`, `operator_log_is_durable` |
| History covers a failover, and an answer that claims to be complete has lost nothing | disks | `history/` | `history_covers_service`, `history_is_durable` |
| A `request_id` names one dispatch for as long as its report is kept | disks | `control/test_dispatch.py` | `idempotence` |
| A refusal without `outcome_unknown` means that this attempt changed nothing | | `control/test_failover.py`, `control/test_partial_results.py` | `refusals` |
| **P4.** `confirmed_mw` counts only what homes confirmed, and `delivered_mw` no setpoints of a cut-off cell | devices | `simulator/virtual/test_checkers.py` | `delivered_power` |
| The shortfall and overshoot state the deviation from the target, and `expected_range_mw` covers the setpoints that may be in force | devices | `market/test_shortfall.py`, `control/test_partial_results.py` | `report_arithmetic`, `shortfall_is_explicit` |
| Every correction is logged before it is sent, and commands are bounded whatever the meters say | disks | `control/cell/tracking/` | `setpoints_are_logged`, `cell_order` |
| True power is not persistently outside `expected_range_mw` | devices | `simulator/test_field_settings.py` | `reports_match_true_power`, `expected_power` |
| With exact devices, setpoints pass a nonzero target only to offset a certain lapse. A zero target only offsets such lapses | | `control/test_dispatch.py` | `setpoints_fit_target`, `fallback_has_lapses`, `zero_targets` |
| `metered_home_fraction` counts exactly the homes in `metered_mw` | | `control/test_partial_results.py` | `metered_power`, `readings_arrive` |
| `baseline_mw` includes an estimate for unreachable homes; so does `metered_net_export_mw`, or it is null | | `control/estimation/` | `baseline_estimate`, `net_export_estimate` |
| No setpoint outlives its target | clocks, devices | `lease_model/test_dispatch_expiry.py` | `target_expiry` |
| A node that is killed, paused, partitioned or cut from its gateways costs at most one interval, and lapses no lease | its groups were healthy | `control/test_failover.py`, `control/cluster/test_connectivity.py` | `reports_continue`, `leases_continue`, `clients_keep_service` |
| A gateway delays no report once it has missed a dispatch or been disconnected for 1 s | | `control/cluster/test_connectivity.py`, `control/test_partial_results.py` | `dead_gateway_delay` |
| A gateway that is down for every node moves no head | every gateway sends a frame every 0.5 s while it is up | `control/cluster/test_connectivity.py` | `heads_are_stable` |

## The live check

```sh
python -m checks.promises   # city, in the realistic field; a record of 2 GB
```

Its options include `--field ideal`, `--preset`, `--phases 3`, `--polled` (with CSIP-AUS clients), `--curves`,
`--short` (as in the test suite) and `--recheck`. It needs Linux, and a wall clock that does not step.

It starts 3 nodes and 2 fleets, with a TCP proxy in front of each node that records all frames for about 10 minutes.
Desks post targets, while other clients read views and history, repeat old requests, derate feeders, set limits and
change the model.
One, two or all nodes are killed, paused or partitioned, and return with intact, empty or stale disks. Gateways are cut
off and killed. The checks have their own decoder, lease arithmetic and AC power flow.

Each check that passes runs again on a copy of the record with a violation inserted, and is `VACUOUS`
if it misses that. The command exits with 1 unless every check is `pass`.

It does not cover:

- aggregators, or the caps that CSIP-AUS clients receive;
- ratings inside a cell, the length of an excursion or the load of offline homes, except through the fleets' own audit;
- the energies in history;
- model changes that add or remove anything or cross shards, or the time that a limit takes to bind;
- the bound on closed-loop commands, or the width of `expected_range_mw`;
- one shard alone without a quorum, 5 replicas, clock faults or the loss of unsynced writes;
- TLS, the report stream or a gateway above its rate limit.

## Seeds

The production nodes, write-ahead log and fleet run in one thread on a simulated clock, network and
disk. A seed draws an uneven grid of 10 to 72 homes with little headroom, and a cluster with 3 or 5 replicas. Half of the grids have
three phases, 40% the realistic field and 25% standard curves, and 20% run in the evening. Each gets a random subset of these faults:

| part | faults |
| --- | --- |
| Network | loss, duplication, delays of up to 15 s, reordering, partitions, links cut in one direction |
| Nodes | kills, power losses and pauses of any set of nodes, also between a step and its output; clocks at the drift bound |
| Disks | lost and torn writes, flipped bits, empty, rolled back, slow, full, failed fsync |
| Field | clouds, EV surges, derates, operator limits, cut cells, lossy and offline homes, reboots |
| Leases | extensions of 0, 9 or 36 s; in a third of the seeds, homes that poll every 8 or 16 s; in 40%, defaults that move between homes and cells |
| Model | in half of the seeds, one or two changes of the network, the register or the settings |
| Gateways | one is cut off, keeps reconnecting, or sends invalid telemetry |
| Desk | silence, late retries, a second client |

Checkers that share no code with the ledger verify the four promises at every step. They count an
envelope as live from when it is sent, even if it is lost, until it has expired or its home has settled on a newer
one. A seed also fails on any finding of the audit, including persistently inaccurate reports.

Then every fault is repaired. From 24 s later, every report must reach every home, and within 12 s
more an interval must meet its feasible target with an accurate report, and every group must be healthy. The realistic field gets 30 s
longer. There, reports must reach every cell that has an online home, and a few dozen homes' errors may take half of the target.

```sh
cellvpp seeds --count 10000                    # one worker per core; --jobs N for fewer
cellvpp seeds --first 2364 --count 1 --trace   # replay one seed with its faults and messages
cellvpp seeds --basic                          # only balanced grids and ideal devices
cellvpp seeds --no-reserve                     # envelopes reach the limits, so ledger errors show
```

A seed takes about 5 core-seconds, and replays exactly on the same code. The command counts the seeds that reached each
rare state, such as envelopes from a deposed head, and the test suite must reach all of them. To script one case,
follow `tests/simulator/virtual/test_rules.py`.

## Lease model

`python -m tests.lease_model` visits every state of one grantor and two holders, and calls the production ledger,
holder and clock arithmetic for each transition. Runs have any length and any number of failovers and reboots, with
loss, delay, duplication, drift and settle time. It covers allowances, residuals, derates, extensions,
changing and negative defaults, lease classes, model changes and limits that rest on readings. Each weakened rule has a counterexample,
and the command prints a shortest one.

## Mutants

`pytest tests/mutation` applies one-line edits to the production source, each with the test that
must then fail. Each removes a rule of leases, model changes or replication, or the voltage check, voltage feedback, the meters' residual
or the report's range. If you change a line that a mutant names,
update the mutant.

## Scorecard

```sh
python -m benchmarks.scorecard                                  # every goal, in short form
python -m benchmarks.scorecard 'feeders*' cloud --jobs 4 --seed 2   # some rows; --help lists them
python -m benchmarks.scorecard --checkout ../other --output runs/other
```

It prints each goal for curtailment, charging, tracking, reports, overload and cost beside its figure, and exits with 1 on a miss.
The short form plays towns and cities for minutes of virtual time, and then the timings live. `--full` plays the stated sizes, for hours.
Energy and excursions come from the simulated homes, so [any checkout](../journal/scorecard.md) is measured in the same way. Rows that need
the public data in `../shared/data` are skipped without it.

## Random network files

`python -m checks.importers opendss --tries 2000` (or `pandapower`) mutates small networks with the engine's own
lists of classes, properties, options and commands. It solves the corners of each accepted file in that engine, in
four states that the file allows, and fails if one is more than 0.0005 pu past a limit, or 0.05% past a rating.
`--first-seed N --output-directory DIRECTORY` keeps one file.
