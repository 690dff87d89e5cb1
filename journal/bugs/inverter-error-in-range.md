# The range counted one standard deviation of the inverters' error

Found by seeds 8707609 and 8707595. Meters showed the target, but the true change was steadily about 1 kW from it, and outside the range.

**Cause.** A curtailed inverter misjudges its available power, which no meter shows. Each shard allowed one standard deviation of that, in
a range meant for 99.9%.

**Fix.** While solar is curtailed, each shard allows its part of the whole plant's 99.9% quantile. The shards' margins add, so a plant of
11 or more equal shards already had that much, and does not change.

**Cost.** This term of a one-shard plant's range grows by a factor of 3.29.

**Test.** `tests/control/cell/tracking/test_observer.py`.
