# Reports lost polled homes' caps during an outage

**Found by** an independent test of the console's Stop. With the CSIP-AUS gateway killed, `polled_mw` fell to 0 within 7 s
while four inverters kept caps of 16 kW. The console no longer named the caps, and would end its zero targets, and with them the
direct homes' offset, 60 s later.

**Causes.**

1. `polled_mw` is a part of `delivered_mw`, so it rightly omits unreachable and unverified homes. The console read it as all caps.
2. A cell head assumed that a silent gateway's homes keep exactly the caps that it last reported. If the gateway is only cut off, they
   fetch its last caps, and later none.
3. A new cell head knew of no cap until the gateway answered.
4. The dispatcher dropped an unreachable shard's caps from the range after one poll interval, although a home that cannot poll keeps
   its cap until its lease ends. With shard and gateway cut off, nothing else held them.

**Fix.** Offers, both digests and reports have the change from every cap that may be in force (`capped_mw`), and the console's Stop
uses it. `caps/outages.py` bounds what a silent gateway's homes hold. A new cell head has the logged caps in its range, and
[offsets them](failover-hides-cap-overshoot.md).

**Cost.** The range is wider by the caps for up to one polled lease. A cell head logs its digest whenever its caps move by 2%.

**Tests:** `tests/control/cell/caps/test_outages.py`.
