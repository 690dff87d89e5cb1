// Typed or pasted text as numbers. An input of type "number" silently drops what it cannot read.

const POWER_PATTERN = /^([+-]?(?:\d+[.,]?\d*|[.,]\d+)(?:e[+-]?\d+)?)\s*([kmg]?w)?$/i;
const AMBIGUOUS_COMMA_PATTERN = /^[+-]?[1-9]\d{0,2},\d{3}$/;
const MAX_POWER_MW = 1e6; // the API's limit
const UNITS_PER_MW = { w: 1e6, kw: 1e3, mw: 1, gw: 1e-3 };

/** Return `text` in MW, which is its default unit. Throw `RangeError` unless it has one meaning. */
export function parsePowerMw(text) {
  const normalized = text.trim().replace(/^[−–‐‑]/, "-");
  const [, digits, unit = "MW"] = normalized.match(POWER_PATTERN) ?? [];
  const powerMw = Number(digits?.replace(",", ".")) / UNITS_PER_MW[unit.toLowerCase()];
  if (!Number.isFinite(powerMw)) {
    throw new RangeError(`"${text}" is not a power. Examples: -8.5, 1500 MW, 500 kW.`);
  }
  if (AMBIGUOUS_COMMA_PATTERN.test(digits)) {
    const readings = ["", "."].map((separator) => digits.replace(",", separator));
    throw new RangeError(`the comma in "${text}" is ambiguous. Write ${readings.join(" or ")}.`);
  }
  if (Math.abs(powerMw) > MAX_POWER_MW) {
    throw new RangeError(`"${text}" is too large. The maximum is 1,000,000 MW.`);
  }
  return powerMw;
}
