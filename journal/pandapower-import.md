# Reading pandapower files safely

## Problem

Six small files imported with exit code 0 and broke a limit in pandapower: reactive storage, a shunt's step
table, line temperature, a rated switch, the rating of a tapped winding, and a tap with no changer type. Each was
a column that the reader did not look at. `pandapower.from_json` also imported any module that a file named.

## Decisions

| question | chosen | rejected |
| --- | --- | --- |
| decoding | pandas reads each table, and other objects stay dictionaries | an allowlist of modules before `from_json`: objects nest inside strings, and a table may name a path |
| unknown columns | every column of the library's schema is classified, by test; others are listed | refusal: SimBench and the IEEE feeder carry dozens of labels that pandapower never reads |
| missing values in the comparison | the reader writes its assumption into the engine's copy | no comparison: `runpp_3ph` fails without zero-sequence data |
| a tap with no changer type | model the higher ratio, and lower the minimum source voltage to cover the other | refusal loses SimBench (51 of 112 transformers in one grid); either single reading is unsafe under the other |

Modelling the higher ratio matters: the upstream impedance scales with the square of the ratio, so a band above
the lower ratio would understate it. The band applies to every cell, so it costs capacity: the test case fell
from 38 to 11 kW of export.

## Wrong guesses

- **Apply a stated line temperature even without the option.** The IEEE European feeder states 80 C on all 905
  lines and does not use it, so its resistance rose by 24% against its own engine. The option now decides.
- **Correct the engine.** `runpp_3ph` counts a third of a star-point impedance. With the physical value in the
  model, and the engine's copy scaled to agree, a generated file reached 0.9389 and 1.1011 pu in plain
  pandapower: a larger zero-sequence impedance is not conservative. Such a transformer is now refused.
- **The comparison covers unequal `vn_kv`.** It looks only at loads and devices. Four generated files had the
  odd bus elsewhere, at 0.27 to 2.1 pu, so this is refused by name.
- **The core's position does not matter.** At 2.7% magnetising current, the T model differs from a shunt at the
  secondary by 0.00056 pu, which refused valid files. The envelopes cover both, so the engine solves the latter.

## Cost

The comparison takes `study_network` on SimBench rural (5,479 buses) from about 1.8 to 3.3 s, in single runs on a
busy machine.
