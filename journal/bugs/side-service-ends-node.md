# A failure outside replicated state ended a node

**Found by** an independent review of what can end a node. The driver stops for any exception of any service.

| trigger | fix |
| --- | --- |
| The model cleanup cannot list its directory. | It logs that, and runs again in an hour. |
| A history process writes something that is no message. Text was read as a length of over 500 MB, and history hung instead. | The length is bounded, and the process is replaced. |
| A handshake raises anything but `OSError`. | Only its connection closes. |
| A stray `node-0.copy.records` is among the audit records. | Only `NAME.DIGITS.records` is a segment. |
| A NumPy scalar in a log entry was encoded as an array, which no replica could apply. No code was found that does so. | It is encoded as a number. |
| The disk is full when `up` rotates a log. | The log is truncated without a copy. |

**Not changed.** An exception in a head's timer, task or write still stops the node. The head shares its ledgers with that work, so it
may have broken an invariant, and no input is known to cause one. Every required power in a report is converted from an integer, so none
can be NaN.

**Cost.** None in time. A full disk loses up to one rotation of a log.

**Tests.** `test_failed_model_cleanup_is_repeated`, `tests/history/test_pipe.py`, `tests/runtime/transport/test_acceptor.py`,
`test_stray_file_beside_the_segments_is_ignored`, `tests/control/test_encoding.py`,
`test_log_is_truncated_even_if_its_copy_cannot_be_written`.
