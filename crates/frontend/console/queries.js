// The first page: what is running, what is waiting, and what ended lately.

import { call, cancel, isInFlight } from "./api.js";
import { cancelButton, empty, figures, h, meter, panel, render, state, steadyRows, table } from "./dom.js";
import { bytes, count, duration, hitRate, moment, plural, exact, sum, withoutComments } from "./format.js";

const COMMON_COLUMNS = [
  ["State", query => state(query.state), "status"],
  ["Query", query => h("a", { href: `#/queries/${query.id}` }, h("span.id", query.id), withoutComments(query.sql)), "sql"],
  ["User", query => query.user, "minor"],
  ["Submitted", query => moment(query.submitted), "number minor"],
  ["Elapsed", query => duration(query.elapsed), "number"],
  ["CPU", query => duration(query.cpu), "number minor"],
];

const IN_FLIGHT_COLUMNS = [
  ...COMMON_COLUMNS,
  ["Progress", query => meter(query.progress), "progress minor"],
  ["", query => cancelButton(query.id, isInFlight(query), cancel), "number"],
];

const ENDED_COLUMNS = [
  ...COMMON_COLUMNS,
  ["Read", query => bytes(query.input_bytes), "number minor"],
  ["From cache", query => hitRate([query]), "number minor"],
  ["Network wait", query => duration(query.network_wait), "number minor"],
  ["Rows", query => query.error ? "–" : count(query.result_rows), "number minor"],
];

const idle = () => empty("Nothing is running. ", h("a", { href: "#/editor" }, "Write a query"));

export function queriesPage(root) {
  let [queries, workers, search] = [null, null, ""];
  const steady = steadyRows(root);

  function draw() {
    const found = query => `${query.id} ${query.state} ${query.user} ${query.sql}`.toLowerCase().includes(search);
    const queued = queries.in_flight.filter(query => query.state === "queued").reverse();
    const running = queries.in_flight.filter(query => query.state !== "queued").reverse();
    const endOf = gone => queries.ended.find(query => query.id === gone.id) ?? { ...gone, state: "ended" };
    const inFlight = steady([...running, ...queued], endOf);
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
        ["Attempts running", `${exact(sum(workers, worker => worker.attempts))} on ${plural(sum(active, worker => worker.cores), "core")}`],
        ["Recent cache hits", hitRate(queries.ended)],
        ["Workers' memory", `${bytes(sum(workers, worker => worker.resident_bytes))} of ${bytes(sum(workers, worker => worker.budget_bytes))}`]),
      panel("In flight", null,
        inFlight.length ? h("div.steady", table(IN_FLIGHT_COLUMNS, inFlight)) : idle()),
      panel("Recent", h("input", { type: "search", placeholder: "Filter", "aria-label": "Filter", oninput }),
        ended.length ? table(ENDED_COLUMNS, ended) : empty(search ? "No query matches." : "No query has ended yet.")));
  }

  return async () => {
    [queries, workers] = await Promise.all([call("queries"), call("workers")]);
    draw();
    return 1000;
  };
}
