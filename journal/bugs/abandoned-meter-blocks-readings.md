# An abandoned device meter blocked a home's readings

**Found by** an independent test of the [meter rules](gateway-mixes-meters.md), in two forms. The meter had been abandoned under
0.4.0, or its client had returned to an earlier set of mRIDs. The home had no device reading, was never capped, and released no lease.

**Cause.** Only a later declaration replaces a meter. Records of 0.4.0 have no declaration times, and a repeated declaration kept
its first time.

**Fix.** Points without a time are taken as declared in their stored order. Posting a superseded usage point again makes it the newest.

A third form was a tool that declared a set of meters once, while the client kept running. That set is dropped once the older site
meter has outlasted its site meter by two polls. A device meter that posted later than that site meter is not part of it.

**Rejected.** Counting every repeated `POST /mup`: two meters that are declared in turn at each poll would supersede each other for
ever, and a dead one would count as 0 W. So a point's second repetition counts only after two silent polls.

**Cost.** A meter that is already dead at the upgrade, and is not its home's last, is taken for abandoned. 0.4.0 ignored it too.
Any other silent meter that no later declaration supersedes still needs a `DELETE`, as it may belong to a running inverter.

**Tests.** `test_upgrade_replaces_only_abandoned_device_meters`, `test_client_may_return_to_earlier_mrids`,
`test_meters_that_are_declared_at_each_poll_do_not_replace_each_other`,
`test_meters_that_another_tool_declared_once_do_not_hide_the_load`, `test_meter_that_outlasted_a_second_site_meter_is_not_abandoned`.

**Open.** A home's newest device meter, if it came without a site meter and was abandoned, still hides the device power and the load.
`test_device_meter_that_another_tool_declared_alone_does_not_hide_the_load` is expected to fail.
