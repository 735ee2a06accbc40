// Attempts over time, one row for each worker. In a large cluster only the workers that lost or
// redid something keep a full row; the rest share one band, which still shows the work's shape.

import { h, tip } from "./dom.js";
import { bytes, count, duration, plural } from "./format.js";

// No reds or ambers, which are kept for what went wrong.
const STAGE_COLOURS = ["#7586a0", "#58a9cf", "#4a7fc1", "#3a9c92", "#8a77c9", "#6b9c4a", "#b073a8"];
export const stageColour = number => STAGE_COLOURS[number % STAGE_COLOURS.length];

const CAUSES = {
  "worker lost": "Its worker was lost",
  "worker silent": "Its worker fell silent",
  "straggler": "It was slow, so a copy was started",
  "out of memory": "It needed more memory",
  "failure": "It failed",
};
export const causeOf = attempt => CAUSES[attempt.cause] ?? attempt.cause;

const FULL_ROWS = 24;
const FULL_ROWS_IN_A_CROWD = 8;
const CROWD_HEIGHT = 200;
const MARGIN = { left: 56, leftOfCrowd: 96, right: 24, top: 24 };
const PIXELS_PER_TICK = 64;

const broke = attempt => attempt.state === "lost" || attempt.state === "failed";
const isRetry = attempt => attempt.cause !== "first";

export function legend(query, attempts) {
  const key = (colour, label) => h("span", h("i", { style: { background: colour } }), label);
  return h("div.legend",
    query.stages.length <= STAGE_COLOURS.length && query.stages.map(({ number }) => key(stageColour(number), `Stage ${number}`)),
    attempts.some(broke) && key("var(--bad)", "Lost or failed"),
    attempts.some(isRetry) && key("var(--retry)", "Retry"),
    attempts.some(attempt => attempt.state === "stopped") && key("var(--idle)", "Stopped"));
}

/** Gives each attempt the first lane of its worker that is free, and each worker its height. */
function layOut(attempts, elapsed) {
  const byWorker = new Map();
  for (const attempt of attempts) {
    if (!byWorker.has(attempt.worker)) byWorker.set(attempt.worker, { worker: attempt.worker, laneEnds: [], trouble: 0 });
    const row = attempt.row = byWorker.get(attempt.worker);
    const free = row.laneEnds.findIndex(end => end <= attempt.started);
    attempt.lane = free < 0 ? row.laneEnds.length : free;
    row.laneEnds[attempt.lane] = attempt.ended ?? elapsed;
    row.trouble = Math.max(row.trouble, broke(attempt) ? 2 : Number(isRetry(attempt)));
  }
  const rows = [...byWorker.values()].sort((a, b) => a.worker - b.worker);
  const troubled = rows.filter(row => row.trouble).sort((a, b) => b.trouble - a.trouble);
  const full = rows.length <= FULL_ROWS ? rows : troubled.slice(0, FULL_ROWS_IN_A_CROWD);
  const crowd = rows.filter(row => !full.includes(row));
  const rowHeight = rows.length <= 12 ? 36 : 22;
  full.forEach((row, index) => Object.assign(row, { top: MARGIN.top + index * rowHeight, height: rowHeight - 8 }));
  const crowdTop = MARGIN.top + full.length * rowHeight + 4;
  crowd.forEach((row, index) => Object.assign(row, { top: crowdTop + index * CROWD_HEIGHT / crowd.length, height: CROWD_HEIGHT / crowd.length }));
  const lanes = Math.max(0, ...full.map(row => row.laneEnds.length));
  for (const row of rows) row.lanes = full.includes(row) ? lanes : row.laneEnds.length;
  return { full, crowd, crowdTop, height: crowdTop + (crowd.length ? CROWD_HEIGHT : 0) };
}

function box(attempt, xOf, elapsed) {
  const laneHeight = attempt.row.height / attempt.row.lanes;
  const [left, right] = [xOf(attempt.started), xOf(attempt.ended ?? elapsed)];
  const least = broke(attempt) || isRetry(attempt) ? 3 : 0;
  return {
    attempt, left, top: attempt.row.top + attempt.lane * laneHeight,
    width: Math.max(right - left - 1, 1, least), height: Math.max(laneHeight > 3 ? laneHeight - 1 : laneHeight, least),
  };
}

function drawAxes(context, colour, layout, xOf, elapsed) {
  const most = Math.min(10, Math.max(2, (xOf(elapsed) - xOf(0)) / PIXELS_PER_TICK));
  const magnitude = 10 ** Math.floor(Math.log10(elapsed / most));
  const step = magnitude * ([1, 2, 5].find(factor => elapsed / (magnitude * factor) <= most) ?? 10);
  const [unit, perSecond] = elapsed < 1 ? ["ms", 1000] : ["s", 1];
  context.fillStyle = colour("--page");
  for (const row of layout.full) context.fillRect(xOf(0), row.top - 2, xOf(elapsed) - xOf(0), row.height + 3);
  context.textAlign = "center";
  for (let tick = 0; tick * step <= elapsed; tick++) {
    context.fillStyle = colour("--line");
    context.fillRect(Math.round(xOf(tick * step)), MARGIN.top - 6, 1, layout.height);
    context.fillStyle = colour("--muted");
    context.fillText(`${Number((tick * step * perSecond).toPrecision(6))} ${unit}`, xOf(tick * step), 8);
  }
  context.textAlign = "right";
  for (const row of layout.full) {
    context.fillStyle = colour(row.trouble === 2 ? "--bad" : "--muted");
    context.fillText(`w${row.worker}`, xOf(0) - 12, row.top + row.height / 2);
  }
  context.fillStyle = colour("--muted");
  if (layout.crowd.length) context.fillText(plural(layout.crowd.length, "worker"), xOf(0) - 12, layout.crowdTop + CROWD_HEIGHT / 2);
}

/** A line from where each task was given up to where it started again, and a word on the first few. */
function drawRetries(context, colour, boxes) {
  const boxOf = new Map(boxes.map(box => [box.attempt, box]));
  const retries = boxes.filter(({ attempt }) => isRetry(attempt) && attempt.previous);
  context.strokeStyle = colour("--retry");
  for (const to of retries.slice(0, 40)) {
    const from = boxOf.get(to.attempt.previous);
    const [x, y, toY] = [Math.min(from.left + from.width, to.left), from.top + from.height / 2, to.top + to.height / 2];
    context.beginPath();
    context.moveTo(x, y);
    context.bezierCurveTo(x + 12, y, to.left - 12, toY, to.left, toY);
    context.stroke();
  }
  const lastOfRow = new Map(boxes.map(box => [box.attempt.row, box]));
  context.textAlign = "left";
  Object.assign(context, { fillStyle: colour("--bad"), strokeStyle: colour("--page"), lineWidth: 5, lineJoin: "round" });
  for (const [row, last] of lastOfRow) {
    if (last.attempt.state === "lost" && row.height >= 12) {
      const label = ["✕ worker lost", last.left + last.width + 14, row.top + row.height / 2];
      context.strokeText(...label);
      context.fillText(...label);
    }
  }
}

function describe(attempt) {
  const took = attempt.ended === null ? "" : ` after ${duration(attempt.ended - attempt.started)}`;
  return [
    h("b", `Stage ${attempt.stage}, task ${attempt.task}, on w${attempt.worker}`),
    `${attempt.state}${took}`,
    attempt.rows > 0 && `${count(attempt.rows)} rows read`,
    attempt.spilled > 0 && `${bytes(attempt.spilled)} spilled`,
    isRetry(attempt) && `Retry: ${causeOf(attempt).toLowerCase()}`,
    attempt.error,
  ];
}

/** `attempts` are in the order that they started. */
export function drawTimeline(canvas, attempts, queryElapsed) {
  const elapsed = attempts.reduce((latest, attempt) => Math.max(latest, attempt.ended), Math.max(queryElapsed, 0.01));
  const layout = layOut(attempts, elapsed);
  const width = canvas.parentElement.clientWidth;
  Object.assign(canvas, { width: width * devicePixelRatio, height: layout.height * devicePixelRatio });
  Object.assign(canvas.style, { width: `${width}px`, height: `${layout.height}px` });
  const [context, style] = [canvas.getContext("2d"), getComputedStyle(canvas)];
  const colour = name => style.getPropertyValue(name);
  context.scale(devicePixelRatio, devicePixelRatio);
  Object.assign(context, { font: `11px ${style.fontFamily}`, textBaseline: "middle" });

  const margin = layout.crowd.length ? MARGIN.leftOfCrowd : MARGIN.left;
  const xOf = seconds => margin + seconds / elapsed * (width - margin - MARGIN.right);
  const boxes = attempts.map(attempt => box(attempt, xOf, elapsed));
  const notable = ({ attempt }) => Number(broke(attempt) || isRetry(attempt));
  const backToFront = boxes.toSorted((a, b) => notable(a) - notable(b));
  const [bad, retry, idle] = ["--bad", "--retry", "--idle"].map(colour);
  drawAxes(context, colour, layout, xOf, elapsed);
  for (const { attempt, left, top, width, height } of backToFront) {
    context.fillStyle = broke(attempt) ? bad : isRetry(attempt) ? retry : attempt.state === "stopped" ? idle : stageColour(attempt.stage);
    context.fillRect(left, top, width, height);
  }
  drawRetries(context, colour, boxes);

  canvas.onmouseleave = event => tip(event);
  canvas.onmousemove = event => {
    const near = (position, start, size) => position >= start - 1 && position <= start + size + 1;
    const found = backToFront.findLast(box => near(event.offsetX, box.left, box.width) && near(event.offsetY, box.top, box.height));
    tip(event, found && describe(found.attempt));
  };
}
