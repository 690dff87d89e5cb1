# A block lapsed with the setpoints of a post

**Found by** `checks.afternoon`, once it had SunSpec batteries. When the desk stopped posting its regulation signal, all 90 batteries of the region left the running
block for 4 s, and one report missed its range: -4.43 MW against -4.69 to -4.60.

**Cause.** A plan that adds a post to a block expires with the post, so the block depends on the next plan arriving before the homes drop that one. It came late in two cases:

- The dispatcher replaced the plan 0.25 s before its expiry. A SunSpec home drops setpoints 3.5 s before it, because no device timer fits in less, and the
  conversions between three clocks took another 0.5 s.
- If a block started in the last 4 s of a post, the next plan came a whole interval later. Every home then left the block for up to 3.75 s.

**Fix.** An `Acknowledgement` can state when its homes drop the setpoints. The cell head passes that to the dispatcher, which ends the post then. A scheduled plan that
repeats a post is always replaced when that post ends.

Rejected: a longer device timer lets a setpoint outlive its target when the gateway dies. A margin in `[timing]` would repeat the gateway's options, and could not know the clocks' part.

**Cost.** With such homes, a post that the desk does not renew stays on top of a block for about 7.5 s, not 12. If that message is lost, or the dispatcher's head changes
after the desk's last post, those homes still leave the block for 4 s.

**Test.** `test_block_continues_after_a_post_whose_setpoints_the_homes_drop_early` and `test_block_that_starts_just_before_the_expiry_of_a_post_continues_after_it`.
