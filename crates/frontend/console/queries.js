// The first page: what is running, what is waiting, and what ended lately.

import { call, cancel, isInFlight } from "./api.js";
import { cancelButton, empty, figures, h, meter, panel, render, setParameters, state, steadyRows, table } from "./dom.js";
import { bytes, count, duration, hitRate, moment, outlook, plural, exact, sum } from "./format.js";
import { gist } from "./sql.js";

const COMMON_COLUMNS = [
  ["State", query => state(query.state), "status"],
  ["Query", query => h("a", { href: `#/queries/${query.id}` }, h("span.id", query.id), gist(query.sql)), "sql"],
  ["User", query => query.user, "minor"],
  ["Submitted", query => moment(query.submitted), "number minor"],
  ["Elapsed", query => duration(query.elapsed), "number"],
  ["CPU", query => duration(query.cpu), "number minor"],
];

const IN_FLIGHT_COLUMNS = [
  ...COMMON_COLUMNS,
  ["Progress", query => isInFlight(query) && [h("small", { title: outlook(query) }, outlook(query)), meter(query.progress)], "outlook minor"],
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

export function queriesPage(root, _, parameters) {
  const steady = steadyRows(root);
  let [search, latest] = [parameters.get("search") ?? "", null];
  const oninput = event => {
    setParameters({ search: search = event.target.value });
    // The next regular refresh reports a failure.
    refresh().catch(() => {});
  };

  function draw(all, found, workers) {
    const isQueued = query => query.state === "queued";
    const endOf = gone => all.in_flight.concat(all.ended).find(query => query.id === gone.id) ?? { ...gone, state: "ended" };
    const inFlight = steady(found.in_flight.toReversed().sort((a, b) => isQueued(a) - isQueued(b)), endOf);
    const [queued, active] = [all.in_flight.filter(isQueued).length, workers.filter(worker => worker.state === "active")];
    const none = otherwise => search ? empty("No query matches.") : otherwise;
    render(root,
      figures(
        ["Running", all.in_flight.length - queued],
        ["Queued", queued],
        ["Active workers", active.length, active.length === 0],
        ["Attempts running", `${exact(sum(workers, worker => worker.attempts))} on ${plural(sum(active, worker => worker.cores), "core")}`],
        ["Recent cache hits", hitRate(all.ended)],
        ["Workers' memory", `${bytes(sum(workers, worker => worker.resident_bytes))} of ${bytes(sum(workers, worker => worker.budget_bytes))}`]),
      h("input.filter", { type: "search", value: search, placeholder: "Filter by text, user, team or state", "aria-label": "Filter", oninput }),
      panel("In flight", null, inFlight.length ? h("div.steady.long", table(IN_FLIGHT_COLUMNS, inFlight)) : none(idle())),
      panel("Recent", null, found.ended.length ? table(ENDED_COLUMNS, found.ended) : none(empty("No query has ended yet."))));
  }

  /** The coordinator filters, since the list has only the start of each text. */
  async function refresh() {
    const turn = latest = {};
    const [all, found, workers] = await Promise.all([call("queries"), search && call(`queries?${new URLSearchParams({ search })}`), call("workers")]);
    if (turn === latest) draw(all, found || all, workers);
    return 1000;
  }

  return refresh;
}
