# `n/a` in a register removed a device

**Found by** the independent test of input files. A home with `solar_kw` = `n/a` lost its 8 kW inverter, which was then neither controlled nor reserved.

**Cause.** `read_table` refused `n/a` only in fields whose default was 0. Registers and model tables give every field the default `None`.

**Fix.** `n/a`, `NA` and `null` are refused in every numeric column, by line and column.

**Cost.** A table that has them for "no limit" or "no rating" needs a blank instead.

**Tests.** `test_unknown_rating_in_a_register_is_refused`, `test_bad_table_is_refused`.
