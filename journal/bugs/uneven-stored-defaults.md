# Uneven stored defaults passed the check and broke the band

**Found by** a review of [the AC margins](../ac-margins.md), and then by solving every vertex of 480 random boxes on small three-phase cells.
Each box was scaled until the check of stored defaults just passed. 101 left the band, by up to 0.003 pu.

**Cause.** The margin for phase coupling is fitted at the model's own defaults. A model change also checks the defaults that offline homes
still store, which can be a few large ones.

**Fix.** On three phases, the bands count each limit's excess over the model's default twice. That is monotone, and changes nothing at or
below the defaults. The defaults take about half of the room, so about a quarter stays free for the error. None of the 480 boxes now
leaves the band. This is still a tested margin, not a proof.

**Not a bug.** The model's own defaults, with device ratings that differ by home, were safe at every vertex of the same cells, wherever
load alone is. A default that a lease lowers is inside that box.

**Cost.** A model change accepts about 40% less of such a stored default: the median largest one fell from 3.8 to 2.3 kW on cells of
medium strength. Beyond that it waits for the home.

**Tests.** `test_every_vertex_of_the_largest_uneven_stored_defaults_that_fit_is_safe` (8 of 12 cases failed),
`test_every_vertex_of_the_defaults_is_safe_with_uneven_devices`.
