"""Faults of a home that only its gateway can see. The head raises an alarm for each."""

from typing import Final

# Bits of `Telemetry.faults`.
UNKNOWN_LIMITS: Final = 1
DISABLED_LIMIT: Final = 2
SLOW_RAMP: Final = 4
REFUSED_CONTROL: Final = 8
UNCONFIRMED_DEFAULT: Final = 16
UNKNOWN_SIGN: Final = 32
IMPOSSIBLE_READING: Final = 64
SILENT_METER: Final = 128

ALARM_TEXTS: Final = {
    UNKNOWN_LIMITS: "has not reported which limits it enforces, so it is served no lease",
    DISABLED_LIMIT: "does not enforce a limit that it needs, so it is charged above its default",
    SLOW_RAMP: "ramps too slowly for settle_s, so it is served lower limits",
    REFUSED_CONTROL: "has rejected, aborted or opted out of its lease",
    UNCONFIRMED_DEFAULT: "has not confirmed the receipt of its default, so it releases no lease",
    UNKNOWN_SIGN: "has a meter whose sign convention is unknown, so that power is unknown",
    IMPOSSIBLE_READING: "reports powers that its registered devices cannot have",
    SILENT_METER: "has a meter that posts no readings, so that power is unknown",
}
