// Offers tables, columns and keywords for the word at the caret.

import { call } from "./api.js";
import { h, render } from "./dom.js";
import { isBlank, KEYWORDS, quoted, tokens, unquoted } from "./sql.js";

const OFFERED = 10;
const BEFORE_A_TABLE = /^(from|join|into|update|table|describe|truncate)$/i;
const DEFAULT_SCHEMA = "public";

const answers = new Map();

/** After anything that may have changed the catalog. */
export const forgetNames = () => answers.clear();

function ask(path) {
  if (!answers.has(path)) answers.set(path, call(path).catch(() => (answers.delete(path), [])));
  return answers.get(path);
}

const relationsOf = choice => ask(`tables?${new URLSearchParams(choice)}`);
const attachedCatalogs = async () => (await ask("databases")).slice(1);

/** An attached catalog is asked only about the tables that the statement names. */
async function columnsOf(path) {
  const [name, schema = DEFAULT_SCHEMA, catalog] = path.toReversed();
  const isAttached = (await attachedCatalogs()).includes(catalog);
  const isNamed = relation => relation.schema === schema && relation.name === name;
  let relation = (await relationsOf(isAttached ? { catalog } : {})).find(isNamed);
  if (relation && isAttached) [relation] = await relationsOf({ catalog, schema, name });
  return relation?.columns.map(column => offer(column.name, column.type)) ?? [];
}

const offer = (name, note, text = quoted(name)) => ({ name, note, text });
const schemasOf = relations => relations.map(relation => offer(relation.schema, "schema"));
const tablesIn = (relations, schema) => relations.filter(relation => relation.schema === schema).map(relation => offer(relation.name, relation.kind));

/** Every dotted name in a statement, with the word after it, which may be its alias. */
function namesIn(words) {
  const names = [];
  words.forEach((word, place) => {
    if (word.kind !== "name") return;
    if (words[place - 1]?.text !== "." || !names.length) names.push({ path: [] });
    const next = words[place + (words[place + 1]?.text.toLowerCase() === "as" ? 2 : 1)];
    names.at(-1).path.push(unquoted(word));
    names.at(-1).alias = next?.kind === "name" && unquoted(next);
  });
  return names;
}

/** The word that is being typed, the names before its dots, and the statement around it. Null in a string or a comment. */
function situationAt(sql, caret) {
  const all = tokens(sql);
  const last = all.findLast(token => token.start < caret);
  if (["string", "comment", "number"].includes(last?.kind)) return null;
  const typed = ["name", "keyword"].includes(last?.kind) ? last : { start: caret, text: "" };
  const words = all.filter(token => !isBlank(token) && token !== typed);
  const [before, after] = [words.filter(word => word.start < caret), words.filter(word => word.start >= caret)];
  const isEnd = word => word.text === ";";
  const statement = [...before.slice(before.findLastIndex(isEnd) + 1), ...after.slice(0, [...after, { text: ";" }].findIndex(isEnd))];
  const qualifiers = [];
  while (before.length > 1 && before.at(-1).text === ".") qualifiers.unshift(unquoted(before.splice(-2)[0]));
  const prefix = unquoted({ text: sql.slice(typed.start, caret) }).toLowerCase();
  const wantsTable = BEFORE_A_TABLE.test(before.at(-1)?.text);
  return { start: typed.start, end: typed.start + typed.text.length, prefix, qualifiers, wantsTable, names: namesIn(statement) };
}

async function candidates({ qualifiers, wantsTable, names }) {
  const [own, catalogs] = await Promise.all([relationsOf({}), attachedCatalogs()]);
  const [first, second] = qualifiers;
  if (catalogs.includes(first) && qualifiers.length < 3) {
    const theirs = (await relationsOf({ catalog: first })).filter(relation => relation.kind !== "system");
    return second ? tablesIn(theirs, second) : schemasOf(theirs);
  }
  const columnsOfAll = async found => (await Promise.all(found.map(name => columnsOf(name.path)))).flat();
  if (qualifiers.length > 0) {
    const meant = names.filter(name => [name.alias, name.path.at(-1)].includes(qualifiers.at(-1)));
    return [...wantsTable ? [] : await columnsOfAll(meant), ...tablesIn(own, qualifiers.at(-1))];
  }
  const keywords = [...KEYWORDS].map(word => offer(word, "", word.toUpperCase()));
  if (!wantsTable) return [...await columnsOfAll(names), ...keywords, ...tablesIn(own, DEFAULT_SCHEMA)];
  const elsewhere = own.filter(relation => relation.schema !== DEFAULT_SCHEMA)
    .map(({ schema, name, kind }) => offer(name, kind, `${quoted(schema)}.${quoted(name)}`));
  return [...tablesIn(own, DEFAULT_SCHEMA), ...schemasOf(own), ...catalogs.map(name => offer(name, "catalog")), ...elsewhere];
}

/** Those that begin with the prefix come first, and then names that only contain it. */
function matching(offers, prefix) {
  const begins = found => found.name.toLowerCase().startsWith(prefix);
  const contains = found => prefix.length > 1 && found.note && found.name.toLowerCase().includes(prefix);
  return [...new Map([...offers.filter(begins), ...offers.filter(contains)].map(found => [found.text, found])).values()].slice(0, OFFERED);
}

/** Returns the list. Tab takes an offer. Enter does so only after Ctrl+Space or an arrow key, and otherwise breaks the line. */
export function completion({ area, boxBefore }) {
  const list = h("ul.offers", { id: "offers", role: "listbox", "aria-label": "Completions", hidden: true, onmousedown: event => event.preventDefault() });
  let [open, latest] = [null, null];
  area.setAttribute("aria-autocomplete", "list");
  area.setAttribute("aria-controls", list.id);

  function show(state) {
    [open, latest, list.hidden] = [state, null, !state];
    if (!open) return area.removeAttribute("aria-activedescendant");
    area.setAttribute("aria-activedescendant", `offer-${open.chosen}`);
    render(list, open.offers.map((found, place) =>
      h("li", { id: `offer-${place}`, role: "option", "aria-selected": String(place === open.chosen), onclick: () => take(found) },
        h("code", found.text), h("span.muted", found.note))));
    const box = boxBefore(open.start);
    list.style.top = `${box.bottom + 4}px`;
    list.style.left = `${Math.max(0, Math.min(box.right - 11, innerWidth - list.offsetWidth - 8))}px`;
  }

  function take(found) {
    area.setSelectionRange(open.start, open.end);
    // Unlike setting the value, this can be undone.
    document.execCommand("insertText", false, found.text);
    show(null);
  }

  async function suggest(isAskedFor) {
    const situation = situationAt(area.value, area.selectionStart);
    if (!situation || !(isAskedFor || situation.prefix || situation.qualifiers.length)) return;
    const turn = latest = {};
    const offers = matching(await candidates(situation), situation.prefix);
    const hasNews = offers.some(found => isAskedFor || found.text.toLowerCase() !== situation.prefix);
    if (turn === latest && hasNews) show({ ...situation, offers, chosen: 0, takesEnter: isAskedFor });
  }

  area.addEventListener("input", event => {
    const isTyping = event.inputType === "insertText" ? event.data?.length === 1 : Boolean(open) && event.inputType === "deleteContentBackward";
    show(null);
    if (isTyping) suggest(false);
  });
  area.addEventListener("keydown", event => {
    const isPlain = !(event.ctrlKey || event.metaKey || event.shiftKey || event.altKey);
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    if (event.ctrlKey && event.key === " ") suggest(true);
    else if (open && isPlain && step) show({ ...open, chosen: (open.chosen + step + open.offers.length) % open.offers.length, takesEnter: true });
    else if (open && isPlain && (event.key === "Tab" || event.key === "Enter" && open.takesEnter)) take(open.offers[open.chosen]);
    else return void (event.key.length > 1 && !["Backspace", "Shift"].includes(event.key) && show(null));
    event.preventDefault();
  });
  for (const type of ["blur", "mousedown", "wheel"]) area.addEventListener(type, () => show(null), { passive: true });
  return list;
}
