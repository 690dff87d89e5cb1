# A tap that devices moved made room for more of the same

**Found by** the independent test of the envelopes. Behind a regulator, import grew from 0.6 to 1.4 MW while the tap rose six steps, and
the dispatch's end gave 1.138 pu. Export did the reverse, and gave 0.927 pu.

**Cause.** N kept the present tap, and no row bounded import by the upper limit. Only studies counted a tap's swing, on every bus above
the regulator too.

**Fix.** The MV sweeps add a tap's possible move to the rows of its zone (`tap_rows`), and a state loses or gains the part that the tap has
already made (`tap_room`). Leases, model changes, forecasts and studies share that, and `cover_tap_changes` is gone.
[Taps in the rows](../taps-in-the-rows.md) has the options and the cost.

**Tests.** `tests/envelopes/safety/test_tap_rows.py`. The two scripts give 1.072 and 0.971 pu.
