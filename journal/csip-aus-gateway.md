# The CSIP-AUS gateway

No real device speaks the gateway protocol. Inverters speak IEEE 2030.5, poll every few minutes, and end
their controls by a wall clock. The question was how to carry a lease over that without undercharging it.

## What a client can still follow

A head leases every 4 s, and a client polls every 300 s. The gateway stores only the newest lease, in one
array row per home, and builds a control from it at the poll.

| case | why the charge covers it |
| --- | --- |
| delayed `Envelopes` | the control ends at the token's time plus the duration, rounded down |
| client's clock lags, then it ramps | the charge adds 60 s and 400 s; `setGradW` = 27 ramps in 370 s |
| gateway crashes | the charge never depended on it, and the next boot reports no settled lease |
| the next boot serves a shorter control | the old mRIDs are lost, so it cannot cancel them, and a client may resume one. Such a control releases nothing |
| gateway's system clock steps back | served time is monotonic time plus an offset fixed at the start. Across a restart it is an assumption |
| home moves to another shard | settled ids are reported only to their shard. The first draft sent the old id to the new head |

Storing every control would allow cancellation after a crash, at one durable write per poll. Waiting one
lease after a start costs nothing unless grants are already short, so that was not built.

The design kept all state in memory. That was wrong for registrations: py20305 registers only when it
starts, so a gateway restart would have left it without a device. They and the meter definitions are in
SQLite. py20305 also never sends a connection point, and an open registration would let any
manufacturer's certificate claim any home. `clients.csv` solves both.

## What py20305 0.16 showed

- **An omitted cap stays.** A control without `opModGenLimW` cancelled one with 700 W, and the inverter
  remained at 700 W. Every control and default now has both caps, at 1 MW when there is none.
- **The limit alternated between 5,000 W and the default.** A reading arrives just before the next control,
  and was compared with that control's higher limit, so the home seemed to need no capacity. Readings are
  now compared with the limit at their own time, ramp included. A second cause was a leased home without
  its first reading; it now asks for its rating, and offers nothing.
- It omits `doeModesSupported`, which `envoy-schema` requires. The field is optional here.

`cactus-client` passed 28 of 30 procedures at the first run. Two warned that `deviceCategory` was not echoed.

## Security level 0

From OpenSSL 3.2 the mandated CCM8 suite needs security level 0, which also drops every check of key sizes and
hashes. `clients.csv` pins each certificate, so none could be forged, but a listed RSA-1024 key or a SHA-1
signature of the handshake would pass. `ssl` cannot restrict signature schemes, so the gateway reads the
handshake's messages through its private message callback. Its absence would stop the gateway at the start.

The first version raised from that callback, and its tests showed OpenSSL's error in place of ours: `ssl` only
chains such an exception to its own. "More data is needed" is one of those, so a flight in two segments would
have passed. The refusal is now stored on the connection, and the tests deliver one byte at a time. They pass with
OpenSSL 3.0.19 and 3.6.5.

## Speed

Polls per CPU-second, on a 32-core EPYC with a load average of 20 to 70, so differences below 20% are noise.

| server | full handshake | open connection | open, with a report |
| --- | --- | --- | --- |
| aiohttp's low-level server | 97-120 | 1,770-1,980 | 555-580 |
| with `gc.freeze` | 143 | 1,730 | 480 |
| and without session tickets (not kept: it costs clients their resumption) | 156 | 2,140 | 530 |
| `httptools` protocol, with `gc.freeze` | 146 | 3,560 | 820 |

These runs also paid for one unused handshake per client, which the benchmark no longer makes.

A handshake between memory buffers costs the server 3.4-4.0 ms inside OpenSSL 3.0.19 under that load,
which alone bounds the rate at 250-290 a second. A signature check is only 0.08 ms of it. Omitting the
authority from the client's chain, and GCM instead of CCM8, changed nothing measurable. The goal of 300
is missed there. The same code on conda-forge's Python 3.11 with OpenSSL 3.6.5 serves 420-480, against 120-140 in
alternated runs. That interpreter is also about 30% faster on open connections, so most of the gain is OpenSSL's.
pyOpenSSL would bring a current OpenSSL to every Python, but needs an adapter to the event loop; it was not built.

The documents of a poll are string templates from the start; rendering them with `envoy-schema` was not
timed. Its parser takes about 0.3 ms a document, which is most of a report's cost.
