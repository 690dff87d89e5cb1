# Late requests undid newer ones, and reads omitted confirmed ones

**Found by** independent tests of the core, and of the first fixes to the API.

| how it showed | cause | fix |
| --- | --- | --- |
| A target that had waited 32 s in a paused node replaced a stop. | The first fix looked for a closed connection, but a node reads a request before the close behind it. | A request is dated from the start of a gap in the node's event loop, if it is read within 1 s after one. A write does not start more than `request_timeout_s` after its date. |
| A delayed lift got 409, was sent again, and deleted a newer limit. | The client retried whenever the table had changed. | It retries only if the name was absent before and after, which is when another limit's lift conflicts. |
| `/v1/operations` lacked four confirmed derates for up to 5 s after a quorum returned. | Their records waited in the node's queue. | A list waits for that queue, or gets 503 after 3 s. |
| A deposed head gave the old factor for up to 1 s after a confirmed derate. | It did not confirm its leadership for that read. | It does. |

**Cost.** After a pause of over 3.5 s, a node refuses writes for 1 s, with no effect. A feeder's view needs a quorum.

**Not covered.** A request that the network delays, before any node has it, is dated by its arrival. `client_sequence`,
`rating_version` and `read_version` protect against that, and the Python client sends them.

**Test.** `tests/api/test_late_requests.py`.
