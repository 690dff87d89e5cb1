# Three sites on separate machines

## The question

Does a large three-phase cluster keep its tracking across three sites with 60 ms between them, through a power loss and a site's loss at peak load?
One machine cannot answer that. Its 32 cores do not carry the load, its processes share one memory bus and one disk, a killed process loses no unsynced write,
and loopback has no bandwidth-delay product for frames of several megabytes.
