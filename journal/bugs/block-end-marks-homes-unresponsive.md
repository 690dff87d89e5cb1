# A second block overshot by 30%, and no report showed it

**Found by** the independent record of clients' requests.

**Cause.** A reading was judged by the terms of two instants, 0.9 and 0.1 poll intervals before it. A home that polled just after a block's end showed its baseline, and was verified as ignoring terms.
That also lowered the expected response of all unverified homes, so direct homes delivered their part again.

**Fix.** A reading verifies a home only if its terms cover the whole time from 0.9 intervals before it until just after it. That also excludes a gap between two blocks.

**Test.** `test_reading_that_its_terms_do_not_cover_verifies_nothing`.
