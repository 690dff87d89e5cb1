// Charts on uPlot, shared by the console and by run reports. This module imports nothing, so
// that a report can inline it.

const AXIS_FONT = "11px Inter, system-ui, sans-serif";
const INTEGER_TICKS = { incrs: [1, 2, 5, 10, 20, 50, 100, 200, 500, 1000] };

function getColor(name) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();
}

function formatNumber(value) {
  return (value + 0).toLocaleString("en-US", { maximumSignificantDigits: 6 }).replace("-", "−");
}

function createSeries({ label, color, style = "line" }, unit) {
  const stroke = getColor(color);
  const stepped = uPlot.paths.stepped({ align: 1 });
  const optionsByStyle = {
    line: { width: 1.75 },
    steps: { width: 1.75, paths: stepped },
    dashed: { width: 1.5, dash: [6, 4], paths: stepped },
    area: { width: 1.75, fill: `${stroke}22`, paths: stepped },
    points: { paths: () => null, points: { show: true, size: 5, width: 0, fill: stroke } },
  };
  const value = (_, number) => (number == null ? "" : `${formatNumber(number)} ${unit}`);
  return { label, stroke, value, points: { show: false }, ...optionsByStyle[style] };
}

function createAxis(formatTick, size) {
  const line = { stroke: getColor("border"), width: 1 };
  const axis = { stroke: getColor("muted"), font: AXIS_FONT, grid: line, ticks: line, size };
  return { ...axis, values: (_, ticks) => ticks.map(formatTick) };
}

function createFormatter(unit) {
  if (unit === undefined) return (timeS) => new Date(1000 * timeS).toLocaleTimeString("en-GB");
  return (value) => `${formatNumber(value)} ${unit}`;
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
}) {
  const element = document.createElement("div");
  element.className = "chart";
  const isTimeAxis = xUnit === undefined;
  const isIdAxis = xUnit === "";
  let smallestMaximum = 0;
  const getRangeWithZero = (_, minimum, maximum) =>
    uPlot.rangeNum(Math.min(minimum, 0), Math.max(maximum, smallestMaximum), 0.1, true);
  const options = {
    width: 300,
    height,
    scales: {
      x: { time: isTimeAxis, range: isIdAxis ? (_, low, high) => [low - 0.5, high + 0.5] : null },
      y: unit === "pu" ? {} : { range: getRangeWithZero },
    },
    axes: [
      { ...createAxis(formatX, 30), space: 80, ...(isIdAxis && INTEGER_TICKS) },
      createAxis(createFormatter(unit), 78),
    ],
    series: [
      { label: xLabel, value: (_, x) => (x == null ? "" : formatX(x)) },
      ...series.map((definition) => createSeries(definition, unit)),
    ],
    legend: { markers: { width: 0, fill: (plot, index) => plot.series[index].stroke() } },
    hooks: { draw: [(plot) => drawMarkers(plot, markers)] },
  };
  const plot = new uPlot(options, [[], ...series.map(() => [])], element);
  const observer = new ResizeObserver(() => {
    if (element.isConnected) return plot.setSize({ width: element.clientWidth, height });
    observer.disconnect();
    plot.destroy();
  });
  observer.observe(element);
  /** Plot `columns`, x values first. The y axis reaches at least `axisMaximum`. */
  function setData(columns, axisMaximum = 0) {
    smallestMaximum = axisMaximum;
    plot.setData(columns);
  }
  return { element, setData };
}
