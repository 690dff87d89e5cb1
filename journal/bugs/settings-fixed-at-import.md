# A model change kept values that the import had converted with the old settings

**Found by** the independent test of network files. `model apply --settings` from a nominal 240 V to 230 V activated with no limit changed, and OpenDSS gave 1.152 pu.
A load bound raised from 1 to 2.5 kW left 200 homes of a skipped cell at 1 kW: 0.930 pu.

**Cause.** The import converts the nominal voltage and the bound of skipped cells into the grid's arrays. A change without the network file reused those arrays.
The same holds for the voltage limits (margins and losses of areas without a cell), the power factor (the reserved excess of the file's loads) and the check of an unbalanced source.

**Fix.** An import lists the keys that it has used in `planning.imported_keys`, and `model/imported_keys.py` refuses a change of one without a new import.
For a model with no list, the keys are inferred from the grid, on the safe side.

Converting the stored grid was rejected. Earlier releases kept no count of skipped homes, and exported tables do not say on which base they are, so a user who had converted them would get the factor twice.

**Cost.** Such a change needs the network file. An old model with any MV load needs it once for a change of the bound, even if no cell was skipped.

**Not covered.** An old model's unbalanced source cannot be inferred. Tables that were exported under other values than the active ones are not recognised if their `model.toml` is deleted.

**Test.** `tests/model/test_imported_keys.py` changes every planning key on three networks. Each change must be refused, or a new import must give the same grid. A new key fails it until it has a value there.
