// Plots the query rate, errors and latency of the query tier.

import { createElement, formatCount, getElement, showError, updateChildren } from "./dom.js";

const MIN_SPAN_MS = 60_000;

// Each series has a name, a CSS class, and a field of an interval. A rate divides that by seconds.
const PLOTS = [
  { title: "Queries/s", isRate: true, series: [["all", "accent", "query_count"]] },
  {
    title: "Errors/s",
    isRate: true,
    series: [
      ["503", "failure", "failed_count"],
      ["429", "warning", "refused_count"],
      ["other", "muted", "client_error_count"],
    ],
  },
  { title: "Latency, ms", series: [["p99", "warning", "p99_ms"], ["p50", "accent", "p50_ms"]] },
];

let history = null;
// The position of the pointer as a fraction of a plot's width, or null.
let pointerFraction = null;

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function formatValue(value) {
  return value?.toLocaleString("en-US", { maximumSignificantDigits: 3 }) ?? "–";
}

function formatClockTime(timeMs) {
  return new Date(timeMs).toISOString().slice(11, 19);
}

function roundUpLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 4, 6, 8, 10].find((factor) => factor * magnitude >= value);
}

// Each interval is a horizontal segment, and a null value leaves a gap.
function createPathData(values, firstX, limit) {
  const segments = values.map((value, index) => {
    if (value === null) return "";
    const command = (values[index - 1] ?? null) === null ? "M" : "L";
    return `${command}${firstX + index} ${(1 - value / limit).toFixed(3)}h1`;
  });
  return segments.join("");
}

function createPlot({ title, isRate, series }) {
  const { intervals, interval_ms } = history;
  const divisor = isRate ? interval_ms / 1000 : 1;
  const lines = series.map(([name, className, field]) => {
    const values = intervals.map(({ [field]: value }) => (value === null ? null : value / divisor));
    return { name, className, values };
  });
  const limit = roundUpLimit(Math.max(1, ...lines.flatMap(({ values }) => values)));
  const width = Math.max(intervals.length, MIN_SPAN_MS / interval_ms);
  const firstX = width - intervals.length;
  const selectedX = Math.min(Math.floor((pointerFraction ?? 1) * width), width - 1);
  const formatX = (x) => formatClockTime(intervals[0].start_time_ms + (x - firstX) * interval_ms);
  const shapes = lines.map(({ className, values }) =>
    createSvgElement("path", { class: className, d: createPathData(values, firstX, limit) }),
  );
  const times = [formatX(0), `${formatX(width)} UTC`];
  if (pointerFraction !== null) {
    shapes.push(createSvgElement("rect", { x: selectedX, width: 1, height: 1 }));
    times.splice(1, 0, `values at ${formatX(selectedX)}`);
  }
  const legend = lines.map(({ name, className, values }) =>
    createElement("span", { className }, `${name}: ${formatValue(values[selectedX - firstX])}`),
  );
  const createAxis = (className, labels) =>
    createElement("div", { className }, ...labels.map((label) => createElement("span", {}, label)));
  const attributes = { viewBox: `0 0 ${width} 1`, preserveAspectRatio: "none", role: "img" };
  return createElement(
    "figure",
    {},
    createElement("figcaption", {}, createElement("strong", {}, title), ...legend),
    createAxis("value-axis", [limit, limit / 2, 0].map(formatValue)),
    createSvgElement("svg", { ...attributes, "aria-label": title }, ...shapes.reverse()),
    createAxis("time-axis", times),
  );
}

function drawPlots() {
  const hasIntervals = history?.intervals.length > 0;
  const notice = createElement("p", { className: "muted" }, "No query node has reported its queries.");
  updateChildren("plots", ...(hasIntervals ? PLOTS.map(createPlot) : [notice]));
}

export async function refreshPlots(request) {
  history = await request("cluster", "queries");
  drawPlots();
  const urls = history.unreachable_nodes;
  const nodes = formatCount(urls.length, "query node");
  showError("plots-error", urls.length ? `The plots lack ${nodes}: ${urls.join(", ")}` : null);
}

for (const type of ["pointermove", "pointerleave"]) {
  getElement("plots").addEventListener(type, ({ target, clientX }) => {
    const bounds = target.closest("svg")?.getBoundingClientRect();
    pointerFraction = bounds ? Math.max(clientX - bounds.left, 0) / bounds.width : null;
    if (history) drawPlots();
  });
}
