// Typed or pasted text as numbers. An input of type "number" silently drops what it cannot read.

const QUANTITY_PATTERN = /^([+-]?(?:\d+[.,]?\d*|[.,]\d+)(?:e[+-]?\d+)?)\s*(?:([kmg]?)(wh?))?$/i;
const AMBIGUOUS_COMMA_PATTERN = /^[+-]?[1-9]\d{0,2},\d{3}$/;
const MAX_MAGNITUDE = 1e6; // the API's limit, in MW or MWh
const DIVISOR_BY_PREFIX = { "": 1e6, k: 1e3, m: 1, g: 1e-3 };

/** Return `[value, prefix, unit]` of `text`. Throw `RangeError` unless it has one meaning. */
function splitQuantity(text, description) {
  const normalized = text.trim().replace(/^[−–‐‑]/, "-");
  const [, digits, prefix, unit] = normalized.match(QUANTITY_PATTERN) ?? [];
  const value = Number(digits?.replace(",", "."));
  if (!Number.isFinite(value)) throw new RangeError(`"${text}" is not ${description}`);
  if (AMBIGUOUS_COMMA_PATTERN.test(digits)) {
    const readings = ["", "."].map((separator) => digits.replace(",", separator));
    throw new RangeError(`the comma in "${text}" is ambiguous. Write ${readings.join(" or ")}.`);
  }
  return [value, prefix, unit];
}

/** Return `text` in millions of `unit`, the default. */
function parseQuantity(text, unit, description) {
  const [number, prefix = "M", typedUnit = unit] = splitQuantity(text, description);
  if (typedUnit.toLowerCase() !== unit.toLowerCase()) {
    throw new RangeError(`"${text}" is not ${description}`);
  }
  // 4.1 / 1000 is 0.0040999999999999995.
  const value = Number((number / DIVISOR_BY_PREFIX[prefix.toLowerCase()]).toPrecision(15));
  if (Math.abs(value) > MAX_MAGNITUDE) {
    throw new RangeError(`"${text}" is too large. The maximum is 1,000,000 M${unit}.`);
  }
  return value;
}

/** Return `text` as a number without a unit. `name` is the subject of an error's message. */
export function parseNumber(text, name, minimum, maximum) {
  const description = `${name} from ${minimum} to ${maximum}.`;
  const [value, , unit] = splitQuantity(text, description);
  if (unit || value < minimum || value > maximum) {
    throw new RangeError(`"${text}" is not ${description}`);
  }
  return value;
}

export const parsePowerMw = (text) =>
  parseQuantity(text, "W", "a power. Examples: -8.5, 1500 MW, 500 kW.");

export function parseReserveMwh(text) {
  const energyMwh = parseQuantity(text, "Wh", "an energy. Examples: 0, 2.5 MWh, 500 kWh.");
  if (energyMwh < 0) throw new RangeError("a reserve must be 0 or more.");
  return energyMwh;
}
