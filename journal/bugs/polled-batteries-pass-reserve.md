# Blocks took polled batteries below the reserve

**Found by** the independent tests of the core and of the record. A block took a tenth more than the energy above `minimum_stored_mwh`.

**Cause.** That energy was promised twice. Polled homes got terms for their share of it, and direct batteries took all of it within a minute or two, while the homes kept those terms until their next poll.
By reading, and then in a test: two adjacent blocks also got the same share each.

**Fix.** The offers of direct batteries, and so the capacity, count only what remains after the held terms have run to the end of their blocks or leases. A later block gets what the earlier ones leave.

**A wrong guess:** that `committed_until` bounds that time. It includes a home's clock allowance and settle time, which nearly tripled the energy, and left direct batteries nothing.

**Cost.** Terms of unreachable homes, and limits on chargers, also count as discharge. Owners' own use can still reach the reserve while homes hold terms: 0.9 kWh of a spare 100 came after that, from 9.3 to 9.8.

**Test.** `tests/control/dispatcher/resources/test_polled_batteries.py`.

**A regression,** found by the independent test of this fix: after an edit, the removed block's commitment was added to the new block's time, and a block delivered 1.19 MW of 2.
The time is now the union of both, without the clock allowance (`test_edit_of_a_block_withholds_no_more_energy`).

**Still open (R83),** from that test too. Before a block that has a higher reserve of its own, targets may use the energy of its terms, and the block then discharges below it until the homes poll. No fix was tried.
