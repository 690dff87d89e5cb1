# The live promise check excused reports and voltages

**Found by** a reading of the checks that changed after a failing run.

| commit | what it loosened | what stands now |
| --- | --- | --- |
| cf7fa30 | No report with a fallback was compared for 300 s after a fleet's restart, which includes the model change | **Removed.** The lapses that the restarted fleet forgot are computed from the frames: each home's last envelope, default and preferred power. No field of a report enters its truth |
| d596cd3 | A live box passed if it held with any load of 0 or 1.7 kW at the offline homes | **Removed** |
| d596cd3 | A report may omit a correction that was acknowledged in the 0.5 s before its answer | Kept. The two travel on different connections, so the old check failed true reports. An older correction fails: `test_report_may_omit_only_a_correction_that_can_have_overtaken_it` |
| d596cd3 | `confirmed_mw` counts only earlier acknowledgements | Stricter, and kept |
| none | Devices could add 0.002 pu to load alone across a limit | **Removed.** As in the audit, that applies only where load alone is outside the band |

## Measured

One record of `--preset town --seed 8111`, checked before and after:

| | before | after |
| --- | --- | --- |
| reports compared after the restart | 0 | 16, and the four checks of true power pass |
| the upper limit's check, with 600 W added to every limit | no failure, so the check was vacuous | 3 failures |
| the upper and lower limit's checks on the record | pass | pass |

All 50 checks pass on that record, and all 44 on `--preset town --phases 3 --short --seed 5`. The median error of `expected_mw` had
failed at 11.7%, and passes only because the 16 reports moved the median.

The forgotten lapses were 5.4 MW just after the restart and 0.15 MW a minute later. Their estimate uses an offline home's last reading.

**Tests:** `test_report_after_a_restart_must_state_the_true_lapse`, and `test_allowance_applies_only_where_load_alone_is_outside_the_band`
in `tests/checks`.

**Cost.** None to dispatch, because only checks changed. Their running time was not measured.
