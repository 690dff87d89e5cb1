# An offline home's load made room on a phase without readings

**Found by** seed 52000539 at 51324410. Leases added 0.0023 pu to a bus that load alone held at 1.0711 pu, for a limit of 1.07. The estimate had it at 1.065.

**Cause.** The model omits an offline home's load, so that load lowers its neighbours' residuals. A phase or branch with no reading takes their mean, although the load
does not lower it. The allowance for that was the home's share of the load bound *less* its last load. So it was zero for the two homes of 3.2 and 5.6 kW.

**Fix.** The allowance is the larger of the two. Taking the worst read phase instead of the mean was not built, because every read phase can have such a load.

**Cost.** None on 3,400 three-phase homes in the realistic field: 30.5% curtailed before and after. Real feeders were not measured.

**Test.** `test_offline_homes_load_makes_no_room_on_a_phase_without_readings`.
