// Detached statements, which outlast their connections and the coordinator.

import { call } from "./api.js";
import { cancelButton, empty, h, meter, panel, render, state, steadyRows, table } from "./dom.js";
import { duration, moment } from "./format.js";
import { gist } from "./sql.js";

const cancel = id => call(`jobs/${encodeURIComponent(id)}/cancel`, { method: "POST" });

const title = job => [h("span.id", job.id), gist(job.sql)];

const queryOf = job => job.query ?? job.last_query?.id;

/** A job's record outlasts the erasure of rows, so it quotes no value. Its query's does, while the coordinator remembers it. */
function failure({ state, error, last_query }) {
  const { message, sqlstate } = state === "failed" && last_query?.error?.sqlstate === error.sqlstate ? last_query.error : error;
  return [message, " ", h("code.muted", sqlstate)];
}

const COLUMNS = [
  ["State", job => state(job.state), "status"],
  ["Job", job => queryOf(job) ? h("a", { href: `#/queries/${queryOf(job)}` }, title(job)) : h("span", title(job)), "sql"],
  ["User", job => job.user, "minor"],
  ["Submitted", job => moment(job.submitted), "number minor"],
  ["Elapsed", job => duration(Math.max(0, (job.ended ?? Date.now() / 1000) - job.submitted)), "number"],
  ["Outcome", job => job.result ?? (job.error ? failure(job) : meter(job.progress)), "outcome"],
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
