# A CSIP-AUS standard deviation was read as power

**Found by** an independent test of CSIP-AUS clients. A site meter posted an average of 6,000 W and a deviation of 40 W, and the
load showed as 1,040 W instead of 7,000 W.

**Cause.** Only the minimum and the maximum were excluded among the values of `dataQualifier`.

**Fix.** Only no qualifier, average and normal are accepted. A stored reading type has no qualifier, so it changes when its client
declares it again.

**Test.** `test_only_plain_and_average_readings_are_powers`.

**Cost.** A reading type with any other qualifier is ignored.
