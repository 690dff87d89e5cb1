// Numbers and times as text. A missing value is a dash.

const MISSING = "–";
const DEVICE_LABELS = { battery: "Battery", ev_charger: "EV charger", solar: "Solar" };
const THREE_DIGITS = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 3 });
const INTEGER = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });

function formatQuantity(value, unit) {
  if (value == null) return MISSING;
  // Larger values are rounded only once, to three digits. Adding 0 removes the sign of -0.
  const rounded = Math.abs(value) < 1 ? Math.round(value * 1000) / 1000 + 0 : value;
  const digits = (Math.abs(rounded) >= 100 ? INTEGER : THREE_DIGITS).format(rounded);
  return `${digits.replace("-", "−")}\u00a0${unit}`;
}

/** Format `value`, in W or Wh, with the prefix k or M. */
function formatWithPrefix(value, unit) {
  if (value == null) return MISSING;
  const [prefix, scale] = Math.abs(value) >= 1e6 ? ["M", 1e6] : ["k", 1e3];
  return formatQuantity(value / scale, prefix + unit);
}

export const formatWatts = (powerW) => formatWithPrefix(powerW, "W");
const NO_GENERATION_W = -1e6;
export const formatExportLimit = (limitW) =>
  limitW <= NO_GENERATION_W ? "No generation" : formatWatts(limitW);
export const formatWattHours = (energyWh) => formatWithPrefix(energyWh, "Wh");
export const formatMw = (powerMw) => formatWatts(powerMw == null ? null : 1e6 * powerMw);
export const formatMwh = (energyMwh) => formatWattHours(1e6 * energyMwh);
export const formatMs = (durationMs) => formatQuantity(durationMs, "ms");
export const formatVoltage = (pu) => (pu == null ? MISSING : `${pu.toFixed(3)}\u00a0pu`);
export const formatTime = (time) => new Date(time).toLocaleTimeString("en-GB");
export const formatDateTime = (time) =>
  new Date(time).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "medium" });
export const formatInteger = (count) => INTEGER.format(count);
export const formatIdentifier = (identifier) => identifier.replaceAll("_", " ");
export const formatAxis = (axis) => axis[0].toUpperCase() + axis.slice(1, -1);
export const formatDeviceKind = (kind) => DEVICE_LABELS[kind] ?? kind;

/** Round down, so that only a whole shows as 100%. */
export const formatPercent = (fraction) => `${Math.floor(1000 * fraction) / 10}%`;

export function formatCount(count, noun) {
  return `${INTEGER.format(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatDuration(durationS) {
  const minutes = Math.floor(durationS / 60);
  if (minutes < 2) return `${Math.floor(durationS)}\u00a0s`;
  if (minutes < 60) return `${minutes}\u00a0min`;
  return `${Math.floor(minutes / 60)}\u00a0h${minutes % 60 ? ` ${minutes % 60}\u00a0min` : ""}`;
}

export function formatVoltageRange({ voltage_min_pu, voltage_max_pu }) {
  if (voltage_min_pu == null) return MISSING;
  return `${voltage_min_pu.toFixed(3)} to ${formatVoltage(voltage_max_pu)}`;
}

// A default name, such as cell-4, only repeats the id.
export function formatLabel(kind, id, name) {
  if (kind === "Home") return name;
  return name === `${kind.toLowerCase()}-${id}` ? `${kind} ${id}` : `${kind} ${id} (${name})`;
}
