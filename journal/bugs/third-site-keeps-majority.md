# A site kept a majority after a host had moved to a third one

**Found by** the independent test of the operator's tools. After `grow` and `drain`, the loss of one of three sites stopped the dispatcher.

**Cause.** The target placement starts from the first one, and replaced a member only by a new node. If the new node had already filled the drained one's place, two replicas stayed in one site.

**Fix.** A member that shares a site or a host moves to any node that shares less.

**Test.** `test_no_site_keeps_a_majority_after_a_host_moves_to_a_third_one`.
