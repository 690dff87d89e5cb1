# A true reading beside silent homes was ignored

**Found by** the independent test of the envelopes.

**Symptom.** The only meter of a spur with 20 silent homes reported 0.934 pu in every round, while chargers on the trunk kept 36 kW.

**Cause.** Any two working meters more than 0.02 pu away contradicted a reading, whatever load lay between them.

**Fix.** A meter is a witness only if the gap also exceeds what unread power can cause on the path between the two. That counts twice each unread home's reserve and one home's load bound,
because a few homes may exceed their shares. A confirmed outlier now also marks its cell's excursion.

**Rejected.** A wider threshold for outliers. A frozen false meter would then count in full at once, instead of staying unconfirmed.

**Cost.** A false meter that is alone behind unread load restricts its cell until it is repaired.

**Tests.** `tests/envelopes/safety/test_unread_gaps.py`.
