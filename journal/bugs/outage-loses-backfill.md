# History lost the energy of outages

**Found by** the independent test of the operator's tools.

| how it showed | cause | fix |
| --- | --- | --- |
| An outage of a whole period that ended in the first 30 s of another had no backfill. | The summation waited for a checkpoint of the period before, which had no sample and is never summed. | It demands that checkpoint only if the log has a sample in that period. |
| After 10 hours, half of the homes above 1 kW had none. | Two readings were dropped once the bound on their energy reached half of the counter's range. | They are dropped only if a wrapped difference is inside that bound too, which is the whole range less the difference. |

**Still open (K22).** Twelve hours of a customer whose mean and present power add up to 25 kW need a wider counter. Samples that every replica has lost across a period's end get no backfill:
an older checkpoint would bridge them, but would count a period twice if only the newer checkpoint was lost.

**Tests.** `test_outage_of_the_shard_keeps_its_energy_at_any_alignment` and `test_backfill_bridges_twelve_hours_at_a_homes_power`.
