# Validating what gateways send

## Problem

Version 0.2.0 checked only the lengths of a frame's arrays, and its seeds had one gateway. These are its
results with one field altered, in virtual time (`tests/control/cell/test_validation.py`):

| a gateway | 0.2.0 | now |
| --- | --- | --- |
| reports a 22 kW charger and an 11.5 kW battery | an import limit of -32,036 W | the ratings, at most 32,000 W |
| reports 15 kW from 5 kW of solar | granted 15 kW | 5 kW, and an alarm |
| reports "settled" on a lease id that was never issued | the cell's charge falls from 32.8 to 12 kW | no release |
| confirms -32,767 W for one home | -52 kW delivered for a target of -20 kW | that home has not answered |
| meters 1 GW in one cell | `metered_mw` is 999.99 | that cell has no reading |
| sends its meter reading early | the other gateways' readings are lost | the early reading is dropped |
| reconnects 5 times a second and never answers | the other gateways' homes lapse | they keep their leases |
| reconnects 5 times a second and answers | 105 logged rounds in 20 s | at most 15 |
| has homes that refuse every lease | all count as leased | they count as lapsed, and offer nothing |

The false release and the early reading had not been reported. They came from going through every field
and asking what reads it.

## What to do with a bad value

- **Close the connection,** as 0.2.0 did for a wrong length. Only the head's node sees the frame, so only it
  loses the gateway, the head moves, and the fault follows. Such a frame is now dropped with an alarm.
- **Treat the home as offline.** Simple, but an inverter 2% above its nameplate would lose its lease. It is
  kept for a status or a voltage that means nothing, because a voltage acts on the neighbours' limits.
- **Clip to the rating.** Chosen for requests and energy. It is wrong for confirmations and meter readings,
  where a clipped value would be reported as fact, so those become unknown.

The checks are NumPy comparisons against bounds that every replica builds in advance. For one shard of
250,000 homes, in three alternating runs on a busy machine:

| handling one frame | 0.2.0 | now |
| --- | --- | --- |
| telemetry, every 4 s | 0.27 to 0.28 ms | 1.5 to 2.9 ms |
| telemetry with every device out of range | 0.27 to 0.31 ms | 6.1 to 10.5 ms |
| an acknowledgement, before it is summed | 0.002 ms | 0.07 to 0.11 ms |

Only the last is on a dispatch's path, so there is no kernel.

## A head that follows a faulty gateway

Keeping the connection open does not end the kind of fault: a gateway can also crash its connection to
whichever node polls it. With a 1 s redial, 0.2.0 went through 26 epochs in 16 s.

- **Wait longer before each hand-off.** Not built: a link that really fails at one node would keep the head
  there until leases lapse.
- **Hold a flapping link down** for 30 s, 5 minutes, then an hour. Every replica soon costs the same, and the
  head stopped moving within 14 s. My first version gave a held link the same cost as a dead one, which
  would have trapped the head on a node that then lost the gateway for good. A flap now costs half.

## When a lease counts as held

Counts come from telemetry alone. Offers do not wait for it: a returning home uses its new envelope at once,
so a plan that still took it for lapsed would overshoot. A home stops offering if it reports no lease over 2 s
after it was sent one. A gateway is polled again after 0.5 s if over 1% of its homes have yet to confirm, so
a new cluster is ready after 0.51 s, against 0.26 s before, instead of after the next periodic poll.

## Several gateways in the seeds

Splitting one simulated gateway's frames at the network would have given every part the same tokens and
acknowledgements. Each part is instead a whole simulated gateway, to which the other parts' homes are offline.
