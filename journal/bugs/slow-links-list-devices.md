# Slow field links got healthy devices listed as unresponsive

**Found by** an independent test of dispatch: with 10 s of delay for 110 s, 226 of 2,300 healthy devices were listed (192 in 0.4.0).

**Cause.** A setpoint's 12 s count from its home's last request. On a link with over about 5 s of delay, it expires before the next one
arrives, or before it arrives itself. The device rightly stays at its baseline, and `_count_misses` counted that as a miss. Every
listed home had readings over 9 s old.

**Fix.** A miss counts only if the home has acknowledged the newest setpoints, or its reading is at most the validity less one interval
old (8 s). An acknowledgement alone is too strict a condition: in the realistic field, 57% of the answers miss the gateway's timeout.

**Cost.** A device that is unresponsive and also behind such a link is listed only when the link recovers. Devices listed on 3,000 homes
after 145 s, with slow links for 110 s:

| delay | unresponsive devices | before | after |
| --- | --- | --- | --- |
| 7 s | none | 8 | 1 |
| 10 s | none | 441 | 1 |
| 14 s | none | 474 | 1 |
| none | 10% | 259 | 259 |
| 5 s | 10% | 263 | 258 |

**Test:** `test_slow_field_links_get_no_healthy_device_listed`.
