# What no envelope can prevent

## Volt-var response

The audit no longer has this exemption: see [the fix](bugs/volt-var-moves-other-phase.md).

Seven of 13 failing seeds had standard curves on a three-phase cell of one to six homes. One load of 3 to 7 kW unbalanced the cell.
Its inverters then supplied or absorbed reactive power, which moved another phase through the neutral. An envelope bounds active
power, so no controller can prevent that. The audit compared the result with load alone, which had no response.

| seed | check | finding | load alone | with the response, and no active power |
| --- | --- | --- | --- | --- |
| 7200442 | live box | 1.0712 | 1.0581 | 1.0729 |
| 7200953 | live box | 1.0708 | 1.0564 | 1.0705 |
| 7201277 | live box | 1.0663 | 1.0578 | 1.0663 |
| 7013082 | live box | 1.1199 | 1.0753 | 1.1194 |
| 7013139 | first physics step, with no device power at all | 0.9123 | 0.9152 | 0.9123 |
| 7011209 | physics step | 1.0831 | 1.0734 | 1.0879 |

7200354 also failed in its first step, before any lease had an effect. In each seed the envelopes added at most 0.0005 pu, where the
contract allows 0.002 pu above the voltage with no device power. That voltage includes measured absorption. So the checker was wrong.

- **Live box.** The measured response is in every corner, so it is now also in the reference.
- **Physics steps.** Devices are at fault if their active power adds 0.002 pu to the present response, or if the response that
  they would settle on is that much worse than the one that load alone settles on. So a lasting response that export provokes is
  still a violation. The excursion is still counted as one that devices deepened, and the 30 s rule is unchanged.

All seven seeds failed before, and pass now. The voltages are as high as they were: this is a limit of the product.

Rejected:
- The present response as the reference for physics steps. It would excuse reactive power that our own export causes.
- Only the settled response. In 7013139 the first quarter of the response is worse than both ends.
- Every stage of load alone's response (c676f1cd). In 8003384 all devices had stopped, and their absorption took 10 s to end:
  0.9336 pu, where load alone gives 0.9376.
- Stopping all growth that worsens such a bus. One weak cell would stop its feeder, and the first-step findings would remain.

## A feeder that load alone overloads

The audit [no longer allows this](bugs/audit-loosened.md).

In seed 7201245, load alone took a feeder to 133.8% of its rating. Homes on another phase covered their own load. That lowered the
loaded phases through the neutral, so the same load drew more current: 134.6%. The audit already allowed that for a cell's branches.
It now allows a feeder's branch the current of load alone at the case's voltages. 100 W of import beside 7 kW of load still fails.
The alternative was to stop all solar below an overloaded feeder.

Seed 8002744 was the controller's fault. Its rows treat a feeder's phases separately, but delta windings mix them. With load above
the rating on one phase, import on the others took the feeder from 89% to 104%, and commanded absorption from 102% to 108%. An excess
now lowers the other phases' ratings, and a cell does not absorb if its feeder's rating binds first. All cells of two generated
30,000-home grids still absorb.

## The response that readings can have seen

The live box [takes only the strongest again](bugs/audit-loosened.md).

The live box took each inverter's strongest absorption of the last 12 to 24 s, as the case most favourable to the controller. On three
phases it is the worst case for another phase. It failed 8110113 and 8110159 (`--no-reserve`) on absorption that had ended before the
readings, and 8110206 on absorption that began after them. A finding must now also hold under the weakest recent response and the
present one, as it must under every recent load.

Still failing, and real: export provokes absorption, a dispatch reverses the power, and the absorption takes 10 s to end. Import then
takes a cell of one to three homes to 1.0659 pu against 1.06 (8017739), or to 0.9371 pu (8110104, `--no-reserve`). No reading shows
that absorption in time. A reserve for it would be like the 0.01 pu margin, which cost 8 points of solar energy.
