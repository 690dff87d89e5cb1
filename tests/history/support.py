import numpy as np

from cellvpp.protocol.history import Column, HistoryRows


def create_rows(start_s, ids, observed_s=300, axis="homes"):
    """Return rows whose net export is the id, and whose other columns are their own index."""
    values = np.repeat(np.arange(len(Column), dtype=np.int32)[:, None], len(ids), axis=1)
    values[Column.OBSERVED_S], values[Column.NET_EXPORT_WH] = observed_s, ids
    return HistoryRows(axis, start_s, np.array(ids), values)
