# A cap that is fetched with a higher limit curtails too much

**Found by** seed 731052, in which one home missed its cap's change by 0.5 kW. That seed now passes, by its timing alone.

**Cause.** `CapDispatch.add_caps` chooses a round's caps from the powers under the previous round's limits. A cap is an absolute power, so whatever the
new limit adds to the baseline is curtailed too, until the home's next poll.

**Measured** on 60 polled homes that all poll in every round, as an operator limit ends: -58 and then -37 kW for a target of -30.

**Open.** Caps would need the offers under the limits of their own round, which are computed only after it is sent. That was not tried.

**Test:** `test_caps_make_their_change_under_the_limits_of_their_own_round`, an expected failure.
