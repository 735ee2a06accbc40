// The first page: what is running, what is waiting, and what ended lately.

import { call, cancel } from "./api.js";
import { empty, figures, h, meter, panel, render, state, table } from "./dom.js";
import { bytes, count, duration, moment, sum } from "./format.js";

const withoutComments = sql => sql.replace(/--.*$/gm, "").trim() || sql;

const COMMON_COLUMNS = [
  ["State", query => state(query.state), "status"],
  ["Query", query => h("a", { href: `#/queries/${query.id}` }, h("span.id", query.id), withoutComments(query.sql)), "sql"],
  ["User", query => query.user],
  ["Submitted", query => moment(query.submitted), "number"],
  ["Elapsed", query => duration(query.elapsed), "number"],
  ["CPU", query => duration(query.cpu), "number"],
];

const IN_FLIGHT_COLUMNS = [
  ...COMMON_COLUMNS,
  ["Progress", query => meter(query.progress), "progress"],
  ["", query => h("button.small", { onclick: () => cancel(query.id) }, "Cancel"), "number"],
];

const ENDED_COLUMNS = [
  ...COMMON_COLUMNS,
  ["Read", query => bytes(query.input_bytes), "number"],
  ["Rows", query => query.error ? "–" : count(query.result_rows), "number"],
];

export function queriesPage(root) {
  let [queries, workers, search] = [null, null, ""];

  function draw() {
    const found = query => `${query.id} ${query.state} ${query.user} ${query.sql}`.toLowerCase().includes(search);
    const queued = queries.in_flight.filter(query => query.state === "queued").reverse();
    const running = queries.in_flight.filter(query => query.state !== "queued").reverse();
    const ended = queries.ended.filter(found);
    const active = workers.filter(worker => worker.state === "active");
    const oninput = event => {
      search = event.target.value.toLowerCase();
      draw();
    };
    render(root,
      figures(
        ["Running", running.length],
        ["Queued", queued.length],
        ["Active workers", active.length, active.length === 0],
        ["Attempts running", `${sum(workers, worker => worker.attempts)} on ${sum(active, worker => worker.cores)} cores`],
        ["Workers' memory", `${bytes(sum(workers, worker => worker.resident_bytes))} of ${bytes(sum(workers, worker => worker.budget_bytes))}`]),
      panel("In flight", null,
        queries.in_flight.length ? table(IN_FLIGHT_COLUMNS, [...running, ...queued]) : empty("Nothing is running.")),
      panel("Recent", h("input", { type: "search", placeholder: "Filter", "aria-label": "Filter", oninput }),
        ended.length ? table(ENDED_COLUMNS, ended) : empty(search ? "No query matches." : "No query has ended yet.")));
  }

  return async () => {
    [queries, workers] = await Promise.all([call("queries"), call("workers")]);
    draw();
    return 1000;
  };
}
