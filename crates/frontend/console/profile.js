// A query's operators as one tree, from the result down to the scans, with what each one cost.

import { h, meter, percent } from "./dom.js";
import { bytes, count, duration, sum } from "./format.js";
import { stageColour } from "./timeline.js";

/** An estimate that is wrong by this factor is pointed out. */
const MISESTIMATE = 10;
/** Operators that took less than this share of the time are dimmed. */
const MINOR_SHARE = 0.01;
/** Deeper operators are not indented further, so that a long chain of stages stays on the page. */
const MAX_INDENT = 28;

const timeOf = operator => operator.seconds + operator.waited_seconds;

/** The operators in reading order. Each stage hangs below the first operator that reads it. */
function flatten(stages) {
  const unlisted = new Map(stages.map(stage => [stage.number, stage]));
  const rows = [];
  function list(stage, depth) {
    if (!stage || !unlisted.delete(stage.number)) return;
    for (const operator of stage.operators) {
      rows.push({ ...operator, stage, indent: depth + operator.depth });
      const [, input] = operator.description.match(/^Stage (\d+)$/) ?? [];
      list(unlisted.get(Number(input)), depth + operator.depth + 1);
    }
  }
  for (const stage of stages.toReversed()) list(stage, 0);
  return rows;
}

function title({ description, stage, depth }) {
  if (depth === 0) return [h("b", `Stage ${stage.number}`), ` ${[description.toLowerCase(), ...stage.notes].join("; ")}`];
  const [, name, detail] = description.replace(/^Stage/, "Read stage").match(/^(.*?)((?::| by | order by | where | \().*)?$/s);
  return [h("b", name), detail];
}

function row(operator, totalSeconds, costliest) {
  const share = timeOf(operator) / totalSeconds;
  const ratio = (operator.rows + 1) / (operator.estimated_rows + 1);
  const misestimated = operator.stage.ended !== null && Math.max(ratio, 1 / ratio) >= MISESTIMATE;
  const size = value => h("td.number.minor", value ? bytes(value) : "");
  const style = { paddingLeft: `calc(12px + ${Math.min(operator.indent, MAX_INDENT)} * var(--indent))`, borderLeftColor: stageColour(operator.stage.number) };
  return h("tr", { class: operator === costliest ? "costliest" : share < MINOR_SHARE && "cheap" },
    h("td.operator", { style }, title(operator)),
    h("td.share", meter(share), h("span", percent(share))),
    h("td.number", duration(timeOf(operator))),
    h("td.number.minor", operator.waited_seconds >= 0.0005 ? duration(operator.waited_seconds) : ""),
    h("td.number", count(operator.rows)),
    h("td.number.minor", { class: misestimated && "alarming" }, count(operator.estimated_rows)),
    size(operator.input_bytes), size(operator.skipped_bytes), size(operator.peak_memory_bytes),
    h("td.number.minor.alarming", operator.spilled_bytes ? bytes(operator.spilled_bytes) : ""));
}

/** With a `chosen` stage, only its operators. Shares are always of the whole query's time. */
export function operatorTree(query, chosen) {
  const operators = flatten(query.stages.filter(stage => chosen === null || stage.number === chosen));
  const totalSeconds = sum(query.stages, stage => sum(stage.operators, timeOf));
  const costliest = totalSeconds > 0 && operators.reduce((most, next) => timeOf(next) > timeOf(most) ? next : most);
  const figures = ["Estimated", "Read", "Skipped", "Memory", "Spilled"].map(name => h("th.number.minor", name));
  return h("div.scroll.plan", h("table",
    h("thead", h("tr", h("th", "Operator"), h("th.share", "Share"), h("th.number", "Time"), h("th.number.minor", "Waiting"),
      h("th.number", "Rows"), figures)),
    h("tbody", operators.map(operator => row(operator, totalSeconds, costliest)))));
}
