// The SQL editor. Its text and its last run outlast a visit to another page.

import { call } from "./api.js";
import { h, panel, problem, render, table } from "./dom.js";
import { duration, plural } from "./format.js";

const text = h("textarea", { spellcheck: "false", "aria-label": "SQL", placeholder: "SELECT * FROM system.workers" });
const [controls, outcome] = [h("footer"), h("div")];

/** Aborts the request that is under way, which cancels its query. */
let running = null;

export function openInEditor(sql) {
  text.value = sql;
  location.hash = "#/editor";
}

function showControls() {
  render(controls,
    running ? h("button.danger", { onclick: () => running.abort() }, "Cancel") : h("button.primary", { onclick: run }, "Run"),
    h("span.muted", running ? ["Running. ", h("a", { href: "#/queries" }, "Watch it")] : "Ctrl+Enter runs the selection, or everything"));
}

function result(answer, seconds) {
  const took = h("span.muted", duration(seconds), answer.query && [" · ", h("a", { href: `#/queries/${answer.query}` }, "Stages")]);
  if (!answer.columns) return panel(answer.tag || "Nothing to run", took, answer.warnings?.map(warning => h("p.empty", warning)));
  const columns = answer.columns.map((column, index) => [
    [column.name, h("small", column.type)],
    row => row[index] ?? h("span.null", "null"),
    column.numeric ? "number" : null,
  ]);
  const title = `${answer.complete ? "" : "The first "}${plural(answer.rows.length, "row")}`;
  return panel(title, took, h("div.rows", table(columns, answer.rows)));
}

/** The server counts characters from 1, and a text area counts UTF-16 units from 0. */
function pointAt(sql, position, start) {
  const offset = start + [...sql].slice(0, position - 1).join("").length;
  text.focus();
  text.setSelectionRange(offset, offset + text.value.slice(offset).match(/^\w*/)[0].length);
}

async function run(event) {
  if (running) return;
  const chosen = event.type === "keydown" && text.selectionEnd > text.selectionStart;
  const [start, end] = chosen ? [text.selectionStart, text.selectionEnd] : [0, text.value.length];
  const [sql, began] = [text.value.slice(start, end), performance.now()];
  running = new AbortController();
  showControls();
  outcome.replaceChildren();
  try {
    const answer = await call("sql", { method: "POST", body: sql, signal: running.signal });
    render(outcome, result(answer, (performance.now() - began) / 1000));
  } catch (error) {
    render(outcome, problem(running.signal.aborted ? { message: "Cancelled." } : error));
    if (error.position) pointAt(sql, error.position, start);
  }
  running = null;
  showControls();
}

text.value = sessionStorage.getItem("sql") ?? "";
text.oninput = () => sessionStorage.setItem("sql", text.value);
text.onkeydown = event => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) run(event);
};

export const editorPage = root => async () => {
  root.append(h("section.panel.editor", text, controls), outcome);
  showControls();
  text.focus();
};
