// Signs in at the company's identity provider, and goes on showing the coordinator fresh tokens of the person.

import { call } from "./api.js";

const CHECK_MILLISECONDS = 1000;
const redirect_uri = `${location.origin}/`;
const stored = key => JSON.parse(sessionStorage.getItem(key));
const store = (key, value) => sessionStorage.setItem(key, JSON.stringify(value));
const step = body => call("provider", { method: "POST", headers: { "content-type": "application/json" }, body: JSON.stringify(body) });

/** Null if the cluster has no provider. */
export const offer = async () => (await call("provider")).offer;

export async function leaveForProvider() {
  const { url, state, verifier } = await step({ step: "begin", redirect_uri });
  store("sign-in", { state, verifier, place: location.hash });
  location.assign(url);
}

/** Does nothing unless the provider has just sent the browser back. */
export async function finishSignIn() {
  const [answer, begun] = [new URLSearchParams(location.search), stored("sign-in")];
  if (!answer.has("state")) return;
  sessionStorage.removeItem("sign-in");
  history.replaceState(null, "", `/${begun?.place ?? ""}`);
  if (answer.get("state") !== begun?.state) throw new Error("That sign-in did not begin in this tab. Try again.");
  if (answer.has("error")) throw new Error(answer.get("error_description") ?? answer.get("error"));
  store("login", await logInWith(await step({ step: "redeem", redirect_uri, code: answer.get("code"), verifier: begun.verifier })));
}

async function logInWith({ id_token, refresh_token }) {
  const interval = 1000 * (await offer()).renewal_seconds;
  store("renewal", refresh_token && { refresh_token, interval, due: Date.now() + interval });
  return call("login", { method: "POST", headers: { authorization: `Bearer ${id_token}` } });
}

/** A provider that refuses has ended the sign-in, and so signs the tab out. After any other failure there is a next time. */
export function keepRenewing() {
  setInterval(() => {
    const renewal = stored("renewal");
    if (!stored("login") || !renewal || Date.now() < renewal.due) return;
    store("renewal", { ...renewal, due: Date.now() + renewal.interval });
    step({ step: "refresh", refresh_token: renewal.refresh_token }).then(logInWith).catch(() => {});
  }, CHECK_MILLISECONDS);
}
