# The reserve for a load that ends ignored `load_step_kw`

**Found by** `test_leases_hold_while_a_tap_waits[0-8000]`, after [the fix of the weak bus](weak-bus-reserve.md). With
`load_step_kw = 0`, a home with 8 kW of load got an export limit of 39 W instead of 5,511 W, and left 0.026 pu unused.

**Cause.** The reserve that the minimum headroom cannot take covered a start of up to `load_step_kw`, but an end of any size.

**Fix.** It covers up to `load_step_kw` in both directions. The end of a larger load is still in the change bound, as in 0.4.0, where
the minimum headroom can take its reserve.

**Cost.** With the default, only a home with over 12 kW of load has a smaller reserve.
