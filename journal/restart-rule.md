# The restart rule

**Problem.** A restarted node cannot tell an intact disk from an old one. The starting design made it
a new incarnation, a learner "until a committed membership change has replaced its old self". If a
majority restarted, all replicas were to "meet, stop serving the old membership, and form a new one
from the most advanced log". None of this had been checked.

## Correction 1: the replacement must be two changes

Read as one change, {A, B, C} to {A, B', C}, the rule is unsafe: {B, C} and {A, B'} are both
majorities and do not intersect. It looks harmless because B is dead, but B's vote and
acknowledgement were counted before it died. I found this on paper, and the search confirms it in six
steps (`test_replacing_an_incarnation_in_one_step_is_unsafe`): B campaigns; B and C commit in term 2;
B restarts empty; the deposed leader A catches it up; A swaps B for B'; A and B' commit another entry
at the same index.

| option | verdict |
| --- | --- |
| one swap | unsafe |
| joint consensus | safe, but puts a second quorum rule on every commit; not built |
| remove the old incarnation, then add the new | chosen: two ordinary single-voter changes, one tick (50 ms) apart |

## Correction 2: the voters must not shrink too far

I guessed that removing a dead voter is always free. Fuzz seed 1684, 1 of the first 2,600, lost a
commit. Node 1 restarted and was removed, then went down before it was added. Node 2 restarted and was
removed too. Node 0, now the only voter, committed alone and then lost its disk. A removal now leaves
at least half of the nodes as voters, and a quorum is at least half of the nodes (2158e6f). Otherwise
the group re-forms.

## The meeting is a unanimous election

I planned a separate protocol (freeze, collect logs, choose, install). It would need a durable frozen
flag and a rule for a coordinator that dies. An election with a quorum of *all* does the same with the
existing messages: the vote rule picks the most advanced log, and the term rule keeps epochs increasing.

- The request names each voter's incarnation before any vote is cast. Otherwise a node could help the
  old membership commit, restart empty, and then answer the delayed request.
- The first configuration commits on all nodes. That is what stops the old membership, and it makes a
  needless re-formation harmless, so the failure detector is no part of safety.
- First boot is the same case with empty logs.
- The vote is not stored at all. A process never votes in the term that it read from disk.

## Correction 3: a learner must be able to start the meeting

Seeds 1362 and 1991 never healed. The leader appended "add C'" and restarted. In its log the live B and
C' were a majority, so it waited for them. In their logs they were not, so they tried to re-form, and it
refused their shorter logs. A learner that sees no leader for 3 election timeouts now re-forms the
group itself (2158e6f).

## Correction 4: moved groups need tombstones

After a group moves from {A, B, C} to {D, E, F}, the first three hold nothing, which looks like first
boot. A dropped replica therefore leaves the position of its removal, and never votes for a shorter
log. What remains: if *all* former nodes lose their disks and are cut off from the present leader, they
form an empty group. Its lower epoch is refused by every holder that has seen a higher one.

## Evidence

After the fixes, fuzz seeds 0 to 4,799 pass. The first 200 had passed before them too, so a quick
subset alone would have shown nothing; both bugs now have directed tests.

The search runs the real `Replica`, so no separate model can drift from it. Process states are interned
and their transitions memoised. Resetting followers' commit indices and superseded match indices cut
the smallest case from 5,192 states to 1,777 (measured together with correction 2). With 5 replicas
and more than one restart, the restarts must come before any campaign or reconfiguration to finish at
all: 5.5 million states in 365 s for a restart of all five. The bounds are below.
The search checks safety only, and I ran the larger bounds only after correction 2.

With sealing and the log marker added, the search finds no violation within these bounds:

| name | replicas | campaigns | restarts | damaged disks | also | states |
| --- | --- | --- | --- | --- | --- | --- |
| `three-restarts` | 3 | 1 | 3 | 1 | | 148,318 |
| `three-campaigns` | 3 | 2 | 2 | 1 | | 393,683 |
| `three-all` | 3 | 2 | 3 | 1 | a command; restarts come first | 224,831 |
| `three-unsynced` | 3 | 1 | 1 | 1 | a command; the head's fsync is its own step | 50,150 |
| `three-first-boot` | 3 | 2 | 1 | 1 | from empty disks | 10,092 |
| `three-moving` | 3 | 1 | 1 | 1 | a replica moves to a fourth node | 377,010 |
| `three-sealing` | 3 | 2 | 1 | 1 | the group is sealed | 132,830 |
| `three-unsealing` | 3 | 2 | 2 | 1 | from a sealed group | 815,793 |
| `three-seal-cycle` | 3 | 1 | 2 | 1 | sealed and unsealed, up to 8 entries | 705,281 |
| `three-marker` | 3 | 2 | 2 | 1 | an intact disk may keep its incarnation | 525,858 |
| `three-marker-unsynced` | 3 | 2 | 1 | 0 | the same; a command; the head's fsync is its own step | 732,357 |
| `three-marker-sealing` | 3 | 1 | 2 | 1 | an intact disk may keep its incarnation; the group is sealed | 349,334 |
| `three-moving-sealing` | 3 | 1 | 1 | 1 | a replica moves, and the group is sealed without its new node | 1,380,197 |
| `four-sealing` | 4 | 1 | 2 | 1 | the group is sealed with a spare voter | 1,345,084 |
| `four-unsealing` | 4 | 1 | 2 | 1 | from such a group | 550,545 |
| `four-campaigns` | 4 | 2 | 1 | 1 | from such a group | 2,653,098 |
| `five-spare-sealing` | 5 | 1 | 1 | 1 | the group is sealed with a spare voter | 550,810 |
| `five-spare-unsealing` | 5 | 1 | 2 | 2 | from such a group | 6,863,625 |
| `five-sealing` | 5 | 1 | 1 | 1 | the group is sealed | 4,295,844 |
| `five-unsealing` | 5 | 1 | 2 | 2 | from a sealed group | 10,056,835 |
| `five-one` | 5 | 1 | 1 | 1 | | 72,052 |
| `five-minority` | 5 | 1 | 2 | 2 | restarts come first | 809,614 |
| `five-majority` | 5 | 1 | 3 | 2 | restarts come first | 1,751,924 |
| `five-all` | 5 | 1 | 5 | 2 | restarts come first | 5,490,230 |
