// Every worker's CPU and memory, the cluster's recent load, and the workers that have gone.

import { call } from "./api.js";
import { chart } from "./chart.js";
import { choice, empty, figures, h, meter, panel, percent, render, setParameters, state, table, tip } from "./dom.js";
import { bytes, moment, plural, exact, sum } from "./format.js";

const LISTED = 24;

const used = worker => worker.resident_bytes / worker.budget_bytes;
const granted = worker => worker.granted_bytes / worker.budget_bytes;
const busy = worker => worker.busy_cores / worker.cores;

const gauge = (worker, side) => [
  h("span.granted", { style: { [side]: percent(granted(worker)) } }),
  h("span.resident", { style: { [side]: percent(used(worker)) }, class: used(worker) > 0.9 && "tight" }),
];

const TROUBLES = {
  "pauses": "Its process keeps standing still",
  "processor": "It does not get its cores",
  "transfers": "Other workers wait for its network",
  "tasks": "Copies of its tasks overtake them",
  "silent": "Its heartbeats have stopped",
  "cut off": "It cannot reach a store",
  "hanging": "It has hung twice, and is left out for some minutes",
};
const troubleOf = worker => TROUBLES[worker.slow_reason ?? worker.state] ?? worker.slow_reason;

const COLUMNS = [
  ["State", worker => [state(worker.state), h("div.muted", troubleOf(worker))], "status"],
  ["Worker", worker => h("span.id", worker.id)],
  ["Host", worker => worker.host, "minor"],
  ["CPU", worker => meter(busy(worker)), "progress minor"],
  ["Busy cores", worker => `${worker.busy_cores.toFixed(1)} of ${worker.cores}`, "number"],
  ["Memory", worker => h("span.gauge", gauge(worker, "width")), "wide minor"],
  ["Resident", worker => bytes(worker.resident_bytes), "number"],
  ["Budget", worker => bytes(worker.budget_bytes), "number minor"],
  ["Attempts", worker => worker.attempts, "number minor"],
  ["Joined", worker => moment(worker.joined), "number minor"],
];

const tile = (worker, measure) => h("span.tile", {
  "data-state": worker.state,
  onmouseleave: event => tip(event),
  onmousemove: event => tip(event, h("b", `${worker.id} at ${worker.host}`), worker.state, troubleOf(worker),
    `${worker.busy_cores.toFixed(1)} of ${plural(worker.cores, "core")}`, `${bytes(worker.resident_bytes)} of ${bytes(worker.budget_bytes)}`, plural(worker.attempts, "attempt")),
}, measure === "cpu" ? h("span.resident", { style: { height: percent(busy(worker)) } }) : gauge(worker, "height"));

const MEMORY_KEYS = [["resident", "Resident"], ["granted", "Granted to attempts"], ["tight", "Over 90% of its budget"]];
const STATE_KEYS = [["unwell", "Silent, slow, cut off or hanging"], ["draining", "Draining"]];
const legend = keys => h("div.legend", keys.map(([kind, label]) => h("span", h("i", { class: kind }), label)));

const MEASURES = [["memory", "Memory"], ["cpu", "CPU"]];

const byConcern = load => (a, b) => Number(a.state === "active") - Number(b.state === "active") || load(b) - load(a);

const POINTS = 120;

const CAUSES = {
  drained: "It was told to stop",
  disconnected: "Its process ended, or its connection broke",
  silent: "It was silent for too long",
  rejoined: "It joined again, under a new id",
  out_of_memory: "The kernel seems to have killed it for want of memory",
};

const DEPARTURE_COLUMNS = [
  ["State", worker => state(worker.cause === "drained" ? "drained" : "lost"), "status minor"],
  ["Worker", worker => h("span.id", worker.id)],
  ["Host", worker => worker.host, "minor"],
  ["Why", worker => CAUSES[worker.cause], "wide prose"],
  ["Left", worker => moment(worker.at), "number"],
];

const LATELY_SECONDS = 3600;

/** Each point is the mean of its samples. */
function loadChart(samples) {
  const size = Math.ceil(samples.length / POINTS);
  const groups = Array.from({ length: Math.ceil(samples.length / size) }, (_, index) => samples.slice(index * size, (index + 1) * size));
  const series = (name, value) => ({ name, values: groups.map(group => sum(group, value) / group.length) });
  return chart({
    kind: "line", title: "Busy cores over time", labels: groups.map(([{ at }]) => moment(at)), positions: groups.map(([{ at }]) => at),
    series: [series("Busy", sample => sample.busy_cores), series("All cores", sample => sample.cores)], format: value => exact(Number(value.toFixed(1))),
  });
}

export function workersPage(root, _, parameters) {
  const view = { measure: parameters.get("measure") ?? "memory", search: parameters.get("search") ?? "" };
  const [present, past] = [h("div.page"), h("div")];
  let workers, samples, departures, departed_workers;
  root.append(present, past);

  function change(changes) {
    setParameters(Object.assign(view, changes));
    draw();
  }

  function crowd() {
    const isFound = worker => `${worker.id} ${worker.host} ${worker.state}`.includes(view.search);
    const found = workers.filter(isFound).sort(byConcern(view.measure === "cpu" ? busy : used));
    const listed = found.filter((worker, place) => place < LISTED || worker.state !== "active");
    const keys = [...view.measure === "cpu" ? [["resident", "Busy cores"]] : MEMORY_KEYS, ...STATE_KEYS];
    const oninput = event => change({ search: event.target.value });
    return [
      panel(plural(workers.length, "worker"), h("div.controls", legend(keys), choice("Show ", MEASURES, view.measure, measure => change({ measure }))),
        h("div.tiles", workers.map(worker => tile(worker, view.measure)))),
      panel(`Not active, then ${view.measure === "cpu" ? "busiest" : "fullest"}`,
        h("input", { type: "search", value: view.search, placeholder: "Find a worker or host", "aria-label": "Filter", oninput }),
        listed.length ? h("div.long", table(COLUMNS, listed)) : empty("No worker matches.")),
    ];
  }

  const few = () => panel("Workers", workers.length > 0 && legend(MEMORY_KEYS),
    workers.length ? table(COLUMNS, workers) : empty("No worker has joined. ", h("code", "crossdock worker"), " starts one."));

  function draw() {
    const ailing = workers.filter(worker => worker.state !== "active").length;
    const recent = departures.filter(({ at }) => at > samples.at(-1).at - LATELY_SECONDS);
    const lost = recent.filter(({ cause }) => cause !== "drained").length;
    const isListCut = recent.length === departures.length && departed_workers > departures.length;
    render(present,
      figures(
        ["Active", workers.length - ailing, workers.length === ailing],
        ["Not taking tasks", ailing, ailing > 0],
        ["Lost in the last hour", isListCut ? `${lost} or more` : lost, lost > 0],
        ["Busy cores", `${exact(Math.round(sum(workers, worker => worker.busy_cores)))} of ${exact(sum(workers, worker => worker.cores))}`],
        ["Attempts running", exact(sum(workers, worker => worker.attempts))],
        ["Memory", `${bytes(sum(workers, worker => worker.resident_bytes))} of ${bytes(sum(workers, worker => worker.budget_bytes))}`]),
      workers.length > LISTED ? crowd() : few(),
      departures.length > 0 && panel("Gone", null, h("div.long", table(DEPARTURE_COLUMNS, departures.toReversed()))));
    // The chart stands still while it is being read.
    if (samples.length > 1 && !past.querySelector(".plot:hover, .plot:focus-visible")) past.replaceChildren(panel("Load", null, loadChart(samples)));
  }

  return async () => {
    const [listed, load] = await Promise.all([call("workers"), call("load")]);
    workers = listed.map(worker => ({ busy_cores: load.busy_cores_by_worker[worker.id] ?? 0, ...worker }));
    ({ samples, departures, departed_workers } = load);
    draw();
    return 1000;
  };
}
