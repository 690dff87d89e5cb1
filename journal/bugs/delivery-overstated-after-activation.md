# One report after a model's activation overstates the delivery

**Found by** CI, in seed 61000391. The second report of the new model has a `delivered_mw` of -12.3 kW for a true -8.1, inside its range.

**Open (R66).** The cause is not traced, and no fix was tried. The seed passed at 1c551d85. The likeliest later change is 319f6285, which alters the loads of the seed's cut-off homes. It stays, because it fixes an overload.

**Expected failure:** `test_reports_are_accurate_while_a_model_activates`, which has the whole former assertion. `test_range_holds_while_a_model_activates` still asserts the range.
