// Detached statements, which outlast their connections and the coordinator.

import { call } from "./api.js";
import { cancelButton, empty, h, meter, panel, render, state, steadyRows, table } from "./dom.js";
import { duration, moment, withoutComments } from "./format.js";

const cancel = id => call(`jobs/${encodeURIComponent(id)}/cancel`, { method: "POST" });

const title = job => [h("span.id", job.id), withoutComments(job.sql)];

const COLUMNS = [
  ["State", job => state(job.state), "status"],
  ["Job", job => job.query ? h("a", { href: `#/queries/${job.query}` }, title(job)) : h("span", title(job)), "sql"],
  ["User", job => job.user, "minor"],
  ["Submitted", job => moment(job.submitted), "number minor"],
  ["Elapsed", job => duration(Math.max(0, (job.ended ?? Date.now() / 1000) - job.submitted)), "number"],
  ["Outcome", job => job.result ?? job.error?.message ?? meter(job.progress), "progress"],
  ["", job => cancelButton(job.id, job.state === "running", cancel), "number"],
];

export function jobsPage(root) {
  const steady = steadyRows(root);
  return async () => {
    const jobs = steady(await call("jobs"));
    const list = jobs.length ? h("div.steady", table(COLUMNS, jobs)) : empty("There are no jobs. SUBMIT JOB starts one.");
    render(root, panel("Jobs", null, list));
    return 1000;
  };
}
