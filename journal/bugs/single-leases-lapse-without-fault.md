# Twelve leases lapsed in an hour without a fault

**Found by** a [live hour](../live-hours.md) of 3 million homes, 70% of them polled.

**Not reproduced.** They were single homes, so the suspect was a race between a home's own outage and its renewal. Five virtual runs of 3,000 homes kept 30% of them
offline, for a mean of 5 to 80 s, with polls every 20 to 300 s. They had 21,872 lapses of offline homes, and none of an online one.
The live hour was not repeated, and virtual time has none of its delays.

**Test:** `test_no_online_home_lapses_while_others_keep_losing_their_links`, which passes.

**Cost.** None, because no fix is in the product.

**A second attempt** loaded the nodes and the fleet to 80%, with polls every 20 s. It lapsed 22 leases that counted as unforced. Each one traced was of a polled home that had
missed one poll: its lease of 44 s leaves 4 s for the age of its round. The default of 660 s for polls every 300 s leaves 60 s, so that does not explain the live hour.
