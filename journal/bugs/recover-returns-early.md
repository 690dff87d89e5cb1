# `recover` returned before the recovery of a group that restarts empty

**Found by** the author of [an earlier fix](recovery-after-upgrade.md), on real processes: the command exited with 0 about 50 s
before the groups had heads.

**Cause.** Such a group is `waiting` until one of its nodes announces the new empty replica, up to 0.5 s after the request. The command
waited only while a group was `recovering` or `electing`, and its first poll showed neither.

**Fix.** It polls while a group is `waiting` too, until 50 polls in a row (10 s) have shown no `recovering` group.

**Cost.** If a group needs replacement nodes, the command returns up to 10 s later. It still exits with 0, and prints that group as `waiting`.

**Tests.** `test_command_waits_for_a_recovery_that_the_first_polls_do_not_show`, `test_command_ends_while_a_group_waits_for_replacement_nodes`.
