// Draws a build's attempts by worker. It uses a canvas, because there may be 50,000 of them.

import { createElement, formatCount, formatDuration, getElement, updateChildren } from "./dom.js";

const STAGE_COLORS = [
  "#8d6fd1", "#4f86e0", "#2aa7b8", "#3aa76d", "#9bb13a",
  "#d9a520", "#a67c52", "#c678b4", "#5b67b0", "#2f7f72",
];
const LOST_COLOR = "#e5353c";
const CANCELLED_COLOR = "#9aa5b566";
const GRID_COLOR = "#9aa5b540";
const LABEL_WIDTH = 130;
const AXIS_HEIGHT = 22;
const RIGHT_MARGIN = 24;
const MIN_TICK_SPACING = 80;
const TARGET_HEIGHT = 320;
const MAX_LANE_HEIGHT = 14;
// Browsers draw nothing on a canvas with more pixels on a side.
const MAX_CANVAS_PIXELS = 16_384;
const HINT = "Point at an attempt for its details.";

const canvas = getElement("timeline");
let bars = [];

// Orders the workers by their first attempt, and gives concurrent attempts separate lanes.
function assignLanes(timeline) {
  const workers = new Map();
  for (const attempt of timeline.attempts.toSorted((a, b) => a.start_ms - b.start_ms)) {
    if (!workers.has(attempt.worker)) workers.set(attempt.worker, []);
    const lanes = workers.get(attempt.worker);
    const isFree = (lane) => (lane.at(-1).end_ms ?? Infinity) <= attempt.start_ms;
    const lane = lanes.find(isFree);
    if (lane) lane.push(attempt);
    else lanes.push([attempt]);
  }
  return [...workers];
}

function isLost(attempt) {
  return attempt.outcome === "lost" || attempt.outcome === "failed";
}

function drawAxis(context, durationMs, getX, height) {
  const minStepMs = Math.max(1, MIN_TICK_SPACING / Math.max(getX(1) - getX(0), 1e-9));
  const magnitude = 10 ** Math.floor(Math.log10(minStepMs));
  const stepMs = magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= minStepMs);
  context.textAlign = "center";
  for (let timeMs = 0; timeMs <= durationMs; timeMs += stepMs) {
    context.fillStyle = GRID_COLOR;
    context.fillRect(Math.round(getX(timeMs)), AXIS_HEIGHT - 4, 1, height);
    context.fillStyle = getComputedStyle(canvas).color;
    context.fillText(formatDuration(timeMs), getX(timeMs), 8);
  }
  context.textAlign = "left";
}

function drawBar(context, { attempt, x, y, width, height }, stageColors) {
  const colors = { cancelled: CANCELLED_COLOR, lost: LOST_COLOR, failed: LOST_COLOR };
  context.fillStyle = colors[attempt.outcome] ?? stageColors.get(attempt.stage);
  context.globalAlpha = attempt.outcome === "running" ? 0.5 : 1;
  context.fillRect(x, y, Math.max(width - 1, 1), height);
  context.globalAlpha = 1;
}

// A cross at the end of a lost lease keeps it visible at any scale, and without color vision.
function drawCross(context, { x, y, width, height }) {
  const cross = new Path2D(`M${x + width + 3} ${y + height / 2 - 4}l8 8m0 -8l-8 8`);
  context.lineCap = "round";
  Object.assign(context, { strokeStyle: LOST_COLOR, lineWidth: 2.5 }).stroke(cross);
}

function drawAttempts(timeline, stageColors) {
  const workers = assignLanes(timeline);
  const laneCount = workers.reduce((count, [, lanes]) => count + lanes.length, 0);
  const laneHeight = Math.max(1, Math.min(MAX_LANE_HEIGHT, Math.floor(TARGET_HEIGHT / laneCount)));
  const padding = Math.floor(laneHeight / 4);
  const height = AXIS_HEIGHT + laneCount * laneHeight + workers.length * 2 * padding + 4;
  const scale = Math.min(devicePixelRatio, MAX_CANVAS_PIXELS / height);
  canvas.style.height = `${height}px`;
  Object.assign(canvas, { width: canvas.clientWidth * scale, height: height * scale });
  const context = canvas.getContext("2d");
  context.scale(scale, scale);
  Object.assign(context, { font: "12px system-ui, sans-serif", textBaseline: "middle" });

  const durationMs = Math.max(timeline.elapsed_ms, 10);
  const plotWidth = canvas.clientWidth - LABEL_WIDTH - RIGHT_MARGIN;
  const getX = (timeMs) => LABEL_WIDTH + (plotWidth * timeMs) / durationMs;
  drawAxis(context, durationMs, getX, height);
  bars = [];
  let [y, labelBottom] = [AXIS_HEIGHT, 0];
  for (const [, lanes] of workers) {
    const workerName = lanes[0][0].worker_name;
    const labelY = y + padding + (lanes.length * laneHeight) / 2;
    if (labelY - 6 >= labelBottom) {
      context.fillStyle = getComputedStyle(canvas).color;
      context.fillText(workerName.length > 18 ? `…${workerName.slice(-17)}` : workerName, 0, labelY);
      labelBottom = labelY + 6;
      context.fillStyle = GRID_COLOR;
      context.fillRect(0, y, canvas.clientWidth, 1);
    }
    y += padding;
    for (const lane of lanes) {
      for (const attempt of lane) {
        const x = getX(attempt.start_ms);
        const width = getX(attempt.end_ms ?? durationMs) - x;
        bars.push({ attempt, workerName, x, y, width, height: Math.max(laneHeight - 1, 1) });
      }
      y += laneHeight;
    }
    y += padding;
  }
  bars.forEach((bar) => drawBar(context, bar, stageColors));
  bars.filter((bar) => isLost(bar.attempt)).forEach((bar) => drawCross(context, bar));
  canvas.ariaLabel = `${formatCount(bars.length, "attempt")} on ${formatCount(workers.length, "worker")}`;
}

function createLegendItem(color, text) {
  const swatch = createElement("i", {});
  swatch.style.background = color;
  return createElement("li", {}, swatch, text);
}

// `timeline` is null if the leader does not have it. Of the build's `attemptCount` attempts, it has
// only those that the current leader granted.
export function renderTimeline(stages, timeline, attemptCount) {
  const getColor = (index) => STAGE_COLORS[index % STAGE_COLORS.length];
  const stageColors = new Map(stages.map((stage, index) => [stage.name, getColor(index)]));
  const legend = stages.map(({ name, completed_task_count, task_count }) =>
    createLegendItem(stageColors.get(name), `${name} ${completed_task_count}/${task_count}`),
  );
  const attempts = timeline?.attempts ?? [];
  canvas.hidden = attempts.length === 0;
  if (canvas.hidden) {
    updateChildren("attempt", stages.length ? "The current leader has no attempts of this build." : "");
  } else {
    drawAttempts(timeline, stageColors);
    const count = (outcome) => attempts.filter((attempt) => attempt.outcome === outcome).length;
    const omittedCount = Math.max(timeline.omitted_attempt_count, attemptCount - attempts.length);
    const scope = omittedCount ? " among the attempts shown" : " under this leader";
    legend.push(createLegendItem(CANCELLED_COLOR, `${count("cancelled")} cancelled`));
    const failures = count("failed") ? `, ${count("failed")} failed` : "";
    legend.push(createLegendItem(LOST_COLOR, formatCount(count("lost"), "lost lease") + failures + scope));
    if (!canvas.matches(":hover")) {
      const omission = omittedCount ? ` Not shown: ${formatCount(omittedCount, "older attempt")}.` : "";
      updateChildren("attempt", HINT + omission);
    }
  }
  updateChildren("stages", ...legend);
}

canvas.addEventListener("pointermove", ({ offsetX, offsetY }) => {
  const bar = bars.findLast(
    ({ x, y, width, height }) =>
      offsetX >= x && offsetX <= x + width + 1 && offsetY >= y && offsetY <= y + height,
  );
  if (!bar) return updateChildren("attempt", HINT);
  const { stage, outcome, start_ms, end_ms } = bar.attempt;
  const duration = end_ms === null ? "" : ` after ${formatDuration(end_ms - start_ms)}`;
  const start = `started at ${formatDuration(start_ms)}`;
  updateChildren("attempt", `${stage} on ${bar.workerName}: ${start}, ${outcome}${duration}`);
});
