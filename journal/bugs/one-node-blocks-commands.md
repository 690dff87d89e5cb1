# One faulty node blocked operators' commands

**Found by** independent tests of the log, the API and the libraries.

| how it showed | cause | fix |
| --- | --- | --- |
| With the first node cut off, or its disk full, no limit or derate could be set. | The client sent each command to the first node that gave a status. A full disk was an unhandled error. | A full disk gives 503 with no effect. After such an answer the client tries the next node, for up to its timeout. |
| One flipped bit in `operations/` stopped a node at every start. | Its records were decoded with no handling of errors. | A record that cannot be read is logged by name, and kept. |
| `model apply` hung when a node stalled during an upload. | aiohttp starts its read timeout only after it has written the body. | A large body is sent in chunks, and each restarts a timeout. |

**Cost.** A command that moves on has a `refused` record from the first node too.

**Not covered.** Records have no checksum, so damage that leaves valid JSON is not noticed.

**Test.** `tests/api/test_faulty_node.py`.
