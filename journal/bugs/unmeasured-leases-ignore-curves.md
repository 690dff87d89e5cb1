# Leases without measured state failed the audit

**Found by** the independent test at scale: 166 voltage and 20 overload violations on a three-phase town with curves and `measured_state = false`.
The design review saw 8 of 20 seeds fail with that key. No seed drew it. There were three causes.

| finding | whose error | cause | fix |
| --- | --- | --- | --- |
| 1.083 pu at 19:00, for a limit of 1.08 | the audit's | It checked leases like defaults, with every solar system at its rating | A lease's box has the clear sky of its time |
| 1.11 pu, and 0.919 pu where load alone gives 0.924, with curves | the product's | Readings energised inverters whose curves the planning bounds forbid, although they may only lower such leases | A de-energised default de-energises the lease too |
| 0.939 pu under import, without curves | the product's | The rows' gains were calibrated with no load, so they omitted that import raises the current of the planned load | Each lower room shrinks by that load's drop over the lower limit |

**Rejected.** Solving the curves' harm in 18 more cases at the planning bounds, in each round. With the fix above, it changed no verdict in 16 runs, and
curtailed up to 2.6 points more. So the harm of the curves that stay on is still solved at the measured state only.

**Cost.** A town of 4,000 homes on three phases curtails 100% of its solar power with that key and fixed curves, where it curtailed 97.6%. The default load
bound forbids generation there. With `load_kw = 0.8` and `load_diversity_kw = 1`, two towns curtail 44 and 54%. A balanced town stays at 22.6%.

**Tests.** `test_leases_without_measured_state_energise_no_curve_that_the_bounds_forbid`,
`test_import_without_measured_state_leaves_room_for_the_current_of_the_planned_load` and `test_leases_without_measured_state_need_no_room_for_solar_power_at_night`.
