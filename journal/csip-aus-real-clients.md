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

## Reading mRIDs

Every installation of that client derives the same reading mRIDs, so the second one got 403. Scoping them by device
fails step 6 of procedure S-ALL-05, which adds another client's mRID to an existing usage point and expects a refusal;
the other 29 procedures pass. Refusing only such additions would pass both, until a client's update added one reading
to every installation. A client can reach only its own devices either way, so the procedure is left failing.
