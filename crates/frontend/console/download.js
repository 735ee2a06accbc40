// Downloads a whole result. The browser is given the file only when all of it has come, so a part is never saved.

import { call, request } from "./api.js";
import { h, notify, problem, render } from "./dom.js";
import { bytes } from "./format.js";
import { watched } from "./run.js";

const LINK_MILLISECONDS = 60_000;
const NO_CAUSE = "The connection broke, or the browser has no room for the file.";

/** The connection can only break. The query's record says why. */
async function causeOf(response) {
  const id = response?.headers.get("crossdock-query");
  const query = id && await call(`queries/${id}`, { signal: AbortSignal.timeout(5000) }).catch(() => null);
  return query?.state === "failed" || query?.state === "cancelled" ? query.error : null;
}

/** Runs a statement of `sql` anew, and says in `place` how that goes. */
export async function download(place, { sql, statement, type, name }) {
  const [stop, received, progress] = [new AbortController(), h("span"), h("span.progress-line")];
  let [response, size] = [null, 0];
  const counter = new TransformStream({
    transform(chunk, next) {
      received.textContent = bytes(size += chunk.length);
      next.enqueue(chunk);
    },
  });
  place.replaceChildren(h("p.note", `Downloading ${name}.${type}`, received, progress, h("button.small", { onclick: () => stop.abort() }, "Stop")));
  try {
    const file = await watched(progress, async headers => {
      response = await request(`download/${type}/${statement}`, { method: "POST", body: sql, headers, signal: stop.signal });
      return new Response(response.body.pipeThrough(counter)).blob();
    });
    const href = URL.createObjectURL(file);
    h("a", { href, download: `${name}.${type}` }).click();
    setTimeout(() => URL.revokeObjectURL(href), LINK_MILLISECONDS);
    render(place, h("p.note", `Downloaded ${name}.${type}, ${bytes(file.size)}.`));
  } catch (error) {
    if (stop.signal.aborted) return render(place, h("p.note", "The download was stopped, and no file was saved."));
    const cause = (error.status ? error : await causeOf(response)) ?? { message: NO_CAUSE };
    const failure = { ...cause, message: `The download failed, and no file was saved: ${cause.message}` };
    render(place, problem(failure));
    // The user has gone on to another run, draft or page.
    if (!place.isConnected) notify(failure);
  }
}
