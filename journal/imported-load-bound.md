# The load bound of an imported network

## Problem

The default bound, `1.7 n + 7.2 sqrt(n)` kW for n homes, covers a year of metered Australian homes.
We expected it to serve imported networks too. In the first run it had seven of the public networks
refused as unsafe before any dispatch. The first guess was that the linear margins were too wide. An
AC power flow with no devices, at the worst spread of load that each bound allows, showed otherwise.
Lowest voltage in pu, and highest loading:

| load_kw, load_diversity_kw | 1.7, 7.2 | 0.85, 3.6 | 0.6, 2.5 | 0.5, 2 | 1, 0 |
| --- | --- | --- | --- | --- | --- |
| CSIRO J | diverges | 0.928, 82% | 0.983, 56% | 1.004, 45% | 0.999, 58% |
| CSIRO M | 0.870, 86% | 0.966, 40% | 0.991, 28% | 1.001, 23% | 1.007, 28% |
| CSIRO O | 0.948, 74% | 0.998, 35% | 1.011, 25% | 1.017, 20% | 1.018, 37% |
| CSIRO Q | diverges | 0.778, 55% | 0.876, 36% | 0.911, 29% | 0.916, 32% |
| CSIRO V | 0.943, 103% | 0.997, 49% | 1.011, 34% | 1.017, 27% | 1.027, 21% |
| Melbourne | 0.907, 88% | 0.990, 41% | 1.012, 28% | 1.021, 23% | 1.024, 22% |
| SimBench rural | 0.894, 110% | 0.963, 59% | 0.981, 59% | 0.989, 59% | 0.975, 59% |

Except for O, the refusals were right: these networks cannot carry that bound.

## Options

| option | outcome |
| --- | --- |
| keep the default and refuse | a first run fails on six of the seven networks above |
| take each load's value from the file | the values are no bounds: J has -13.5 kW loads, M and Q have 0, Melbourne has 1 kW throughout |
| a smaller fixed default | even a flat 1 kW fails on Q, and a value that suits Q is optimistic on every other network |
| the largest bound that each network admits | leaves no import capacity at all, by construction |
| step down through a short fixed list | chosen |

Stepping down gives each network the most conservative listed bound that it can carry, so it is
never less safe than a fixed default that accepts the same networks. A network in service evidently
carries its real load, which is evidence that its real bound is lower.

It still relaxes a safety assumption without being asked. So it applies only to the default, ends at
a home's mean load (0.5 kW), prints a warning with both bounds, and can be switched off. Cells are
skipped only if they fail at the last step, and the search then restarts from the default, so that a
skipped cell does not lower the bound of the rest.

## The loads in the file

The first version ignored them. An AC power flow at the file's loads plus the default import limits
then broke a limit on 9 of 11 networks. Now their excess over the bound is reserved wherever some
listed bound allows it. Lowest voltage in pu, highest loading, and the sum of the import limits:

| network | the file's loads alone | plus import limits, before | after |
| --- | --- | --- | --- |
| CSIRO O | 0.992, 81% | 0.975, 117%, 147 kW | 0.989, 86%, 82 kW |
| Kerber Dorfnetz | 0.959, 88% | 0.931, 149%, 225 kW | 0.959, 89%, 2 kW |
| Kerber Landnetz Freileitung 1 | 0.951, 68% | 0.918, 117%, 70 kW | 0.947, 74%, 9 kW |
| pandapower's synthetic voltage control | 0.984, 49% | 0.956, 113%, 97 kW | 0.963, 98%, 73 kW |
| CSIRO V; Melbourne | at most 31% | safe | unchanged |
| CSIRO J | 1.028, 75% | 1.010, 131% | unchanged |
| CSIRO M | 0.980, 72% | 0.962, 115% | unchanged |
| CSIRO Q | diverges | diverges | unchanged |
| CIGRE LV | 0.916, 85% | 0.875, 115% | unchanged |
| SimBench rural | 0.887, 96% | 0.870, 160% | unchanged |

The last three cannot carry their own loads. J and M can, but fail the model's worst case, in which
each load is anywhere from zero to its value. Refusing those five would fail a first run on the best
known networks, so they get a warning that says so. A cluster with real gateways is refused instead.

## A warning was no fix

Those five networks got limits that were unsafe at their own loads, and the lower steps were never
tested against any load. So I put the simulator's load on each network, on 365 days (100 on SimBench),
with the devices of each phase at their import or export limits, and solved it in AC. The table has
the share of days with a voltage violation at 19:00, and in parentheses the share with no devices.

| network | 0.85, 3.6 | 0.6, 1.8 | 0.5, 0 | 0.85, 3.6, with the load times 1.8 |
| --- | --- | --- | --- | --- |
| CSIRO J | refused | refused | 1.4% (0.3%) | |
| CSIRO M | 0 | 8.8% (0) | 35% (0) | 23% (6.3%) |
| CSIRO O | 0 | 0 | 0 | 0.3% (0) |
| CSIRO Q | refused | refused | 100% (33%) | |
| CSIRO V | 0 | 0 | 0 | 1.9% (0.3%) |
| Melbourne | 0 | 0.3% (0) | 1.9% (0) | 41% (0.5%) |
| SimBench rural | 0 | 9% (0) | 100% (0) | 100% (51%) |

At noon, Q failed on 63% of days and M on up to 1.9%. The two lower steps are unsafe on an ordinary
day, so they are gone. The first step held on every ordinary day. It fails at 1.8 times that load, about
the ratio of the metered annual peak to the simulated one.

| option | outcome |
| --- | --- |
| refuse what fails at the file's loads | the five networks no longer run |
| withhold, and never reduce the bound | Melbourne and M get zero in both directions, and V no import |
| withhold, and halve the bound only if that withholds less | chosen |
| a bound per cell | not built: every cell's import lowers the weak cell's voltage through the feeder, so the feeder's import is withheld all the same |

Halving is the one relaxation that is left, and a cluster with real gateways never uses it. One weak
cell can still halve the bound of all, but only where that frees limits. SimBench and CIGRE now keep the
whole bound. Sums of export + import limits in kW, with no option:

| network | before | after | what changed it |
| --- | --- | --- | --- |
| CSIRO J | 99 + 93 | 0 + 0 | withholding |
| CSIRO M | 184 + 89 | 82 + 0 | withholding |
| CSIRO Q | 148 + 186 | 0 + 0 | withholding |
| CIGRE LV | 150 + 150 | 150 + 10 | withholding |
| SimBench rural | 17,331 + 9,298 | 17,310 + 0 | withholding |
| CSIRO O | 189 + 82 | 95 + 0 | no lower steps |
| Melbourne | 66 + 167 | 71 + 103 | the file's kvar, which had been taken at the bound's power factor |

J and Q get nothing even with a bound of zero and only their own loads: the model then reaches
1.103 pu and 106% on J, and a collapse on Q. The IEEE European feeder at 1.05 pu gets nothing
either (1.123 pu). A study no longer refuses it, and suggests a source voltage. A cluster still does:
its source tolerance of 0.005 pu passes the limit with no load at all.

## Loss margins blocked the export

The first version simply dropped the violated constraints. SimBench then released 50 kW of export:
some other bus is always just inside its limit, and the margin for export's reactive loss used its
last slack. It also left the dropped buses unguarded. Now every bus whose import is withheld keeps a
constraint, at its bound with no devices plus a relaxation.

| relaxation, squared voltage | 0.0001 | 0.002 | 0.005 | 0.01 (chosen) | 0.04 |
| --- | --- | --- | --- | --- | --- |
| SimBench export, kW | 1,050 | 9,309 | 15,044 | 17,309 | 17,258 |

At each, the worst AC corner of the weakest bus of all 90 cells was no further beyond its limit than
with no devices.

## The audit

The audit first excused a cell whose extremes were within those of zero envelopes. One weak bus then hid
any smaller violation on another bus or phase, so it now compares each bus and phase. CSIRO J, M, O and Q,
Melbourne, CIGRE and SimBench pass that for 240 s at noon and at 19:00, with targets of -50 and 50 MW.

## Halving was unsafe too

A review of 0.2.0 found a three-home feeder where a weaker line got larger limits, because only the weaker
one had its bound halved: 0.874 to 1.117 pu at the documented bound. Halving is gone. So is the choice not to
reserve a load above 20 kW, which dropped a 40 kW shop under `--load-kw 1` (0.892 pu).

| total export / import kW | 0.2.0 | now | now, with `--load-kw 1` |
| --- | --- | --- | --- |
| Melbourne | 71 / 103 | 0 / 0 | 84 / 216 |
| ENWL 1-1 | 47 / 34 | 0 / 0 | 43 / 93 |
| CSIRO M | 82 / 0 | 0 / 0 | 187 / 129 |
| CSIRO V | 42 / 22 | 25 / 0 | 42 / 35 |
| CIGRE LV | 150 / 10 | 150 / 4 | 150 / 44 |
| SimBench rural | 16,570 / 0 | 14,536 / 0 | 16,191 / 11,377 |

These figures are for this change alone. A stated bound used to refuse any violation. With large loads always
reserved, no bound could then import CSIRO Q, so a violation that only the large loads cause withholds capacity
instead. A study still takes the source voltage as the file states it, while a cluster adds 0.005 pu each way.

## Zero limits with no reason

A study refined its limits from unfitted margins, which put one transformer at 99.9% under load alone. In AC it
was at 100.4%, so the box shrank to zero and blamed the feeder's budget. A feeder that ends at zero now falls
back to fitted margins, which name the overload.

That first gave 22 kW of export, and the new test found it unsafe: export on one phase raised the overloaded
phase from 100.4% to 100.6%. Withholding used the sign of the rotated mutual resistance at no load, and here the
mutual impedance was within a few degrees of purely reactive. Within 0.2 radians of that, both directions are
now withheld. CSIRO O and V lose nothing by it.

## Left open

- The excess of the file's loads is added to a bound that may be spread differently, so some load
  counts twice. In AC, O reaches 97% and M 0.966 pu at the worse of the two, yet both lose their import.
  The larger of the two per branch needs each home's load in the stored grid.
- The relaxation is compared with each bus's worst case. Against the same load with no devices, export's
  reactive loss lowers a SimBench bus that is under its limit by up to 0.0009 pu in pandapower, or 0.0019 pu
  with thermal limits off. M, O, CIGRE and three single-cell networks show none. A relaxation near zero
  would cost 94% of the export.
