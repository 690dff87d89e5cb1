# An offline home's load made room on a phase without readings

**Found by** seed 52000539 at 51324410. Leases added 0.0023 pu to a bus that load alone held at 1.0711 pu, for a limit of 1.07. The estimate had it at 1.065.

**Cause.** The model omits an offline home's load, so that load lowers its neighbours' residuals. A phase or branch with no reading takes their mean, although the load
does not lower it. The allowance for that was the home's share of the load bound *less* its last load. So it was zero for the two homes of 3.2 and 5.6 kW.

**Fix.** The allowance is the larger of the two. Taking the worst read phase instead of the mean was not built, because every read phase can have such a load.

**Cost.** None on 3,400 three-phase homes in the realistic field: 30.5% curtailed before and after. Real feeders were not measured.

**Test.** `test_offline_homes_load_makes_no_room_on_a_phase_without_readings`.

## Unknown load had no reactive power

**Found by** seed 61000246 at 9d563ee1: limits permitted 1.0603 pu for a limit of 1.06, where load alone gives 1.0593. Both homes of a weak cell were offline, on one phase.

**Cause.** Their load left the AC model and was reserved as import at unity power factor. Through the neutral, its var raises another phase by half as much again. That phase's room went from -0.0015 to 0.0022 pu.

**Fix.** Each voltage row takes the worse of unity and the planned power factor, and ratings reserve the var too. The test is `test_state_reserves_the_reactive_power_of_an_unread_load`.
