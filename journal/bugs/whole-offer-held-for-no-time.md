# A target at the whole offer could be held for 0 s

**Found by** an independent test of the console. A report gave `exhaustion_s` of 0 for 119.6 MW, of which 119.1 MW could
be held for 5 minutes.

**Cause.** The capacity curve was inverted exactly, so any decline exhausted the whole offer at once.

**Fix.** A power counts as held until the offer is 1% below it, which is half of the console's "On target" tolerance.

**Cost.** `exhaustion_s` is longer for every target, by the time in which the offer falls 1%.

**Test.** `test_whole_offer_that_declines_slowly_lasts_until_it_is_one_percent_lower`.
