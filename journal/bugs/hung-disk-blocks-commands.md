# A node's hung disk blocked operator commands

**Found by** reading the code, after an independent review listed the side services that can end a node.

**Cause.** A node stores a command's record before it runs it, and waited for that write without a timeout. The client then reported an
unknown outcome, and tried no other node. A record that could not be deleted turned a completed command into an unknown one, or ended
the node.

**Fix.** Each write of a record has a timeout of 2 s. If the first write times out, the command gets 503 with no effect, and the client
goes to another node. The write may still complete, so the command is logged as refused. A failed deletion is only logged: the log ignores
a repeated record.

**Measured** on three real nodes, with `fsync` blocked on the first. Before, the first three of six `limit set` failed after 4 s. After, all six
succeeded, in at most 2.4 s.

**Cost.** A command takes 2 s longer for each such node that it tries, and each attempt is in the operator log. It is refused if every node needs over 2 s to write one file.

**Tests.** `test_command_leaves_a_node_whose_disk_hangs_and_is_logged_as_refused`,
`test_record_that_cannot_be_deleted_fails_neither_command_nor_node`.
