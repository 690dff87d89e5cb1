"""What differs between two model versions, by the names of their elements."""

from collections.abc import Iterator, Sequence
from typing import Any, Final, NamedTuple

import msgspec
import numpy as np
import polars as pl

from cellvpp.grid.selection import concatenate_grids
from cellvpp.model.bundle import BundleSource, load_bundle
from cellvpp.model.index import ModelIndex, Shard
from cellvpp.model.store import ModelStore, load_record
from cellvpp.model.tables.schema import KEY_COLUMNS, ModelTables
from cellvpp.model.tables.tabulation import tabulate_grid

DEFAULT_COLUMNS: Final = ("default_export_kw", "default_import_kw")
_CHANGE_SCHEMA: Final = dict.fromkeys(
    ("table", "name", "change", "column", "old", "new"), pl.String
)


class ModelDiff(NamedTuple):
    """`changes` has one row per added or removed element, and one per changed value."""

    changes: pl.DataFrame
    default_change_kw: tuple[float, float]  # of the sum over all homes, for export and import

    def format_lines(self, max_name_count: int) -> Iterator[str]:
        """Describe each kind of change, with up to `max_name_count` of its elements."""
        groups = self.changes.group_by("table", "change", "column", maintain_order=True)
        for (table, change, column), rows in groups:
            yield f"{table}: {len(rows):,} {f'with another {column}' if column else change}"
            for name, old, new in rows.head(max_name_count).select("name", "old", "new").rows():
                values = f": {old or 'none'} -> {new or 'none'}" if change == "changed" else ""
                yield f"  {name}{values}"
            if len(rows) > max_name_count:
                yield f"  and {len(rows) - max_name_count:,} more"
        export_kw, import_kw = self.default_change_kw
        yield f"sum of all defaults: export {export_kw:+,.1f} kW, import {import_kw:+,.1f} kW"


def compare_models(old: ModelIndex, new: ModelIndex, store: ModelStore) -> ModelDiff:
    parts = [pl.DataFrame(list(_compare_settings(old, new, store)), _CHANGE_SCHEMA, orient="row")]
    pairs = zip(old.shards, new.shards, strict=True)
    changed = [pair for pair in pairs if pair[0].bundle_digest != pair[1].bundle_digest]
    if not changed:
        return ModelDiff(parts[0], (0.0, 0.0))
    before, after = (_tabulate_shards(shards, store) for shards in zip(*changed, strict=True))
    for table, old_rows, new_rows in zip(ModelTables._fields, before, after, strict=True):
        parts += _compare_rows(table, old_rows, new_rows)
    export_kw, import_kw = (
        float(after.homes[name].clip(0).sum()) - float(before.homes[name].clip(0).sum())
        for name in DEFAULT_COLUMNS
    )
    return ModelDiff(pl.concat(parts, how="diagonal"), (export_kw, import_kw))


def _tabulate_shards(shards: Sequence[Shard], store: ModelStore) -> ModelTables:
    bundles = [load_bundle(store, shard.bundle_digest) for shard in shards]
    tables = tabulate_grid(concatenate_grids([bundle.grid for bundle in bundles]))
    default_kw = np.hstack([bundle.compute_signed_defaults_w() for bundle in bundles]) / 1000
    defaults = map(pl.Series, DEFAULT_COLUMNS, default_kw)
    return tables._replace(homes=tables.homes.with_columns(defaults))


def _compare_rows(table: str, old: pl.DataFrame, new: pl.DataFrame) -> Iterator[pl.DataFrame]:
    keys = KEY_COLUMNS[table]
    # An optional column may be in only one of the two.
    old = pl.concat([old, new.clear()], how="diagonal")
    new = pl.concat([old.clear(), new], how="diagonal")
    rows = old.with_columns(exists=True).join(
        new.with_columns(exists=True), keys, how="full", coalesce=True, suffix="_new"
    )

    def select_changes(condition: pl.Expr, change: str, **values: pl.Expr) -> pl.DataFrame:
        name = pl.concat_str(keys, separator="/")
        selected = rows.filter(condition)
        selected = selected.select(table=pl.lit(table), name=name, change=pl.lit(change), **values)
        return selected.sort(pl.col("name").str.len_bytes(), "name")

    yield select_changes(pl.col("exists").is_null(), "added")
    yield select_changes(pl.col("exists_new").is_null(), "removed")
    for column in old.drop(keys).columns:
        before, after = pl.col(column), pl.col(f"{column}_new")
        yield select_changes(
            pl.col("exists") & pl.col("exists_new") & before.ne_missing(after),
            "changed",
            column=pl.lit(column),
            old=_format_values(before, old[column].dtype),
            new=_format_values(after, old[column].dtype),
        )


def _format_values(values: pl.Expr, dtype: pl.DataType) -> pl.Expr:
    return (values.round_sig_figs(7) if dtype.is_float() else values).cast(pl.String)


def _compare_settings(
    old: ModelIndex, new: ModelIndex, store: ModelStore
) -> Iterator[tuple[str | None, ...]]:
    before, after = (dict(_flatten_settings(_collect_settings(index))) for index in (old, new))
    digests = [index.shards[0].bundle_digest for index in (old, new)]
    if digests[0] != digests[1]:  # another compiler replaces every bundle
        for settings, digest in zip((before, after), digests, strict=True):
            source = load_record(store, digest, BundleSource)
            settings["compiler_version"] = str(source.compiler_version)
    for name in before | after:
        if before.get(name) != after.get(name):
            yield "settings", name, "changed", None, before.get(name), after.get(name)


def _collect_settings(index: ModelIndex) -> Any:
    settings = {"gateways": len(index.gateways), "planning": index.planning, "timing": index.timing}
    return msgspec.to_builtins(settings)


def _flatten_settings(settings: dict[str, Any], prefix: str = "") -> Iterator[tuple[str, str]]:
    for name, value in settings.items():
        if isinstance(value, dict):
            yield from _flatten_settings(value, f"{prefix}{name}.")
        elif value is not None:
            yield prefix + name, str(value)
