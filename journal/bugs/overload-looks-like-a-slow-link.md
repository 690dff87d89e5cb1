# The start of an overload looked like a slow link

**Found by** a trace of `test_heavy_overload_costs_no_lease` with a lost node. After 6 s, one of the two remaining nodes gave all
of its heads to the other, which then had six times its capacity.

**Cause.** Long round trips counted against a link until a node reported that it shed work. That takes up to two load windows,
or 8 s, and a link was slow after 1 s.

**Fix.** While either node lacks spare capacity, long round trips must last for 10 s. With the change to the order of rounds
left out, that case went from 1,336 lapses to 285, in one run that also ran the feeders' rounds first.

**Cost.** Heads leave a busy node with slow links 9 s later.

**Test:** `test_link_to_a_busy_node_is_slow_only_once_it_could_have_reported_an_overload`.
