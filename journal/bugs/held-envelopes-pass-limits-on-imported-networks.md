# Held envelopes slightly pass a limit on two imported networks

**Found by** `cellvpp seeds --first 98000000 --count 400 --resources --variants`. Both findings are of the worst case of the held envelopes.

| seed | finding | circumstances |
| --- | --- | --- |
| 98000081 | a phase of a branch at 100.4% of its rating, where load alone is at 99.7% | a model change that moves cells is being prepared |
| 98000165 | 1.0716 pu for a limit of 1.07, where load alone gives 1.0298 | fixed curves, and the first round after a change of timing activates |

**Open.** The causes are not traced.

**Expected failure:** `test_held_envelopes_keep_the_limits_of_an_imported_network`.
