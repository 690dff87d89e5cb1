# Making the field-side audit hard to pass by accident

## The worst case of held envelopes

Actual voltages rarely come near a limit. On the `city` preset (seed 7), with envelopes from the real
allocation, they spanned 0.998 to 1.087 pu over five times of day. An allocation that grants too much
would go unnoticed, so the audit also solves corners of the box, in AC. A linear bound would have been
cheaper, but it would repeat the control system's model and share its errors.

The export corner is unambiguous, and reached 1.0987 pu. The import corner needs a load, and the
planning bound is not a physical state: it allows 8.9 kW for any one home, but 2.2 kW each for 200.

| load in the import corner | lowest voltage | unseen margin above 0.94 pu |
| --- | --- | --- |
| the feeder's bound, spread evenly (eded58e) | 0.957 | 0.017 |
| the bound's increments, largest at each cell's weakest homes | 0.944 | 0.004 |

The bound is concave, so giving the k-th home `B(k) - B(k - 1)` respects it for every subset. Doing
that in all cells at once would exceed the *feeder's* bound and raise false alarms. Checking one cell
per round would find a fault only after about 17 rounds. So all cells are loaded, and each has the
excess injected back at its MV terminal.

With three phases, all-export and all-import are not the worst cases: in the test network, corners
with one end per phase are worse by over 0.01 pu on both sides. On nine CSIRO networks, Melbourne's and
SimBench's rural grid, the corners stayed within 0.9437 to 1.1000 pu. Three networks were at 1.1000,
which the solver's error of 0.0001 pu could have turned into a false violation. Corners now converge ten
times further than the physics.

A lossy link delivers one round in several passes. The audit checks their elementwise maximum once,
which covers every state in between. It never merges two rounds, because capacity can
legitimately move from one home to another between them.

## Lease checks

The checker is told only which homes accepted a frame. It derives limits and deadlines from the frame,
for the slowest permitted clock, and compares them with real device power. Predicting *acceptance*
as well was rejected: a home may refuse a frame for reasons that the audit cannot see, such as an older
token of its own, and then correctly keeps its previous lease.

## The uncertain range

The first version spanned each cut-off home's baseline, its last confirmed setpoints and its present
fall to the default. Reading the head's estimate showed two cases in which that would fail a correct head:

- A home forgets its envelope 5 minutes after its lapse. The head cannot know the time of the lapse, so
  it keeps compensating for some seconds more. With 3% of `town` offline that is 1.6 MW, against a
  tolerance of 0.16 MW for an 8 MW target.
- Setpoints sent just after a cut never arrive, but the head cannot know that.

The range now includes the fallback as it was at the cut and the last setpoints sent, each for as long
as a head could believe in it. A test checks that the range shrinks to zero afterwards.

## A wrong guess about seeds

A test compared the vehicles of a run started at noon with those of a run started at midnight, and
found 22 kWh of required energy against 31. The guess was rounding in the physics step. The cause was
the batteries' beta distribution, whose rejection sampling consumed a number of random values that
depended on the start time, and so changed every vehicle drawn after it.
