// Numbers and times as text. A missing value is a dash.

const MISSING = "–";
const DEVICE_LABELS = { battery: "Battery", ev_charger: "EV charger", solar: "Solar" };
const THREE_DIGITS = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 3 });
const INTEGER = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });

function formatQuantity(value, unit) {
  if (value == null) return MISSING;
  const rounded = Math.round(value * 1000) / 1000 + 0; // adding 0 removes the sign of -0
  const digits = (Math.abs(rounded) >= 100 ? INTEGER : THREE_DIGITS).format(rounded);
  return `${digits.replace("-", "−")}\u00a0${unit}`;
}

export const formatMw = (powerMw) => formatQuantity(powerMw, "MW");
export const formatMwh = (energyMwh) => formatQuantity(energyMwh, "MWh");
export const formatMs = (durationMs) => formatQuantity(durationMs, "ms");
export const formatWattsAsKw = (powerW) =>
  formatQuantity(powerW == null ? null : powerW / 1e3, "kW");
export const formatVoltage = (pu) => (pu == null ? MISSING : `${pu.toFixed(3)}\u00a0pu`);
export const formatTime = (time) => new Date(time).toLocaleTimeString("en-GB");
export const formatIdentifier = (identifier) => identifier.replaceAll("_", " ");
export const formatDeviceKind = (kind) => DEVICE_LABELS[kind] ?? kind;

export function formatCount(count, noun) {
  return `${INTEGER.format(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatVoltageRange({ voltage_min_pu, voltage_max_pu }) {
  if (voltage_min_pu == null) return MISSING;
  return `${voltage_min_pu.toFixed(3)} to ${formatVoltage(voltage_max_pu)}`;
}

// A default name, such as cell-4, only repeats the id.
export function formatLabel(kind, id, name) {
  return name === `${kind.toLowerCase()}-${id}` ? `${kind} ${id}` : `${kind} ${id} (${name})`;
}
