// Every worker's memory against its budget, the cluster's recent load, and the workers that have gone.

import { call } from "./api.js";
import { empty, figures, h, panel, percent, render, state, table, tip } from "./dom.js";
import { bytes, moment, plural, exact, sum } from "./format.js";

const LISTED = 24;

const used = worker => worker.resident_bytes / worker.budget_bytes;
const granted = worker => worker.granted_bytes / worker.budget_bytes;

const gauge = (worker, side) => [
  h("span.granted", { style: { [side]: percent(granted(worker)) } }),
  h("span.resident", { style: { [side]: percent(used(worker)) }, class: used(worker) > 0.9 && "tight" }),
];

const COLUMNS = [
  ["State", worker => [state(worker.state), worker.slow_reason && ` (${worker.slow_reason})`], "status"],
  ["Worker", worker => h("span.id", worker.id)],
  ["Host", worker => worker.host, "minor"],
  ["Memory", worker => h("span.gauge", gauge(worker, "width")), "wide"],
  ["Resident", worker => bytes(worker.resident_bytes), "number"],
  ["Budget", worker => bytes(worker.budget_bytes), "number minor"],
  ["Attempts", worker => worker.attempts, "number minor"],
  ["Cores", worker => worker.cores, "number minor"],
  ["Joined", worker => moment(worker.joined), "number minor"],
];

const tile = worker => h("span.tile", {
  "data-state": worker.state,
  onmouseleave: event => tip(event),
  onmousemove: event => tip(event, h("b", `${worker.id} at ${worker.host}`), worker.state,
    `${bytes(worker.resident_bytes)} of ${bytes(worker.budget_bytes)}`, plural(worker.attempts, "attempt")),
}, gauge(worker, "height"));

const MEMORY_KEYS = [["resident", "Resident"], ["granted", "Granted to attempts"], ["tight", "Over 90% of its budget"]];
const TILE_KEYS = [...MEMORY_KEYS, ["unwell", "Silent, slow, cut off or hanging"], ["draining", "Draining"]];
const legend = keys => h("div.legend", keys.map(([kind, label]) => h("span", h("i", { class: kind }), label)));

function byConcern(a, b) {
  return Number(a.state === "active") - Number(b.state === "active") || used(b) - used(a);
}

const BARS = 120;

const DEPARTURE_COLUMNS = [
  ["Last seen as", worker => state(worker.state), "status"],
  ["Worker", worker => h("span.id", worker.id)],
  ["Host", worker => worker.host, "wide"],
  ["Attempts", worker => worker.attempts, "number minor"],
  ["Left", worker => moment(worker.at), "number"],
];

// Each bar is the mean of its samples. The pale part is the cores that there were.
function loadChart(samples) {
  const size = Math.ceil(samples.length / BARS);
  const most = Math.max(1, ...samples.map(sample => sample.cores));
  const bar = (_, index) => {
    const group = samples.slice(index * size, (index + 1) * size);
    const cores = sum(group, sample => sample.cores) / group.length;
    const busy = sum(group, sample => sample.busy_cores) / group.length;
    return h("span", {
      onmouseleave: event => tip(event),
      onmousemove: event => tip(event, h("b", moment(group[0].at)), `${busy.toFixed(1)} of ${cores.toFixed(0)} cores`),
    }, h("i.present", { style: { height: percent(cores / most) } }), h("i.busy", { style: { height: percent(busy / most) } }));
  };
  return h("div.load", Array.from({ length: Math.ceil(samples.length / size) }, bar));
}

export const workersPage = root => async () => {
  const [workers, { samples, departures }] = await Promise.all([call("workers"), call("load")]);
  const ailing = workers.filter(worker => worker.state !== "active").length;
  const many = workers.length > LISTED;
  const listed = many ? workers.toSorted(byConcern).slice(0, Math.max(LISTED, ailing)) : workers;
  render(root,
    figures(
      ["Active", workers.length - ailing, workers.length === ailing],
      ["Not taking tasks", ailing, ailing > 0],
      ["Cores", exact(sum(workers, worker => worker.cores))],
      ["Attempts running", exact(sum(workers, worker => worker.attempts))],
      ["Resident", bytes(sum(workers, worker => worker.resident_bytes))],
      ["Budget", bytes(sum(workers, worker => worker.budget_bytes))]),
    many && panel(plural(workers.length, "worker"), legend(TILE_KEYS), h("div.tiles", workers.map(tile))),
    panel(many ? "Not active, then fullest" : "Workers", !many && workers.length > 0 && legend(MEMORY_KEYS),
      workers.length ? table(COLUMNS, listed) : empty("No worker has joined. ", h("code", "crossdock worker"), " starts one.")),
    samples.length > 0 && panel("Busy cores", `since ${moment(samples[0].at)}`, loadChart(samples)),
    departures.length > 0 && panel("Gone", null, table(DEPARTURE_COLUMNS, departures.toReversed())));
  return 1000;
};
