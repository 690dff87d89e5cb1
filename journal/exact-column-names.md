# Meter columns have exact names, or a mapping

## Problem

The reader guessed each column's meaning from the words of its title, with 57 regular expressions. Every misread file had added a word
list, and the next file escaped it: `Hot water (kW)` beside `General` gave 71 kW of import where 3 is safe; half-hourly kWh without a unit were
read as kW; and one site's phase columns became the loads of other homes. It did not buy convenience either. Of 29 public layouts it read 3,
misread 6 and refused 20, and a refusal told the user to edit the file.

## Options

| option | result |
| --- | --- |
| More word lists | Not tried again. The fixes of 0.5.0 had caused about ten regressions, and the set of titles has no end |
| A preset for each vendor | Not built. Vendors change their downloads, and each preset is a mapping that the user can state |
| Exact names, and a mapping for the rest | Chosen. A title can only be misread if the user maps it wrongly |

## Decisions

- A refusal lists all unknown columns at once, with their values, so that a channel column and its values are mapped in the same retry. That
  needs the header of a table in which no title is known: it is the first line with the most titles.
- Only parts are summed: NMI registers, and columns or channels that the user has mapped to one quantity. `load_kw` beside `load_w` is refused.
- One series that names no meter goes to every home without an option, because such a file has no other use. Two or more need
  `--assign-in-turn`, because they may be the phases or tariffs of one site.
- Rows above the header no longer give a unit or an interval. They are titles too.
- The choice between starts and ends for a plain `timestamp` stays. It rests on the times, not on the title, and refuses when they do not decide.
- Windows-1252 text stays refused, with a message that names the cause. Its bytes are valid in every other code page too, and a guess would
  change homes' names.

## Forecasts

Two wrong answers had the same cause: a forecast reused the study's conventions. Every home requested 10 kW, so homes without a device took
capacity from those with one. And the stored value for "no generation", -1,000 kW, was summed as a power. Homes now request what their devices
can use, and a home that may not generate has the net export that it then has: minus its load. The columns of defaults keep -1000, as documented.
