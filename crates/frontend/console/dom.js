// Builds and updates the page. Strings only ever become text nodes, so no data can become markup.

const SVG_TAGS = new Set(["svg", "path", "text"]);

/** `h("td.number", {title}, ...children)`. The attributes may be left out. */
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  const attributes = children[0]?.constructor === Object ? children.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (name === "style") Object.assign(element.style, value);
    else if (name.startsWith("on")) element[name] = value;
    else if (name === "class") classes.push(...(value || "").split(" "));
    else if (value !== false && value != null) element.setAttribute(name, value);
  }
  if (classes.some(Boolean)) element.classList.add(...classes.filter(Boolean));
  element.append(...present(children));
  return element;
}

const present = children => children.flat(Infinity).filter(child => child !== false && child != null);

/** Makes `parent` hold `children`, changing only what differs: focus, selection and clicks survive a refresh. */
export function render(parent, ...children) {
  const wanted = [...h("div", ...children).childNodes];
  patchChildren(parent, wanted);
}

function patchChildren(parent, wanted) {
  const shown = [...parent.childNodes];
  wanted.forEach((node, index) => index < shown.length ? patch(shown[index], node) : parent.append(node));
  shown.slice(wanted.length).forEach(node => node.remove());
}

function patch(shown, wanted) {
  // A button never comes to act on something else while it has the focus, or is being pressed.
  if (shown.nodeName !== wanted.nodeName || shown.dataset?.target !== wanted.dataset?.target) return shown.replaceWith(wanted);
  if (shown.nodeType === Node.TEXT_NODE) {
    if (shown.data !== wanted.data) shown.data = wanted.data;
    return;
  }
  for (const name of shown.getAttributeNames()) if (!wanted.hasAttribute(name)) shown.removeAttribute(name);
  for (const { name, value } of wanted.attributes) {
    if (name === "style") shown.style.cssText = value;
    else if (shown.getAttribute(name) !== value) shown.setAttribute(name, value);
  }
  for (const handler of ["onclick", "oninput", "onchange", "onmousemove", "onmouseleave"]) shown[handler] = wanted[handler];
  patchChildren(shown, [...wanted.childNodes]);
}

/** Shows lines beside the pointer. With none, hides them. */
export function tip(event, ...lines) {
  const box = document.getElementById("tip");
  render(box, present(lines).map(line => h("div", line)));
  box.hidden = !box.firstChild;
  box.style.left = `${Math.min(event.clientX + 14, innerWidth - box.offsetWidth - 12)}px`;
  box.style.top = `${Math.min(event.clientY + 16, innerHeight - box.offsetHeight - 12)}px`;
}

export const percent = fraction => `${(100 * Math.min(fraction || 0, 1)).toFixed(1)}%`;

export const state = name => h("span.state", { "data-state": name }, name);

export const meter = fraction => h("span.meter", { role: "img", "aria-label": percent(fraction) }, h("span", { style: { width: percent(fraction) } }));

/** A row of headline numbers, each `[label, value, isAlarming]`. */
export const figures = (...items) => h("dl.figures", items.map(([label, value, alarming]) =>
  h("div", { class: alarming && "alarming" }, h("dt", label), h("dd", value))));

export const panel = (title, aside, ...body) => h("section.panel", h("header", h("h2", title), aside), ...body);

export const empty = (...words) => h("p.empty", words);

export const problem = ({ message, sqlstate, hint }) =>
  h("div.problem", { role: "alert" }, h("strong", message), sqlstate && h("code", sqlstate), hint && h("p", hint));

/** For a failure that has no place on the page. It stays until it is dismissed. */
export function notify(error) {
  const box = document.getElementById("notice");
  render(box, problem(error), h("button.cross", { "aria-label": "Dismiss", onclick: () => box.replaceChildren() }, "×"));
}

export const notifyOfFailedCancel = error => notify({ ...error, message: `The cancel failed: ${error.status ? error.message : "no answer came"}` });

/** Keeps a page's choices in its address, for Back, a reload and a link. */
export function setParameters(values) {
  const parameters = new URLSearchParams(Object.entries(values).filter(([, value]) => value));
  history.replaceState(null, "", `${location.hash.split("?")[0] || "#/queries"}${parameters.size ? "?" : ""}${parameters}`);
}

/** A handler by which the left and right keys press the neighbours of the element that has the focus. */
export const moveAmong = selector => event => {
  const all = [...event.currentTarget.querySelectorAll(selector)];
  const next = all.includes(event.target) && all[all.indexOf(event.target) + { ArrowLeft: -1, ArrowRight: 1 }[event.key]];
  if (!next) return;
  next.focus();
  next.click();
};

/** A row of buttons of which one is pressed. Each option is `[value, text]`. */
export function switcher(label, options, chosen, choose) {
  const buttons = options.map(([value, text]) => h("button", {
    "aria-pressed": String(value === chosen),
    onclick: event => {
      for (const button of buttons) button.ariaPressed = String(button === event.currentTarget);
      choose(value);
    },
  }, text));
  return h("div.switcher", { role: "group", "aria-label": label, onkeydown: moveAmong("button") }, buttons);
}

/** As `switcher`, for many options. */
export const choice = (label, options, chosen, choose) => h("label", label,
  h("select", { onchange: event => choose(options[event.target.selectedIndex][0]) },
    options.map(([value, text]) => h("option", { selected: value === chosen }, text))));

/** Each column is `[heading, cell of a row, classes]`. A narrow window leaves out those that are `minor`. */
export const table = (columns, rows) => h("div.scroll", h("table",
  h("thead", h("tr", columns.map(([heading, , kind]) => h("th", { class: kind }, heading)))),
  h("tbody", rows.map(row => h("tr", columns.map(([, cell, kind]) => h("td", { class: kind }, cell(row))))))));

/** The button that cancels one row of a list. It stays when the row has ended, so that the row keeps its height. */
export const cancelButton = (id, isInFlight, cancel) =>
  h("button.small", { "data-target": id, disabled: !isInFlight, onclick: () => cancel(id).catch(notifyOfFailedCancel) }, "Cancel");

/**
 * For a page with one `div.steady`, whose rows must keep their places while the pointer or the keyboard is in it. The result is a function
 * of the rows that are `wanted`, and of one that gives the latest state of a row that is no longer among them.
 */
export function steadyRows(root) {
  let shown = [];
  return (wanted, latest = row => row) => {
    const held = root.querySelector(".steady:hover, .steady :focus-visible") ? shown : [];
    const rows = new Map(held.map(row => [row.id, latest(row)]));
    for (const row of wanted) rows.set(row.id, row);
    return shown = [...rows.values()];
  };
}
