// A text area that shows its SQL in colour. Its own letters are transparent, and lie exactly over a coloured copy.

import { h } from "./dom.js";
import { tokens } from "./sql.js";

/** A longer text is shown plain, so that typing stays quick. */
const COLOURED_CHARACTERS = 100_000;
const COLOURED = new Set(["keyword", "string", "number", "comment"]);

/** Each line as a list of `[kind, text]`. */
function linesOf(sql) {
  const lines = [[]];
  for (const { kind, text } of sql.length > COLOURED_CHARACTERS ? [{ text: sql }] : tokens(sql)) {
    text.split("\n").forEach((piece, index) => {
      if (index > 0) lines.push([]);
      if (piece) lines.at(-1).push([COLOURED.has(kind) && kind, piece]);
    });
  }
  return lines;
}

const line = pieces => h("div", pieces.map(([kind, text]) => kind ? h(`span.sql-${kind}`, text) : text));

export const coloured = sql => h("pre.code", linesOf(sql).map(line));

export function sqlText() {
  const area = h("textarea", { spellcheck: "false", autocapitalize: "off", "aria-label": "SQL", placeholder: "SELECT * FROM system.workers" });
  const copy = h("pre.code", { "aria-hidden": "true" });
  const element = h("div.text", h("div", copy, area));
  let painted = [];

  /** Replaces only the lines between the first and the last that differ. */
  function paint() {
    const lines = linesOf(area.value);
    const keys = lines.map(pieces => JSON.stringify(pieces));
    const shorter = Math.min(keys.length, painted.length);
    let [head, tail] = [0, 0];
    while (head < shorter && keys[head] === painted[head]) head++;
    while (head + tail < shorter && keys.at(-1 - tail) === painted.at(-1 - tail)) tail++;
    [...copy.children].slice(head, painted.length - tail).forEach(old => old.remove());
    const fresh = new DocumentFragment();
    for (const pieces of lines.slice(head, lines.length - tail)) fresh.append(line(pieces));
    copy.insertBefore(fresh, copy.children[head] ?? null);
    painted = keys;
  }

  /** Where the character before `offset` is on the screen. */
  function boxBefore(offset) {
    const lines = area.value.slice(0, offset).split("\n");
    const row = copy.children[lines.length - 1];
    const walker = document.createTreeWalker(row, NodeFilter.SHOW_TEXT);
    for (let left = lines.at(-1).length, node; left > 0 && (node = walker.nextNode()); left -= node.length) {
      if (left > node.length) continue;
      const range = new Range();
      range.setStart(node, left - 1);
      range.setEnd(node, left);
      return range.getBoundingClientRect();
    }
    const { left, top, height } = row.getBoundingClientRect();
    return new DOMRect(left, top, 0, height);
  }

  function moveCaret(offset) {
    area.setSelectionRange(offset, offset);
    const above = boxBefore(offset).top - element.getBoundingClientRect().top;
    if (above < 0 || above > element.clientHeight - 20) element.scrollTop += above - element.clientHeight / 2;
  }

  area.addEventListener("input", paint);
  const show = sql => {
    if (area.value !== sql) area.value = sql;
    paint();
  };
  return { element, area, show, boxBefore, moveCaret };
}
