// A query's stages from left to right. Stages are planned as their inputs finish, so the graph grows.

import { isInFlight } from "./api.js";
import { h, meter, percent } from "./dom.js";
import { bytes, count, duration } from "./format.js";
import { stageColour } from "./timeline.js";

const CARD = { width: 232, height: 138 };
const GAP = { x: 104, y: 16 };
const SPREAD_BARS = 24;
const FRAME = 36;
const MIN_ZOOM = 0.75;
const MAX_CARDS = 6;

/** Puts each stage one column before its first reader, and level with the middle of its inputs. */
function layOut(stages) {
  const places = new Map(stages.map(stage => [stage.number, { stage, column: 0 }]));
  const inputsOf = stage => stage.inputs.map(number => places.get(number)).filter(Boolean);
  for (const { stage } of places.values()) {
    places.get(stage.number).column = Math.max(-1, ...inputsOf(stage).map(input => input.column)) + 1;
  }
  const columns = [];
  for (const place of [...places.values()].reverse()) {
    place.readers = [...places.values()].filter(reader => reader.stage.inputs.includes(place.stage.number));
    if (place.readers.length) place.column = Math.min(...place.readers.map(reader => reader.column)) - 1;
    (columns[place.column] ??= []).unshift(place);
  }
  columns.forEach((column, index) => {
    for (const place of column) {
      const heights = inputsOf(place.stage).map(input => input.y);
      place.wanted = heights.length ? (Math.min(...heights) + Math.max(...heights)) / 2 : Infinity;
    }
    let free = 0;
    for (const place of column.sort((a, b) => a.wanted - b.wanted || 0)) {
      [place.x, place.y] = [index * (CARD.width + GAP.x), place.wanted === Infinity ? free : Math.max(free, place.wanted)];
      free = place.y + CARD.height + GAP.y;
    }
  });
  return [...places.values()];
}

/** Such as "Scan orders, join, partial aggregate": the plan's weighty steps, in the order that rows meet them. */
function headline(stage) {
  const steps = stage.operators.toReversed().flatMap(({ description }) => {
    const [, table, step] = description.match(/^(?:Scan \S+?\.([^\s:]+)|(\w+ join|(?:\w+ )?aggregate|Sort|Window|Write|Recursion|Series|Limit|Union))/i) ?? [];
    return table ? `scan ${table}` : step?.toLowerCase().replace("inner ", "") ?? [];
  });
  const text = [...new Set(steps)].join(", ") || "pass rows on";
  return text[0].toUpperCase() + text.slice(1);
}

/** The input rows of finished tasks, smallest to largest, and the largest over the median. */
function skew(stage) {
  const rows = stage.attempts.filter(attempt => attempt.state === "committed").map(attempt => attempt.rows).sort((a, b) => a - b);
  const most = rows.at(-1);
  if (rows.length < 2 || !most) return "–";
  const bars = Math.min(rows.length, SPREAD_BARS);
  const heights = Array.from({ length: bars }, (_, bar) => rows[Math.round(bar * (rows.length - 1) / (bars - 1))] / most);
  const ratio = most / Math.max(rows[(rows.length - 1) >> 1], 1);
  return h("span.skew", { class: ratio >= 4 && "alarming", title: "Rows read by the largest task, over the median" },
    h("span.spread", heights.map(height => h("i", { style: { height: percent(height) } }))),
    `${ratio < 100 ? ratio.toFixed(1) : count(ratio)}×`);
}

function card({ stage, x, y }, query, chosen, choose) {
  const done = stage.committed_tasks;
  const live = stage.ended === null && isInFlight(query);
  const style = { left: `${x}px`, top: `${y}px`, width: `${CARD.width}px`, height: `${CARD.height}px`, color: stageColour(stage.number) };
  const fact = (label, value, alarming) => h("div", h("dt", label), h("dd", { class: alarming && "alarming" }, value));
  return h("button.stage", { style, class: live && "live", "aria-pressed": String(chosen === stage.number), onclick: () => choose(stage.number) },
    h("header", h("b", `Stage ${stage.number}`), h("span", duration(Math.max((stage.ended ?? query.elapsed) - stage.started, 0)))),
    h("p", { title: headline(stage) }, headline(stage)),
    meter(stage.ended === null ? done / stage.tasks : 1),
    h("dl",
      fact("Tasks", done === stage.tasks ? done : `${done}/${stage.tasks}`),
      fact("Rows in", count(stage.input_rows)),
      fact("CPU", duration(stage.cpu)),
      fact("Spill", stage.spilled_bytes ? bytes(stage.spilled_bytes) : "none", stage.spilled_bytes > 0),
      fact("Skew", skew(stage))));
}

/** What a stage has put out, flowing to its readers, or onward if it has none yet. */
function outflow(place, mostBytes) {
  const [x, y] = [place.x + CARD.width, place.y + CARD.height / 2];
  const width = 1.5 + 7 * Math.sqrt(place.stage.output_bytes / mostBytes);
  const flow = path => h("path", { d: `M${x} ${y}${path}`, "stroke-width": width, stroke: stageColour(place.stage.number) });
  const curve = reader => `H${reader.x - GAP.x}C${reader.x - 12} ${y} ${reader.x - 44} ${reader.y + CARD.height / 2} ${reader.x} ${reader.y + CARD.height / 2}`;
  const above = place.readers.every(reader => reader.y >= place.y);
  const label = (line, text) => h("text", { x: x + 8, y: y + (above ? -26 : 20) + 14 * line }, text);
  return [
    place.readers.length ? place.readers.map(curve).map(flow) : flow("h72"),
    label(0, `${count(place.stage.output_rows)} rows`),
    label(1, bytes(place.stage.output_bytes)),
  ];
}

/** Many stages read better as a list in time: each one's bar shows when it ran. */
function stageList(query, chosen, choose) {
  const line = stage => {
    const seconds = Math.max((stage.ended ?? query.elapsed) - stage.started, 0);
    const bar = { marginLeft: percent(stage.started / query.elapsed), width: percent(seconds / query.elapsed) };
    return h("button.stage-line", { style: { color: stageColour(stage.number) }, "aria-pressed": String(chosen === stage.number), onclick: () => choose(stage.number) },
      h("b", `Stage ${stage.number}`), h("p", headline(stage)), h("span", stage.inputs.length > 0 && `reads ${stage.inputs.join(", ")}`),
      h("span", `${stage.committed_tasks}/${stage.tasks} tasks`), h("span", `${count(stage.output_rows)} rows`), h("span", duration(seconds)),
      h("span.period", h("i", { style: bar })));
  };
  return h("div.stage-list", query.stages.map(line));
}

/** Shrinks to fit `room` pixels. A graph that would then be too small to read becomes a list. */
export function stageGraph(query, room, chosen, choose) {
  const places = layOut(query.stages);
  const width = Math.max(...places.map(place => place.x)) + CARD.width + 80;
  if (query.stages.length > MAX_CARDS && width * MIN_ZOOM > room) return stageList(query, chosen, choose);
  const height = Math.max(...places.map(place => place.y)) + CARD.height;
  const mostBytes = Math.max(1, ...query.stages.map(stage => stage.output_bytes));
  const zoom = Math.min(1, Math.max(MIN_ZOOM, (room - FRAME) / width));
  return h("div.scroll", h("div.graph", { style: { width: `${width}px`, height: `${height}px`, zoom } },
    h("svg", { width, height }, places.map(place => outflow(place, mostBytes))),
    places.map(place => card(place, query, chosen, choose))));
}
