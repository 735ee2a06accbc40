// Signs in, chooses the page from the address, and keeps it fresh.
//
// A page is a function of its element, the id in the address, and its parameters. It returns an async function
// that draws it, which in turn returns how many milliseconds to wait before drawing again, if ever.

import { borrowLogin, login, signIn, signOut } from "./api.js";
import { h, problem, render } from "./dom.js";
import { editorPage } from "./editor.js";
import { jobsPage } from "./jobs.js";
import { finishSignIn, keepRenewing, leaveForProvider, offer } from "./provider.js";
import { queriesPage } from "./queries.js";
import { queryPage } from "./query.js";
import { hasRuns } from "./run.js";
import { tablesPage } from "./tables.js";
import { usagePage } from "./usage.js";
import { workersPage } from "./workers.js";

const PAGES = new Map(Object.entries({ jobs: jobsPage, workers: workersPage, tables: tablesPage, editor: editorPage, usage: usagePage }));
const RETRY_MILLISECONDS = 2000;
const UNAVAILABLE = 503;
const byId = id => document.getElementById(id);

async function show() {
  const [path, parameters] = location.hash.split("?");
  const [, asked, id] = path.split("/");
  const name = PAGES.has(asked) ? asked : "queries";
  const root = h("div.page");
  byId("view").replaceChildren(root);
  byId("tip").hidden = true;
  byId("notice").replaceChildren();
  for (const link of document.querySelectorAll("nav a")) link.ariaCurrent = link.hash === `#/${name}` ? "page" : null;

  const draw = (PAGES.get(name) ?? (id ? queryPage : queriesPage))(root, id, new URLSearchParams(parameters));
  for (let wait = 0; wait !== undefined;) {
    await new Promise(resolve => setTimeout(() => requestAnimationFrame(resolve), wait));
    if (!root.isConnected) return;
    try {
      wait = await draw();
      byId("offline").hidden = true;
    } catch (error) {
      if (error.sqlstate && error.status !== UNAVAILABLE) return render(root, problem(error));
      console.warn("Cannot refresh the page:", error);
      byId("offline").hidden = false;
      wait = RETRY_MILLISECONDS;
    }
  }
}

function start() {
  byId("sign-in").hidden = Boolean(login());
  byId("bar").hidden = !login();
  if (!login()) return byId("sign-in").elements.user.focus();
  byId("who").textContent = login().user;
  byId("usage").hidden = login().role !== "administer";
  onhashchange = show;
  show();
}

const showRefusal = error => byId("sign-in-error").textContent = error.message;

byId("provider").onclick = () => leaveForProvider().catch(showRefusal);
byId("sign-out").onclick = () => (!hasRuns() || confirm("Signing out cancels what is running. Sign out?")) && signOut();
byId("sign-in").onsubmit = event => {
  event.preventDefault();
  const { user, password } = event.target.elements;
  signIn(user.value, password.value).then(start, showRefusal);
  password.value = "";
};
await finishSignIn().catch(showRefusal);
start();
keepRenewing();
if (!login() && !byId("sign-in-error").textContent) borrowLogin(start);
if (!login()) offer().then(found => byId("provider").hidden = !found, showRefusal);
