# A reported default beyond the home's ratings was charged in full

**Found by** an independent test of the wire protocol. A home with 3 kW of devices reported a default of 900 kW. Its cell's grant rose to 924 kW, and
an operator's limit was not met.

**Cause.** Defaults were compared only with 1 MW, although the manual says that they are clipped to the rating.

**Fix.** A default is clipped to 100 W above the home's ratings, or above the configured default if that is more, with an alarm. The clipped value
differs from the proper default, so the head sends that again.

**Cost.** 8 bytes a home in its head. If such a home goes offline, and a model then raises its ratings, only the old ratings are charged.

**Test.** `test_default_beyond_the_ratings_is_charged_at_the_ratings_and_sent_again`.
