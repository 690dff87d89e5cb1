# Upgrading from 0.3.0

Node messages, log entries and compiled bundles changed in 0.4.0. The gateway frames only gained and lost optional fields.

| question | chosen | rejected |
| --- | --- | --- |
| mixed releases | Nodes speak version 3 to each other and 2 to gateways. 0.3.0's own check then names the cause. | One version for both would stop every real gateway. A changed fingerprint would be reported as a wrong cluster file. |
| a downgrade | The log's identity gets format 3, which 0.3.0 refuses. | Leaving it: 0.3.0 cannot read the new grant entries. |
| cold kernels | `migrate` compiles them while the old nodes run. A three-phase cluster was down for 8 s. | Compiling at the first start: 82 s, with part of the kernels cached. |
| old bundles | They are compiled again on load, and `model apply` stores the result. | Only the first: 2.7 s per 100,000 three-phase homes at every start. `apply` said "Nothing differs". |
| the study's import path | The package lives at the documented `cellvpp.envelopes.study`. | `cellvpp.study`, which broke programs and gave users nothing. |

## How it was checked

`python -m checks.upgrade` keeps 0.3.0's fleet running through the upgrade, so its homes hold the old leases and defaults.

0.3.0 was also stopped at a random time in each of its seeds 0 to 149, 49 of them during a model change, and both releases
resumed from those disks. Reports, limits, derates and model versions agreed in all, and no fewer homes held a lease. The
downward capacity after 70 s was at least 0.92 of 0.3.0's, with a median of 1.04.

## Findings that were not the upgrade's

- Eight false reports followed a restart of the simulated fleet. It starts with 3% of its homes offline and takes their
  defaults as their baseline, while reports count their lapse for 300 s. The check now waits that out.
- Twelve headroom violations came from the audit, which kept an earlier run's start-up records and dropped the rest.
