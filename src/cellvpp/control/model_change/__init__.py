"""Changes the model of a running cluster. `docs/model-changes.md` describes the protocol."""
