# Defaults took a bus across its limit

**Found by** an independent test of the audit's stricter rule. Beside a cell whose assumed load causes an undervoltage, the other cells'
default import took a bus from 0.9403 to 0.9393 pu.

**Cause.** A violation withheld defaults only in its own cell, and the others could move it by 0.002 pu. But if the load bound takes a bus
beyond its limit, some smaller load puts it exactly there. An overvoltage had the same fault with import on other phases, and an overload
with any power that lowers its voltage.

**Fix.** No home gets a default that worsens a relaxed constraint, in any cell that shares MV impedance with it. Studies and leases are
withheld as before. The compiler version is 4, so stored bundles are compiled again when they are loaded.

**Failed attempt.** Relaxing only the violated buses leaves the crossing at smaller loads.

**Cost.** A home without a lease on such a feeder cannot import. With single-phase homes on three phases it cannot export either, and a
voltage violation forbids its generation. On the example network with a service cable of 0.3 ohm, the other cell's default import falls
from 1.2 kW a home to 0. With 6 ohm, its import limit in a study also falls, from 1 W to 0.
`hpk11` and `smr8` had no defaults before, and generated grids have no violation.

**Tests.** `test_defaults_take_no_bus_across_the_lower_limit`,
`test_defaults_worsen_no_bus_that_a_load_within_the_bound_puts_at_its_limit`.
