# Export ratings assumed the transformer's voltage

**Found by** the independent test of the envelopes. Solar homes took a spur to 105% of its current while chargers on its trunk lowered
its voltage. An MV lateral reached 100.5%.

**Cause.** A rating became power at the voltage of the cell's transformer, or of the feeder's source.

**Fix.** Each branch converts at its own least voltage: N, less what the devices that are not below it can import, plus its own rise at
the rating. The lower voltage rows bound that import. Below a regulator, an MV branch converts at the lower limit.

**Cost.** None on the MV feeders `m1` and `p1rdt12732`, with the fix switched off and on.

**Tests.** `tests/envelopes/safety/test_export_ratings.py`, and the two tests of ratings in `test_feeder_losses.py`.
The script's spur carries 93.6% of its current. With idle chargers it carries 87.4%, for 98.2 before, because their ratings count.
