# A head stays on a node whose gateway link keeps resetting

**Found by** an independent test of failover: after four short outages of a gateway, 140 leases lapsed with `lease_extension_s = 0`. 0.4.0 does the same.

**Cause.** A stable link that was held down had the same cost as one that was down 97% of the time.

**Fix.** A held-down link costs less than a flapping one once it has been up for 10 s. That time rises to 60 and 300 s if the link
fails again after its node has taken a head. Otherwise a gateway that drops whichever node is the head would move it every 10 s.

**Cost.** Such a gateway moved a head 21 times in 15 virtual minutes, against 17 before.

**Test:** `test_cell_head_stays_off_a_node_whose_gateway_link_keeps_resetting`.
