// The saved queries and the history, beside the editor.

import { h, render, state } from "./dom.js";
import { moment } from "./format.js";
import { gist } from "./sql.js";
import { pastRuns, remember, saved } from "./storage.js";

/** `open` is given a text, and its name if it has one. */
export function library(open) {
  const search = h("input", { type: "search", placeholder: "Find a query", "aria-label": "Find a query", oninput: draw });
  const lists = h("div");

  function remove(query) {
    saved.delete(query.id);
    remember(query.sql, "deleted");
  }

  const savedEntry = query => h("li",
    h("button", { title: gist(query.sql), onclick: () => open(query.sql, query.id) }, h("span", query.id)),
    h("button.cross", { "aria-label": `Delete ${query.id}`, title: "Move it to the history", onclick: event => event.detail > 1 || remove(query) }, "×"));

  const pastEntry = run => h("li", h("button.past", { title: gist(run.sql), onclick: () => open(run.sql) },
    h("code", gist(run.sql).slice(0, 120)), h("span.muted", state(run.outcome), moment(run.at))));

  function draw() {
    const words = search.value.toLowerCase();
    const has = text => text.toLowerCase().includes(words);
    const list = (title, entries, none) => [h("h2", title), h("ul", { "aria-label": title }, entries), !entries.length && h("p.muted", words ? "Nothing matches." : none)];
    render(lists,
      h("div", list("Saved", saved.all().filter(query => has(query.id) || has(query.sql)).sort((a, b) => a.id.localeCompare(b.id)).map(savedEntry), "Nothing is saved in this browser.")),
      h("div", list("History", pastRuns.all().filter(run => has(run.sql)).reverse().map(pastEntry), "What you run is listed here.")));
  }

  saved.onchange = pastRuns.onchange = draw;
  return { element: h("aside.panel.library", search, lists), draw };
}
