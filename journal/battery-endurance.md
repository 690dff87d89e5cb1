# Capacity over a horizon, and chargers below 6 A

Offers stated only instantaneous power. Each cell head now integrates a pro rata hold on up to 512 of its
batteries, and adds the power that lasts for six horizons to its offers. Solar, load and EV demand count as
constant. No other estimator was tried.

The goal of 10% is missed. Holds of 90% of the stated capacity (600 homes, ideal field, one seed):

| start | direction | horizon | held for |
| --- | --- | --- | --- |
| 03:00 | up | 300 s, 1,200 s | all of it |
| 19:00 | up | 1,800 s | all of it |
| 12:00 | down | 1,800 s | all of it |
| 12:00 | up | 1,800 s | 1,310 s |
| 19:00 | up | 7,200 s | 5,710 s |
| 12:00 | down | 7,200 s | 5,100 s |

Holds of 110% failed, except that of 1,200 s, so that estimate is over 10% too low. The probable cause of the
short holds is the change of solar and load, which needs a forecast.

In closed loop, EV setpoints below 6 A are pooled in each cell, in an order that is drawn every 300 s. The same
pooling of import limits failed on four chargers behind a 7.5 kVA service: one got 2,079 W for about 100 s, and
then all stayed at their 415 W default. The cause was not found, so envelopes are not pooled.
