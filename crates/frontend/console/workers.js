// Every worker's memory against its budget. Those that need attention come first.

import { call } from "./api.js";
import { empty, figures, h, panel, percent, render, state, table, tip } from "./dom.js";
import { bytes, moment, plural, sum } from "./format.js";

const LISTED = 24;

const used = worker => worker.resident_bytes / worker.budget_bytes;
const granted = worker => worker.granted_bytes / worker.budget_bytes;

const gauge = (worker, side) => [
  h("span.granted", { style: { [side]: percent(granted(worker)) } }),
  h("span.resident", { style: { [side]: percent(used(worker)) }, class: used(worker) > 0.9 && "tight" }),
];

const COLUMNS = [
  ["State", worker => state(worker.state), "status"],
  ["Worker", worker => h("span.id", worker.id)],
  ["Host", worker => worker.host],
  ["Memory", worker => h("span.gauge", gauge(worker, "width")), "wide"],
  ["Resident", worker => bytes(worker.resident_bytes), "number"],
  ["Budget", worker => bytes(worker.budget_bytes), "number"],
  ["Attempts", worker => worker.attempts, "number"],
  ["Cores", worker => worker.cores, "number"],
  ["Joined", worker => moment(worker.joined), "number"],
];

const tile = worker => h("span.tile", {
  "data-state": worker.state,
  onmouseleave: event => tip(event),
  onmousemove: event => tip(event, h("b", `${worker.id} at ${worker.host}`), worker.state,
    `${bytes(worker.resident_bytes)} of ${bytes(worker.budget_bytes)}`, plural(worker.attempts, "attempt")),
}, gauge(worker, "height"));

const legend = () => h("div.legend",
  [["resident", "Resident"], ["granted", "Granted to attempts"], ["tight", "Over 90% of its budget"], ["unwell", "Silent or cut off"]]
    .map(([kind, label]) => h("span", h("i", { class: kind }), label)));

function byConcern(a, b) {
  return Number(a.state === "active") - Number(b.state === "active") || used(b) - used(a);
}

export const workersPage = root => async () => {
  const workers = await call("workers");
  const ailing = workers.filter(worker => worker.state !== "active").length;
  const many = workers.length > LISTED;
  const listed = many ? workers.toSorted(byConcern).slice(0, Math.max(LISTED, ailing)) : workers;
  render(root,
    figures(
      ["Active", workers.length - ailing, workers.length === ailing],
      ["Not taking tasks", ailing, ailing > 0],
      ["Cores", sum(workers, worker => worker.cores)],
      ["Attempts running", sum(workers, worker => worker.attempts)],
      ["Resident", bytes(sum(workers, worker => worker.resident_bytes))],
      ["Budget", bytes(sum(workers, worker => worker.budget_bytes))]),
    many && panel(plural(workers.length, "worker"), legend(), h("div.tiles", workers.map(tile))),
    panel(many ? "Not active, then fullest" : "Workers", !many && legend(),
      workers.length ? table(COLUMNS, listed) : empty("No worker has joined.")));
  return 1000;
};
