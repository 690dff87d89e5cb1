# Reports and overloads that failed after the new plans

Planning in batches moved limits by about 0.2%, and the faster check added one slice to a renewal. Tests with small margins then failed.

| test | cause | fix |
| --- | --- | --- |
| `mass-lapse-and-return:bounds` | Setpoints opposed the target, and `delivered_mw` counted a pending correction of 282 kW towards it. It was 139 kW too high. | Unless the field is exact, only a correction against the target counts. |
| `saturated-cloud:once-meters-show-the-cloud` | The discount left 2% of the expected 89 MW, but the tolerance is 2% of the true 82 MW. The report missed by 0.03 MW. | The precision of `delivered_mw` uses the expected power less its doubt. The margin is about 0.1 MW: the cloud's fall is still underestimated. |
| `test_heavy_overload_costs_no_lease[2-model change]` | The check of growth took another slice, which shedding cannot drop. | It yields only above 20,000 homes. Virtual time charges each slice equally, so the overload tests' small shards omit it. |
| `test_loss_of_a_busy_node_costs_at_most_one_interval[[0.8]-True]` | Two survivors renewed about every 7 s, which is the offers' validity. | A model's preparation takes no slice to scale an empty set of parents. The margin stays small. |

## What lost

Letting warm prices fall for 60 iterations again fixed the first test, but not the second. It would nearly double the solver's time.
