# A long virtual run stopped with a false rollback

**Found by** a search for errors of `/v1/capacity`. `cellvpp simulate --virtual-time` with 3,000 homes, seed 3 and 7,200 s from 16:00 ended
with a `RollbackError`.

**Cause.** Each tick raises the lower bound on a peer's clock by 0.3 `heartbeat_s`, even if that peer's heartbeat arrived an instant
earlier. The tolerance was 1 s, so a `heartbeat_s` above 3.3 s could exceed it. Runs of over an hour with ideal devices use 4 s.

**Fix.** The tolerance includes one tick's advance. That run now completes.

**Cost.** At the default `heartbeat_s`, a stopped clock is detected from 1.015 s instead of 1 s.

**Test:** `test_tick_just_after_a_heartbeat_is_no_rollback_with_a_long_heartbeat_interval`.
