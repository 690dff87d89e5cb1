# Start-up: kernels and readiness

## Loading kernels

**Problem.** Numba loads or compiles a kernel at its first call, on the event loop. With a warm disk
cache, the first `town` dispatch took 45 and 55 ms against about 10 ms for later ones. With a cold
cache every process compiles the same kernels, and a node that compiles sends no heartbeats.

Each node and fleet process now runs the production code on a ten-home grid before it serves. The
launcher runs the same functions first, so that each kernel is compiled once.

| step, one run each | time |
| --- | --- |
| cold, in one process: model kernels, control kernels, fleet kernels | 22 + 7 + 16 s |
| cold, in the launcher's two stages; a later commit, on 4 contended cores | 61 s |
| warm, running the stages anyway | 4.2 s |
| warm, comparing a stamp of the sources' modification times | 0.012 s |

The two cold figures are not comparable. Both later jobs need the model kernels, so running them in
parallel can save at most the 7 s of the shorter one. The stamp is the larger gain.

Two wrong guesses:

- One lease round and one dispatch do not reach every kernel. Listing the dispatchers without a
  signature showed that the ledger's scaling kernel needs a round that does not fit.
- One warm-up grid is not enough, because record types depend on the phase count. On a 114-home
  three-phase network `up` was still not ready after 25 s: each new head stalled in the compiler and
  lost its groups. The warm-up grid now has the phase count of the real one.

## When a cluster is ready

"Every home holds a lease" was too early. A head that started before its gateway asked for a grant
with no telemetry, got the default, and leased that. Its homes needed two more rounds to reach their
envelopes (1.0, 1.9, then 2.3 MW on one shard), so an infeasible first target was off target: -10.4
of a feasible -11.5 MW on 3,000 homes, and -11,362 of -11,605 MW on Ruvela.

Waiting in the launcher for the capacity to settle would add a 4 s round to every start, and was not
built. Instead a new cluster's head asks for no grant until it has telemetry.
`scenarios/infeasible-targets.toml` went from 7 to 8 of 8 intervals on target.
