// Calls to the coordinator. The token lives in this tab only, and travels in a header, never a cookie.

export const login = () => JSON.parse(sessionStorage.getItem("login"));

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
  sessionStorage.clear();
  location.reload();
}

/** An error from the server has a `sqlstate`. One without means that no answer came. */
export async function call(path, options = {}) {
  const headers = { authorization: `Bearer ${login()?.token}`, ...options.headers };
  const response = await fetch(`/api/${path}`, { ...options, headers });
  if (response.status === 401 && login()) forgetLogin();
  const answer = await response.json();
  if (!response.ok) throw Object.assign(new Error(), answer.error);
  return answer;
}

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
