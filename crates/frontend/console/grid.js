// A result's rows. Only the cells in sight are on the page, so a hundred thousand scroll like ten.

import { h, render } from "./dom.js";

/** As in the style sheet. */
const ROW_PIXELS = 26;
const HEAD_PIXELS = 46;
const SPARE_ROWS = 6;
const MAX_CHARACTERS = 60;
/** HTML's limit on the columns of one cell. */
const MAX_SPAN = 1000;

const clamp = (value, most) => Math.max(0, Math.min(value, most));

/** The arrow keys, or a click, choose a cell, whose whole value shows below. */
export function grid({ columns, rows }) {
  const longest = (column, place) => rows.reduce((most, row) => Math.max(most, (row[place] ?? "null").length), Math.max(column.name.length, column.type.length));
  const widths = [String(rows.length).length, ...columns.map(longest)].map(length => Math.min(length, MAX_CHARACTERS) + 4);
  const [body, detail] = [h("tbody"), h("pre.cell", { hidden: true, "aria-live": "polite" })];
  const headings = columns.map(column => h("th", { class: column.numeric && "number", title: column.name }, column.name, h("small", column.type)));
  const table = h("table", { "aria-rowcount": rows.length + 1, style: { minWidth: `${widths.reduce((a, b) => a + b)}ch` } },
    h("colgroup", widths.map(width => h("col", { style: { width: `${width}ch` } })), h("col")),
    h("thead", h("tr", h("th"), headings, h("th"))), body);
  const scroller = h("div.grid", { tabindex: 0, role: "region", "aria-label": "Rows", onscroll: draw, onkeydown },
    h("div", { style: { height: `${HEAD_PIXELS + rows.length * ROW_PIXELS}px` } }, table));
  let chosen = null;

  const cell = (row, place) => h("td", {
    class: `${columns[place].numeric ? "number" : ""} ${chosen?.row === row && chosen.place === place ? "chosen" : ""}`,
    "aria-colindex": place + 2, onclick: () => choose(row, place),
  }, rows[row][place]?.slice(0, 4 * MAX_CHARACTERS).replace(/\r\n|[\r\n]/g, "↵") ?? h("span.null", "null"));

  /** The columns that are within half a screen of being seen. */
  function nearColumns() {
    const margin = innerWidth / 2;
    const isNear = ({ offsetLeft, offsetWidth }) => offsetLeft + offsetWidth >= scroller.scrollLeft - margin && offsetLeft <= scroller.scrollLeft + innerWidth + margin;
    return headings.flatMap((heading, place) => isNear(heading) ? [place] : []);
  }

  function draw() {
    if (!scroller.isConnected) return;
    const places = nearColumns();
    const gap = span => Array.from({ length: Math.ceil(span / MAX_SPAN) }, (_, part) =>
      h("th", { "aria-hidden": "true", colspan: Math.min(MAX_SPAN, span - part * MAX_SPAN) }));
    const first = clamp(Math.floor(scroller.scrollTop / ROW_PIXELS) - SPARE_ROWS, rows.length);
    const count = Math.min(rows.length - first, Math.ceil(innerHeight / ROW_PIXELS) + 2 * SPARE_ROWS);
    const line = row => h("tr", { "aria-rowindex": row + 2 },
      h("th.number", { scope: "row" }, row + 1), gap(places[0] ?? 0), places.map(place => cell(row, place)), gap(columns.length - (places.at(-1) ?? -1)));
    render(body, h("tr", { "aria-hidden": "true", style: { height: `${first * ROW_PIXELS}px` } }),
      Array.from({ length: count }, (_, offset) => line(first + offset)));
  }

  function choose(row, place) {
    chosen = { row: clamp(row, rows.length - 1), place: clamp(place, columns.length - 1) };
    render(detail, h("b", `${columns[chosen.place].name}, row ${chosen.row + 1}: `), rows[chosen.row][chosen.place] ?? h("span.null", "null"));
    detail.hidden = false;
    const top = chosen.row * ROW_PIXELS;
    scroller.scrollTop = Math.min(top, Math.max(scroller.scrollTop, top + ROW_PIXELS + HEAD_PIXELS - scroller.clientHeight));
    const { offsetLeft, offsetWidth } = headings[chosen.place];
    scroller.scrollLeft = chosen.place && Math.min(offsetLeft, Math.max(scroller.scrollLeft, offsetLeft + offsetWidth - scroller.clientWidth));
    draw();
    body.querySelector(".chosen")?.scrollIntoView({ block: "nearest" });
  }

  function onkeydown(event) {
    const page = Math.floor(scroller.clientHeight / ROW_PIXELS) - 2;
    const [down, right = 0] = {
      ArrowUp: [-1], ArrowDown: [1], ArrowLeft: [0, -1], ArrowRight: [0, 1], PageUp: [-page], PageDown: [page], Home: [-Infinity], End: [Infinity],
    }[event.key] ?? [];
    if (down === undefined || !rows.length || !columns.length) return;
    event.preventDefault();
    const from = chosen ?? { row: Math.floor(scroller.scrollTop / ROW_PIXELS) - 1, place: -right };
    choose(from.row + down, from.place + right);
  }

  // This also draws it at first. An element that has been off the page comes back scrolled to its top, and sends no event.
  new IntersectionObserver(draw).observe(scroller);
  return h("div", scroller, detail);
}
