// The SQL editor. Its text and its last run outlast a visit to another page.

import { call } from "./api.js";
import { h, panel, problem, render, table } from "./dom.js";
import { duration, plural } from "./format.js";

const text = h("textarea", { spellcheck: "false", "aria-label": "SQL", placeholder: "SELECT * FROM system.workers" });
const [controls, outcome] = [h("footer"), h("div")];

const CANCEL_AGAIN_MILLISECONDS = 300;
const NO_ANSWER = { message: "No answer came, so the outcome is not known.", hint: "Changes may have been committed. Look before you repeat them." };
const TOO_LATE = "The cancel came too late: everything ran to its end.";

/** The run that is under way: its `name`, its `request`, and whether it `isCancelled`. */
let running = null;

export function openInEditor(sql) {
  text.value = sql;
  location.hash = "#/editor";
}

/** Each button keeps its place, so that a second click never lands on another. */
function showControls() {
  const watch = ["Running. ", h("a", { href: "#/queries" }, "Watch it")];
  const giveUp = ["Cancelling, and waiting for the outcome. ", h("button.small", { onclick: () => running.request.abort() }, "Stop waiting")];
  render(controls,
    h("button.primary", { disabled: Boolean(running), onclick: run }, "Run"),
    h("button.danger", { disabled: !running || running.isCancelled, onclick: () => cancel(running) }, "Cancel"),
    h("span.muted", !running ? "Run and Ctrl+Enter run the selection, or else everything" : running.isCancelled ? giveUp : watch));
}

/** The run's own request stays open, since only its answer says whether a write has committed. */
async function cancel(target) {
  target.isCancelled = true;
  showControls();
  while (running === target) {
    const options = { method: "POST", signal: target.request.signal };
    await call(`runs/${target.name}/cancel`, options).catch(error => console.info("Cannot cancel yet:", error));
    await new Promise(resolve => setTimeout(resolve, CANCEL_AGAIN_MILLISECONDS));
  }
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

/**
 * Says where an error is, and puts the caret there. The selection decides what runs next, so this neither makes nor ends one.
 * The server counts characters from 1, and a text area counts UTF-16 units from 0.
 */
function pointAt(before, sql, position) {
  const ahead = before + [...sql].slice(0, position - 1).join("");
  if (text.selectionStart === text.selectionEnd) text.setSelectionRange(ahead.length, ahead.length);
  const lines = ahead.split("\n");
  return h("p.muted", `At line ${lines.length}, column ${[...lines.at(-1)].length + 1}`);
}

async function run(event) {
  // A quick statement has ended before the second half of a double click, or before a held key repeats.
  if (running || event.detail > 1 || event.repeat) return;
  const [start, end] = text.selectionEnd > text.selectionStart ? [text.selectionStart, text.selectionEnd] : [0, text.value.length];
  const [before, sql, began] = [text.value.slice(0, start), text.value.slice(start, end), performance.now()];
  running = { name: crypto.getRandomValues(new Uint32Array(4)).join("-"), request: new AbortController(), isCancelled: false };
  showControls();
  outcome.replaceChildren();
  // A browser shows the selection only while the text has the focus.
  text.focus();
  try {
    const headers = { "crossdock-run": running.name };
    const answer = await call("sql", { method: "POST", body: sql, headers, signal: running.request.signal });
    const tooLate = running.isCancelled && problem({ message: TOO_LATE, hint: "Whatever it changed is committed." });
    render(outcome, tooLate, result(answer, (performance.now() - began) / 1000));
  } catch (error) {
    render(outcome, problem(error.sqlstate ? error : NO_ANSWER), error.position && pointAt(before, sql, error.position));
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
