# A head is handed to a node that cannot be elected

**Found by** a review of failed handovers. With 5 replicas, the dispatcher's preferred node was cut from three of the others. The
group held 6 elections a second for as long as the cut lasted, and mostly had no head.

**Cause.** The fifth replica still reached the preferred node, and handed it the head. That node could not get a majority.

**Fix.** A node declines each group whose quorum it does not reach. Repeated handovers to a node with 0.5 to 2 s of link delay had
already ended with [the check for slow links](slow-node-keeps-heads.md): a minute of each now has one move per head.

**Cost.** None: the head stays on another replica until the links return.

**Test:** `test_heads_are_stable_while_a_node_reaches_only_one_other_directly`.
