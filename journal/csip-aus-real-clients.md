# What a second CSIP-AUS client showed

**Problem.** The gateway had met only py20305, which applies a limit at once and posts instantaneous readings.
open-dynamic-export ramps each limit in software and posts 5-minute averages. Under steady sun its limit went
5000, 1500, 5000, 2623, 5000, 3785 W, it never reached a generation cap, and its longest ramp took 489 s where 460 s
were charged. The rules below come from reading its ramp code; they are tested against a model of it, not the client.

## A ramp is not a lack of sun

| compare a reading with | verdict |
| --- | --- |
| the ramped limit at the end of its period | the old rule. An average over a ramp is below that, so the home asked for less |
| the mean of the ramped limit | exact only if the client's ramp is known, and it may be faster or skipped |
| **the lowest limit in its period** | chosen. Below it, only the sun can have limited the home. Above it, the home asks for its rating, which costs at most one poll of unused headroom |

A full ramp (400 s) outlasts a poll (300 s), so a control starts from where the previous ramp had got to, and not
from the previous limit.

## Ramps scale with the inverter

`setGradW` is a fraction of `setMaxW`, and applies to the limit's value, not to the power. So 1 MW for "no cap" took
20 hours to come down at 13.5 W/s, and 6.6 kW of limit on a 5 kW inverter took 489 s. Charging each home its own ramp
would put a settle time per home into the ledger. Instead the gateway raises `setGradW` by the ratio of the largest
limit to `setMaxW`, which it stores with the registration. Until a client has sent it, half the registered panels stand in.
A ramp then fits `settle_s` (`test_ramp_over_the_registered_power_fits_settle_s_on_a_smaller_inverter`) if no limit exceeds the
installed power (`test_no_limit_exceeds_the_installed_power_that_a_ramp_spans`). The original case now passes against
the client's formula (`test_limit_of_6600_w_on_a_5000_w_inverter_ramps_to_zero_within_settle_s`). The client itself has not been run since.

## Reading mRIDs

Every installation of that client derives the same reading mRIDs, so the second one got 403. Scoping them by device
fails step 6 of procedure S-ALL-05, which adds another client's mRID to an existing usage point and expects a refusal;
the other 29 procedures passed. Refusing every such addition would pass both, until a client's update added one reading
to every installation.

That step is narrower than an addition: it gives a reading type that the usage point already has a second mRID. The gateway
now refuses only that, and only if another device uses the mRID. All 30 procedures pass. It [accepts the change](bugs/shared-mrids-refused.md)
if the mRID is already shared, or its other user changed to it too.

## Requests per poll

That client posts each reading separately, and makes 43 requests a poll. `python -m benchmarks.csip_aus_polls` has a
workload of that size; its mix of requests is ours, not a recording. Polls per CPU-second of the server, three runs each:

| connection | OpenSSL | 3 requests | 6, with a report | 43 |
| --- | --- | --- | --- | --- |
| full handshake | 3.0.19 | 154-233 | 112-169 | 66-87 |
| open | 3.0.19 | 4,110-6,680 | 956-989 | 103-121 |
| full handshake | 3.6.5 | 440-451 | 278-287 | 63-68 |
| open | 3.6.5 | 4,140-4,310 | 744-825 | 77-80 |

The first two rows are Python 3.11 on an idle machine with 8 cores. The others are conda-forge's Python 3.12 on 32 cores with a
load average of 25. At 43 requests and 300 s, a core serves about 20,000 homes instead of 90,000.
