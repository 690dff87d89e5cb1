# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. Figures are from the code of
their day; [the manual](../docs/README.md) describes today's product. [`bugs/`](bugs) has one file for each cause of bugs.

## Envelopes

- [One envelope contract](one-envelope-contract.md)
- [Leases from the measured state](measured-state.md)
- [One load reserve](one-load-reserve.md)
- [Readings that refute a row](refuted-rows.md)
- [Allocating envelopes by prices on the tree](envelope-solver.md)
- [Where the room goes, and one plan per feeder](joint-plans.md)
- [Margins that make the whole box safe in AC](ac-margins.md)
- [Detailed rules of the control system](control-rules.md)
- [Volt-var curves in the corners](curves-in-the-corners.md)
- [De-energising unsafe curves](de-energising.md)
- [Reactive power](reactive-power.md)
- [One rule for doubtful readings](doubtful-readings.md)
- [A reading that is not current keeps its restriction](held-readings.md)
- [Readings of different ages](reading-ages.md)
- [Credit that a lapse cannot remove, and cells that block their feeder](lost-credit.md)
- [Cells that block their feeder's export](blocking-cells.md)
- [Imbalance between cells, and export ratings](imbalance-between-cells.md)
- [Limits on real MV feeders](real-feeders.md)
- [Regulators, substations and local violations](regulators.md)
- [Defaults without an optimiser](defaults.md)
- [Solar that covers its own load](self-supply.md)
- [Weights from past curtailment](curtailment-weights.md)
- [What idle batteries may take](flexibility-weights.md)
- [How fast headroom moves](envelope-response.md)
- [Limits of a polled feeder mostly fall](polled-lag.md)
- [Refining a study's box in AC](study-refinement.md)
- [Shared inverters and site import limits](site-ratings.md)
- [Operator limits](operator-limits.md)
- [Listing wrong records and disobedient homes](anomalies.md)
- [Feedback from measured voltage](voltage-backstop.md). *Superseded by [one-envelope-contract](one-envelope-contract.md).*

## Leases

- [One ledger for grants and envelopes](one-ledger.md)
- [Defaults and polled leases as two more horizons of one ledger](lease-horizons.md)
- [Log bytes against released capacity](ledger-records.md)
- [Staggered leases](staggered-leases.md)
- [Renewals by earliest expiry](renewal-order.md)
- [Dispatch with long renewal periods](token-age.md)
- [Checking the lease rules exhaustively](lease-model-check.md)

## Dispatch and reports

- [Send quantities down, not a clearing price](quantities-or-price.md)
- [The baseline](baseline.md)
- [Lapses at the usual rate](usual-lapses.md)
- [A baseline from the devices' undispatched energy](undispatched-energy.md).
- [Closing the dispatch loop](closed-loop.md)
- [Pulses, and the shape of a frame](pulses.md)
- [The tail of a learnt response](response-tails.md)
- [Learning a response as a gain and a rise time](response-candidates.md)
- [The shortfall follows from the range](shortfall-from-range.md)
- [The log is a head's memory](log-as-memory.md)
- [One control path, and spans in place of special cases](spans.md)
- [Histories with equal messages](equal-messages.md)
- [The final value of an interval](final-values.md)
- [Polled homes serve blocks, not targets](blocks.md)
- [Capacity over a horizon, recovery energy, and chargers below 6 A](battery-endurance.md)
- [Extrapolating a cloud's ramp](cloud-ramps.md)
- [Infeasible targets while capacity moves](moving-capacity.md)
- [Solar whose curtailment a cloud ends](saturated-curtailment.md)
- [False reports on small plants, and after failovers](small-plants.md)
- [Wrong plans and reports in the dispatcher and feeder tiers](dispatcher-reports.md)
- [Reports that the meters contradicted](report-mismatch.md)
- [Tracking after faults, and what limits the goals](tracking-after-faults.md)
- [The score, and the open-loop baseline](score.md)
- [Thirty days of reports in the dispatcher's state](report-archive.md)
- [The dispatcher's archives as immutable files](snapshot-blobs.md)
- [Totals and ranges with unreachable homes](unreachable-homes.md). *Superseded by [spans](spans.md).*
- [One estimator for unreachable homes](one-estimator.md). *Superseded by [spans](spans.md).*
- [False reports in the seeds](false-reports.md). *Superseded by [spans](spans.md).*
- [The estimate for a shard that commits nothing](stalled-shards.md). *Superseded by [spans](spans.md).*
- [The part of a target that polled homes take](polled-caps.md). *Superseded by [blocks](blocks.md).*
- [An hour with polled homes](polled-hour.md). *Superseded by [blocks](blocks.md).*
- [The ranges of a moving baseline](baseline-ranges.md)
- [Resources: several targets at once](resources.md)

## Replication and recovery

- [One shard, two Raft groups, one array per message](shards-and-tiers.md)
- [The replication protocol and its log](replication-protocol.md)
- [The write-ahead log](write-ahead-log.md)
- [The restart rule](restart-rule.md)
- [A crashed node that keeps its vote](log-marker.md)
- [Numbers from the clock, and checksums for ids](clock-floors.md)
- [Epochs and sequences after committed entries are lost](numbers-after-recovery.md). *Partly superseded by [clock-floors](clock-floors.md).*
- [Backup and restore](backup.md)
- [Credentials after a restore](restore-credentials.md)
- [Drains in the dispatcher's log](logged-drains.md)
- [The operator log](operator-log.md)
- [A delayed clock reading lost a cancellation](delayed-clock-readings.md)
- [Opening the directories of 0.1.0 and 0.2.0](migration.md)
- [Upgrading from 0.3.0](upgrade-from-0.3.0.md)

## Faults and overload

- [Failure detection and election order](failover-timing.md)
- [Survivors share a dead node's heads](shared-suspicion.md)
- [A feeder's head runs with its cells' head](heads-together-or-apart.md)
- [Heads near the gateways and the desk](head-sites.md)
- [Relay around a failed link](relay.md)
- [A head with a quorum can still be useless](partial-partitions.md). *Partly superseded by [relay](relay.md).*
- [A lost site and a second failure](second-failure.md)
- [A head that answers heartbeats and renews nothing](starved-heads.md)
- [The stall of a takeover](takeover-stall.md)
- [The latency of a takeover](takeover-latency.md)
- [Actuation has its own deadline](actuation-deadline.md)
- [Shedding load](load-shedding.md)
- [Limits grow under overload](overload-growth.md)
- [The realistic field on few cores](overload.md)
- [The longest step of a plan](plan-steps.md)
- [Faults on real processes](live-faults.md)
- [The intervals that faults cost across sites](site-faults.md)
- [30 million homes across lossy sites](lossy-sites.md)

## Models and imports

- [Compiled bundles and stable ids](compiled-bundles.md)
- [Changing the model of a running cluster](model-changes.md)
- [A model change leaves the other shards running](unchanged-shards.md)
- [A model change waits for its gateways](gateway-readiness.md)
- [How each element of a network file is imported](import-rules.md)
- [Reducing a user's network to two tiers of trees](importer-reduction.md)
- [The load bound of an imported network](imported-load-bound.md)
- [Accepting only the OpenDSS that we understand](opendss-allowlist.md)
- [Reading pandapower files safely](pandapower-import.md)
- [The features of public feeders](public-feeders.md)
- [Single-phase sections in a three-phase model](single-phase-networks.md)
- [Single-phase regulators on successive poles](regulators-on-successive-poles.md)
- [Meter columns have exact names, or a mapping](exact-column-names.md)
- [Meter data](meter-data.md). *Partly superseded by [exact-column-names](exact-column-names.md).*
- [Which outcomes may only warn](warnings-and-defaults.md)

## Gateways

- [Wire version 2](wire-version-2.md)
- [Validating what gateways send](gateway-validation.md)
- [A faulty or stolen gateway](gateway-limits.md)
- [The CSIP-AUS gateway](csip-aus-gateway.md)
- [The CSIP-AUS gateway counts only what a client has shown](csip-aus-evidence.md)
- [What a second CSIP-AUS client showed](csip-aus-real-clients.md)
- [A polled battery's change becomes an absolute power at the gateway](csip-aus-batteries.md)
- [The SunSpec gateway leaves the end of each lease to the inverter](sunspec-gateway.md)

## API, console and history

- [The HTTP server and client libraries](http-stack.md)
- [Hedged requests in the client](client-hedging.md)
- [Replacing tokens and revoking nodes](token-rotation.md)
- [A console for the desk and the network engineer](console-screens.md)
- [The console states only what it has evidence for](console-statements.md)
- [Keeping readers off the dispatch path](console-load.md)
- [Where the history lives](history.md)
- [History's energy is a difference of counters](energy-counters.md)
- [The 5-minute settlement table](settlement.md)

## Cost and scale

- [Where the time goes at full size](time-table.md)
- [Three sites on separate machines](three-sites-at-scale.md)
- [Takeovers before replacement](replacement-after-takeovers.md)
- [The cost of planning](planner-cost.md)
- [The cost of a sample](estimate-cost.md)
- [A sample, one MV tree at a time](sample-in-cache.md)
- [The cost of a round's check](check-cost.md)
- [Reuse in the second half of a round](plan-and-check-reuse.md)
- [The cost of frames, offers and dispatches](frames-cost.md)
- [A node's cost outside the envelope loop](fixed-cost.md)
- [A burst of targets](target-bursts.md)
- [Corners in SIMD lanes, and fewer passes over the homes](fleet-cost.md)
- [The cost of operations: memory, start, backup and reads](operations-cost.md)
- [Where the time goes after the envelope and dispatch redesigns](cost-profile.md)
- [The cost of a round under the three rows](round-cost.md)
- [The CPU cost of a cell head](head-cpu.md)
- [The memory of a cell head](head-memory.md)
- [The fixed cost of a node in a large cluster](idle-peers.md)
- [Dispatch latency: from 25 ms to 14 ms](dispatch-latency.md)
- [Transport and driver](transport.md)
- [Accepting and dialling](connection-setup.md)
- [Default process counts and the memory check](process-counts.md)
- [Process tuning and supervision](process-tuning.md)
- [Start-up: kernels and readiness](start-up.md)
- [Compiling kernels on several cores](parallel-compilation.md)
- [Ruvela on one core](one-core.md)
- [What grows in a long run, and one stall](long-runs.md)
- [Simulating 3 million homes in a fraction of a core](fleet-speed.md)
- [Fewer and narrower passes over the homes](fleet-passes.md)
- [The fleet at the limit of memory bandwidth](fleet-bandwidth.md)
- [Auditing 48 three-phase corners in real time](corner-screen.md)
- [What would limit 300 million homes](300-million-homes.md)

## Simulator and audit

- [Details of the simulator](simulator-details.md)
- [A realistic field for 3 million homes](realistic-field.md)
- [A world that differs from the records](true-world.md)
- [Sizing generated networks](generator-sizing.md)
- [Three-phase presets, and compiling 15,000 of their cells](three-phase-presets.md)
- [The audit's exact rules](audit-rules.md)
- [What no envelope can prevent](audit-reference.md)
- [Making the field-side audit hard to pass by accident](field-audit.md)
- [Excursions, ratings and imbalance in the audit](network-audit.md)
- [An audit that the controller cannot bend](load-alone-audit.md)
- [The run-level audit](run-audit.md)
- [Worst-case findings that the audit caused](worst-case-findings.md)
- [What real machines did to the audit](records-on-real-machines.md)
- [Making the three scale failures emerge](flawed-designs.md)

## Checks and results

- [What each check covers](verification.md)
- [Testing the whole system from a seed](simulation-testing.md)
- [Seeds in every kind of grid and field](wider-seeds.md)
- [Failures of P1 and P2 in fresh seeds](safety-seeds.md)
- [Checking the promises from outside](promise-check.md)
- [One scorecard](scorecard.md)
- [Scorecard rows in real conditions](real-condition-rows.md)
- [Stricter checks for the redesign](stricter-checks.md)
- [Review of the checks that changed since 0.2.0](changed-checks.md)
- [Second review of changed checks](changed-checks-after-extensions.md)
- [Second reading of the checks that changed in 0.4.0](changed-checks-0.4.0.md)
- [Checks that changed after the redesign of limits and dispatch](changed-checks-after-the-redesign.md)
- [An hour of live tracking at Ruvela's size](live-hours.md)
- [A town's day in virtual time](virtual-day.md)
- [Results of 0.3.0](results-0.3.0.md)
- [Results of 0.4.0](results-0.4.0.md)
- [Results of 0.5.0](results-0.5.0.md)
