# How each element of a network file is imported

[The manual](../docs/networks.md) has the main cases. These are all the rules of 0.4.0.

## What becomes what

| in the file | in cellvpp |
| --- | --- |
| a source and all that it supplies | a feeder, or those of a substation |
| a distribution transformer and all below it, or a source at low voltage | a cell |
| a low-voltage load; a generator or storage unit on its bus and phases | a home; its solar system or battery |
| any other load, generator, storage unit, capacitor or reactor; core losses | uncontrolled power, anywhere from 0 to its size; a shunt's size is that at 1.2 pu |
| the capacitance of feeder lines | a constant voltage rise |
| parallel lines or transformers | one branch, rated for the current at which one of them is full |
| a single-phase, centre-tapped or single-wire transformer | a cell of one or two phases; an isolating transformer and its wire are part of the feeder |
| a line that renumbers phases | homes are listed on their phase at the transformer |
| a line-to-line load or device | a home across a centre-tapped winding; otherwise uncontrolled power, with a warning |
| a tap | fixed at its position, or a regulator if it is controlled |
| an open, disabled or out-of-service element; a source or distribution transformer without homes; an isolated bus | left out, and listed |
| LV buses with no connection | dropped if nothing is below them, and merged along a cable of one type, which keeps its last segment's name |
| a load above 20 kW, which is also a home; device power beyond a home's control range (solar + EV + twice the battery, at most 1 MW) | uncontrolled power under any load bound, with a warning |

## OpenDSS

Pass the master script (`.dss` or `.txt`). cellvpp passes to OpenDSS only the commands, options, classes
and properties on its [allowlist](../src/cellvpp/grid/importers/opendss/allowlist.py), so an import writes no
file and loads no library. Reports, meters, trip settings and settings that are switched off, such as `reversible=no`, are ignored. Anything else is refused by name.

| in the script | in cellvpp |
| --- | --- |
| a line | one to three phases, and at most one explicit neutral |
| a neutral grounded at several buses | carries all the return current; refused if that changes the cell's voltage response by over 10% |
| `Rneut` and `Xneut`, or a reactor at a star point | in series with every load that returns by the ground |
| an earth electrode of a single-phase winding | in series with that winding |
| a series reactor | has only the `NormAmps` that it states |
| a fuse's `RatedCurrent` above 1 | limits the rating of its branch |
| a neutral conductor | has the line's rating; the phases get 50% of it if single-phase power is on two of them, and 40% if on three |
| a transformer's rating | the lower of `kVA` and `NormHkVA`, less 9% of the latter on a delta winding |
| daily, yearly and duty shapes, `LoadMult`, `GenMult` | every value that they can give |
| a load with a `Model` other than 1, or an element whose `kV` is too low for its bus | its size as an impedance at 1.2 pu; otherwise, power is constant beyond `VMaxpu` too |
| `CVRwatts` or `CVRvars` above 2 | also that power's growth up to `VMaxpu` |
| a capacitor | all its steps, whatever their state; a grounded bank also raises the zero-sequence impedance above it |
| an inverter or storage control | ignored at homes; every other inverter may give or take its whole kVA as reactive power |
| a switch or protection control | keeps its position; refused if it has yet to operate, so end the script with `solve` |

## pandapower

Pass the output of `pandapower.to_json`. The model is three-phase if an asymmetric load or generator
is in service, and such an element's phases are those with non-zero power. An element with a missing
or repeated name is named by table and index, such as `load 3`. The file is read as plain data, so no
module that it names is imported. Columns outside the [schema](../src/cellvpp/grid/importers/pandapower/schema.py)
and tables that a power flow does not read, such as SimBench's profiles, are ignored and listed.

| in the file | in cellvpp |
| --- | --- |
| an external grid or a slack generator | a source |
| a tap position with no `tap_changer_type`, as in SimBench | limits hold with and without the tap, through a lower minimum source voltage |
| ratings | the least of both windings and any switch, after `df` and a `max_loading_percent` under 100 |
| line temperature | applies if `user_pf_options` sets `consider_line_temperature` |
| the limits of a controllable element; a `ConstControl` series of `p_mw` or `q_mvar` | every value in that range |
| `scaling`; `min_p_mw` and `max_p_mw` of any generator or storage unit | every value that they can give, with and without the scaling |
| a voltage-dependent load | its size at 1.2 pu |
| reactive power of a generator or storage unit; unequal power on an element's phases | uncontrolled power, even at a home |
| any other controller, a characteristic table or curve, `tdpf`, a star-point impedance in a three-phase model, a line between unequal `vn_kv`, an option that changes the physics | refused by name |

## Withheld capacity

Where the assumed load can violate a limit by itself, each home whose power would worsen that violation gets a
default of zero in that direction, and a limit of zero in a study. `binding_constraint` and a `withheld:` line name
the bus. A cluster still leases what the measured state allows.

An undervoltage withholds, in its own cell, the import of every home that shares impedance with the bus, and the export of
homes on other phases that share its neutral. An overvoltage exchanges the directions, and withholds export on the whole feeder.
Those homes' export default forbids generation. An overload withholds that direction below the branch,
and within its cell the same as an undervoltage, which raises the current.

`--keep-load-bound` and `reduce_load_bound = false` refuse a network instead of withholding capacity. Otherwise
only implausible data is refused: where 0.5 kW a home overloads most cells, or takes them outside 0.85 to 1.2 pu.

## Refused networks

One error groups the defects by cause. If there are many, it names a temporary file with the full list.

| defect | `--skip-invalid-cells` |
| --- | --- |
| a loop | skips the cells on it; a loop wholly at medium voltage is refused |
| two sources in one network; a source in `buses.csv` with no branch or home | refused |
| a load or device with no supply | leaves it out; skips its cell if only a phase is missing |
| a voltage-regulating generator, a three-phase transformer with three windings, a secondary with no neutral, a regulator at low voltage, any other element type | skips its cell; refused at medium voltage |
| a bus where the imported model and the file's own engine disagree: by 0.0005 pu at no load, or by 1% of the cell's voltage change at any of three unbalanced injections | skips the cell |
| a no-load voltage more than 15% from nominal; a three-phase transformer on two phases | skips the cell |

Inputs are limited to 64 MB per table and 500 MB per network file, and `--sensitivities` to 20
million rows.
