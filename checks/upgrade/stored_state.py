"""What a cluster serves of its stored data, which an upgrade must not change."""

HISTORY_AXES = ("homes", "cells", "feeders")
LIMIT_KEYS = ("name", "feeders", "cells", "homes", "export_limit_mw", "import_limit_mw")


def read_stored_state(call_api, since, until):
    """`since` and `until` are RFC 3339 times between which reports and history are final."""
    period = f"since={since}&until={until}"
    feeder, model = call_api("/v1/feeders/0"), call_api("/v1/model")
    del model["change"]["finished_shard_count"]  # each head counts it anew
    return {
        "reports": call_api(f"/v1/dispatches?limit=1000&{period}")["dispatches"],
        "limits": [
            {key: limit[key] for key in LIMIT_KEYS} for limit in call_api("/v1/limits")["limits"]
        ],
        "derate": {key: feeder[key] for key in ("rating_factor", "rating_version")},
        "model": model,
        "history": {
            axis: [
                row
                for row in call_api(f"/v1/{axis}/1/history?{period}")["rows"]
                if row["observed_s"]
            ]
            for axis in HISTORY_AXES
        },
    }


def list_differences(old, new, path=""):
    """Describe each value of `old` that `new` lacks or changes. `new` may have more keys."""
    if isinstance(old, dict) and isinstance(new, dict):
        pairs = [(key, value, new.get(key, "absent")) for key, value in old.items()]
    elif isinstance(old, list) and isinstance(new, list) and len(old) == len(new):
        pairs = zip(range(len(old)), old, new, strict=True)
    else:
        return [] if old == new else [f"{path}: {old!s:.100} became {new!s:.100}"]
    return [line for key, *values in pairs for line in list_differences(*values, f"{path}/{key}")]
