// Charts on uPlot, shared by the console and by run reports. This module imports nothing, so
// that a report can inline it.

const AXIS_FONT = "11px Inter, system-ui, sans-serif";
const LEGEND_HEIGHT_PX = 26;
const INTEGER_TICKS = { incrs: [1, 2, 5, 10, 20, 50, 100, 200, 500, 1000] };

function getColor(name) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();
}

function formatNumber(value) {
  return (value + 0).toLocaleString("en-US", { maximumSignificantDigits: 6 }).replace("-", "−");
}

/** A series with `isClipped` does not widen the y axis. */
function createSeries({ label, color, style = "line", isClipped = false }, unit) {
  const stroke = getColor(color);
  const stepped = uPlot.paths.stepped({ align: 1 });
  const optionsByStyle = {
    line: { width: 1.75 },
    steps: { width: 1.75, paths: stepped },
    dashed: { width: 1.5, dash: [6, 4], paths: stepped },
    area: { width: 1.75, fill: `${stroke}22`, paths: stepped },
    points: { paths: () => null, points: { show: true, size: 5, width: 0, fill: stroke } },
  };
  const value = (_, number) => (number == null ? "" : createFormatter(unit)(number));
  const defaults = { label, stroke, value, auto: !isClipped, points: { show: false } };
  return { ...defaults, ...optionsByStyle[style] };
}

function createAxis(formatTick, size) {
  const line = { stroke: getColor("border"), width: 1 };
  const axis = { stroke: getColor("muted"), font: AXIS_FONT, grid: line, ticks: line, size };
  return { ...axis, values: (_, ticks) => ticks.map(formatTick) };
}

function createFormatter(unit) {
  if (unit === undefined) return (timeS) => new Date(1000 * timeS).toLocaleTimeString("en-GB");
  return (value) =>
    unit === "MW" && value && Math.abs(value) < 1
      ? `${formatNumber(1000 * value)} kW`
      : `${formatNumber(value)} ${unit}`;
}

function drawMarkers(plot, markers) {
  const { ctx: context, bbox: area } = plot;
  context.save();
  context.fillStyle = getColor("purple");
  context.font = `600 ${11 * devicePixelRatio}px Inter, system-ui, sans-serif`;
  context.textAlign = "center";
  context.textBaseline = "bottom";
  for (const { x, label } of markers) {
    const left = plot.valToPos(x, "x", true);
    if (left < area.left || left > area.left + area.width) continue;
    context.fillRect(left, area.top, devicePixelRatio, area.height);
    context.fillText(label, left, area.top - 2);
  }
  context.restore();
}

function drawLimits(plot, limits) {
  const { ctx: context, bbox: area } = plot;
  context.save();
  context.fillStyle = getColor("red");
  for (const limit of limits) {
    context.fillRect(area.left, plot.valToPos(limit, "y", true), area.width, devicePixelRatio);
  }
  context.restore();
}

function isZoomed({ data: [xValues], scales: { x } }) {
  return x.min !== null && (x.min > xValues[0] || x.max < xValues.at(-1));
}

/**
 * Return `{element, setData}` for a chart that follows the width of its element.
 * Without `xUnit`, x values are Unix times in seconds; with an empty one, they are ids.
 * `formatX` returns the label of an x value. `markers` are labelled vertical lines.
 */
export function createChart({
  series,
  unit,
  xLabel = "Time",
  xUnit,
  formatX = createFormatter(xUnit),
  height = 220,
  markers = [],
  includesZero = unit !== "pu",
}) {
  const element = document.createElement("div");
  element.className = "chart";
  const isTimeAxis = xUnit === undefined;
  const isIdAxis = xUnit === "";
  let plot = null;
  let content = { columns: [[], ...series.map(() => [])], visibleValues: [], limits: [] };

  function getXRange({ data: [xValues] }, minimum, maximum) {
    if (xValues.length === 1) return [xValues[0] - 0.5, xValues[0] + 0.5];
    return isIdAxis ? [Math.ceil(minimum) - 0.5, Math.floor(maximum) + 0.5] : [minimum, maximum];
  }

  function getYRange({ series: [{ idxs: [firstRow, lastRow] = [] }] }, minimum, maximum) {
    const visibleValues = content.visibleValues.slice(firstRow, lastRow + 1).flat();
    const values = [minimum, maximum, ...visibleValues, ...content.limits];
    const known = [...values, includesZero ? 0 : null].filter(Number.isFinite);
    if (known.length === 0) return [null, null];
    return uPlot.rangeNum(Math.min(...known), Math.max(...known), 0.1, true);
  }

  const createOptions = () => ({
    width: element.clientWidth,
    height,
    scales: { x: { time: isTimeAxis, range: getXRange }, y: { range: getYRange } },
    axes: [
      { ...createAxis(formatX, 30), space: 80, ...(isIdAxis && INTEGER_TICKS) },
      createAxis(createFormatter(unit), 78),
    ],
    series: [
      { label: xLabel, value: (_, x) => (x == null ? "" : formatX(x)) },
      ...series.map((definition) => createSeries(definition, unit)),
    ],
    legend: { markers: { width: 0, fill: (self, index) => self.series[index].stroke() } },
    hooks: {
      draw: [(self) => drawMarkers(self, markers), (self) => drawLimits(self, content.limits)],
    },
  });

  // A plot listens on the window, so it exists only while its element is in the document.
  new ResizeObserver(() => {
    if (element.isConnected) {
      plot ??= new uPlot(createOptions(), content.columns, element);
      plot.setSize({ width: element.clientWidth, height });
    } else {
      plot?.destroy();
      plot = null;
    }
  }).observe(element.appendChild(document.createElement("div")));
  element.style.minHeight = `${height + LEGEND_HEIGHT_PX}px`;

  /**
   * Plot `columns`, x values first, and keep the zoom. `limits` are horizontal lines. The y axis
   * includes each row's `visibleValues` while that row is in view.
   */
  function setData(columns, { visibleValues = [], limits = [] } = {}) {
    content = { columns, visibleValues, limits };
    if (!plot) return;
    const keepsZoom = isZoomed(plot);
    plot.setData(columns, !keepsZoom);
    if (keepsZoom) plot.redraw();
  }
  return { element, setData };
}
