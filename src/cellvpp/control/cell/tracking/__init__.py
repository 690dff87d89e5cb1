"""The feedback that makes a shard's true change follow its shares. See `docs/dispatch.md`."""
