# Everyone could read the logs of `cellvpp up`

**Found by** an independent test of the API.

**Cause.** They were created with mode 0644, although errors in them can name homes.

**Fix.** New, existing and rotated logs get mode 0600. There is no cost.

**Test.** `test_only_the_owner_can_read_new_old_and_rotated_logs`.
