// Line plots of the last minutes.

import { createElement, createSpan, createSvgElement } from "./elements.js";
import { formatDuration, formatRate } from "./format.js";

const WIDTH = 400;
const HEIGHT = 150;
const AREA = { left: 62, right: WIDTH - 6, top: 8, bottom: HEIGHT - 20 };
/** A longer interval is drawn flat, since a slope would suggest a trend that was not measured. */
const MAX_SLOPE_MS = 5000;
const MIN_POINT_COUNT = 10;
const SPANS_MS = [60_000, 120_000, 300_000];

// An axis has `ticks`, `formatValue`, and `getFraction`, which maps a value to its height from 0 to 1.

export function createRateAxis(values) {
  const maxValue = Math.max(1024, ...values);
  const unit = 1024 ** Math.floor(Math.log2(maxValue) / 10);
  const limit = unit * [1, 2, 4, 6, 10, 20, 40, 60, 100, 200, 400, 600, 1024].find((factor) => factor * unit >= maxValue);
  return { ticks: [0, limit / 2, limit], formatValue: formatRate, getFraction: (value) => value / limit };
}

/** It is logarithmic, so that a stall of seconds leaves the usual milliseconds readable. */
export function createLatencyAxis(valuesMs) {
  const minExponent = valuesMs.some((valueMs) => valueMs < 1) ? -1 : 0;
  const decadeCount = Math.ceil(Math.log10(Math.max(100, ...valuesMs))) - minExponent;
  return {
    ticks: Array.from({ length: decadeCount + 1 }, (_, index) => 10 ** (minExponent + index)),
    formatValue: formatDuration,
    getFraction: (valueMs) => Math.max(0, Math.log10(valueMs) - minExponent) / decadeCount,
  };
}

/** A value joins the previous one if no time or value is missing between them. */
function buildPath(points, getValue, getX, getY) {
  let previousTimeMs = null;
  let path = "";
  for (const point of points.filter((candidate) => getValue(candidate) != null)) {
    const y = getY(getValue(point)).toFixed(1);
    const startTimeMs = point.timeMs - point.durationMs;
    if (startTimeMs !== previousTimeMs || point.durationMs > MAX_SLOPE_MS) {
      path += `${startTimeMs === previousTimeMs ? "L" : "M"}${getX(startTimeMs).toFixed(1)},${y}`;
    }
    path += `L${getX(point.timeMs).toFixed(1)},${y}`;
    previousTimeMs = point.timeMs;
  }
  return path;
}

/** Each of the two `series` has a `label` and a `getValue` function. */
export function createPlot(points, series, createAxis) {
  const endTimeMs = points.at(-1)?.timeMs ?? 0;
  const spanMs = SPANS_MS.find((span) => points.every((point) => endTimeMs - point.timeMs <= span)) ?? SPANS_MS.at(-1);
  const values = series.flatMap(({ getValue }) => points.map(getValue)).filter((value) => value != null);
  const { ticks, formatValue, getFraction } = createAxis(values);
  const getX = (timeMs) => AREA.right - (AREA.right - AREA.left) * Math.min(1, (endTimeMs - timeMs) / spanMs);
  const getY = (value) => AREA.bottom - (AREA.bottom - AREA.top) * getFraction(value);
  const createLabel = (x, y, anchor, text) => createSvgElement("text", { x, y, "text-anchor": anchor }, text);
  const grid = ticks.map((value) => [
    createSvgElement("line", { x1: AREA.left, x2: AREA.right, y1: getY(value), y2: getY(value) }),
    createLabel(AREA.left - 6, getY(value) + 4, "end", value === 0 ? "0" : formatValue(value)),
  ]);
  const legend = series.map(({ label, getValue }, index) =>
    createSpan(
      `legend series-${index}`,
      `${label} `,
      createElement("b", {}, formatValue(points.length === 0 ? null : getValue(points.at(-1)))),
    ),
  );
  return [
    createElement("p", { class: "legends" }, legend),
    createSvgElement(
      "svg",
      { class: "plot", viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": "Plot of the values above" },
      grid,
      createLabel(AREA.left, HEIGHT - 4, "start", `${formatDuration(spanMs)} ago`),
      createLabel(AREA.right, HEIGHT - 4, "end", "now"),
      points.length < MIN_POINT_COUNT && createLabel((AREA.left + AREA.right) / 2, HEIGHT - 4, "middle", "recorded while this page is open"),
      series.map(({ getValue }, index) =>
        createSvgElement("path", { class: `series-${index}`, d: buildPath(points, getValue, getX, getY) }),
      ),
    ),
  ];
}
