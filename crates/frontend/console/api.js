// Calls to the coordinator. The token lives only in open tabs, and travels in a header, never a cookie.

export const login = () => JSON.parse(sessionStorage.getItem("login"));

const otherTabs = new BroadcastChannel("login");
let onBorrowed;

/** Asks the browser's other tabs for their login, so that a link opens in a new one. `then` is called if one answers. */
export function borrowLogin(then) {
  onBorrowed = then;
  otherTabs.postMessage({ isAsking: true });
}

otherTabs.onmessage = ({ data: { isAsking, lent, ended } }) => {
  if (isAsking && login()) otherTabs.postMessage({ lent: login() });
  if (ended && ended === login()?.token) forgetLogin();
  if (lent && onBorrowed && !login()) {
    sessionStorage.setItem("login", JSON.stringify(lent));
    onBorrowed();
  }
};

export async function signIn(user, password) {
  const credentials = btoa(String.fromCharCode(...new TextEncoder().encode(`${user}:${password}`)));
  const answer = await call("login", { method: "POST", headers: { authorization: `Basic ${credentials}` } });
  sessionStorage.removeItem("renewal");
  sessionStorage.setItem("login", JSON.stringify(answer));
}

export async function signOut() {
  const warn = error => login() && alert(`Your token could not be revoked, and lasts up to a day: ${error.message}`);
  await call("logout", { method: "POST", signal: AbortSignal.timeout(10000) }).catch(warn);
  forgetLogin();
}

function forgetLogin() {
  otherTabs.postMessage({ ended: login()?.token });
  sessionStorage.clear();
  location.reload();
}

/** An error has a `status` if the request was refused. One without means that its outcome is not known. */
export async function request(path, options = {}) {
  const headers = { authorization: `Bearer ${login()?.token}`, ...options.headers };
  const response = await fetch(`/api/${path}`, { ...options, headers });
  const { ok, status } = response;
  if (status === 401 && login()) forgetLogin();
  if (ok) return response;
  if (status === 413) throw Object.assign(new Error("The text is too long to send."), { status });
  const { error } = await response.json();
  throw Object.assign(new Error(), error, error?.sqlstate && { status });
}

export const call = async (path, options) => (await request(path, options)).json();

export const cancel = id => call(`queries/${encodeURIComponent(id)}/cancel`, { method: "POST" });

export const isInFlight = query => ["planning", "queued", "running"].includes(query.state);

export async function queryDetail(id) {
  const query = await call(`queries/${encodeURIComponent(id)}`);
  for (const stage of query.stages) {
    stage.attempts = stage.attempts.map(([task, number, worker, state, cause, started, ended, rows, spilled, error, cpu, waited]) =>
      ({ stage: stage.number, task, number, worker, state, cause, started, ended, rows, spilled, error, cpu, waited }));
  }
  return query;
}
