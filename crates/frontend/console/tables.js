// Tables and views, and the columns of the one that is chosen.

import { call } from "./api.js";
import { empty, figures, h, panel, problem, render, setParameters, table } from "./dom.js";
import { openInEditor } from "./editor.js";
import { bytes, count, exact, moment } from "./format.js";
import { quoted } from "./sql.js";
import { coloured } from "./text.js";

const nameParts = relation => [relation.catalog, relation.schema, relation.name].filter(Boolean);
const fullName = relation => nameParts(relation).map(quoted).join(".");

const COLUMNS = [
  ["Column", column => h("code", column.name)],
  ["Type", column => [column.type, column.not_null && h("span.muted", " not null")], "wide"],
];

function maintenanceFigures(status) {
  if (!status) return [];
  const work = status.last_compaction ? [["Last compacted", moment(status.last_compaction)], ["Files compacted", exact(status.rewritten_files)]] : [];
  return [["Maintenance", status.state, status.state === "failed"], ...work];
}

function details(relation) {
  const onclick = () => openInEditor(`SELECT *\nFROM ${fullName(relation)}\nLIMIT 100`);
  return h("div.page",
    h("header.title", h("h1", nameParts(relation).join(".")), h("button", { onclick }, "Query it")),
    relation.has_size &&
      figures(["Rows", exact(relation.rows)], ["Files", exact(relation.files)], ["Size", bytes(relation.bytes)],
        ...maintenanceFigures(relation.maintenance)),
    panel("Columns", null, relation.columns.length ? table(COLUMNS, relation.columns) : empty("It cannot be read at present.")),
    relation.kind === "view" && panel("Definition", null, coloured(relation.definition)));
}

const noTables = () => h("section.panel",
  empty("There are no tables yet. ", h("code", "crossdock load TABLE FILES"), " makes one from Parquet or CSV."));

export const tablesPage = (root, _, parameters) => async () => {
  const [own, ...attached] = await call("databases");
  let latestChoice;

  /** An attached catalog is asked only for its names, and then about the one table that is chosen. */
  async function choose(catalog, relations, chosen) {
    const choice = latestChoice = {};
    let shown;
    try {
      relations ??= (await call(`tables?${new URLSearchParams(catalog ? { catalog } : {})}`))
        .sort((a, b) => Number(a.kind === "system") - Number(b.kind === "system"));
      const wanted = chosen;
      chosen = relations.find(relation => relation.schema === wanted?.schema && relation.name === wanted.name) ?? relations[0];
      const { schema, name, kind } = chosen;
      if (choice === latestChoice && root.isConnected) setParameters({ catalog, schema, name });
      const [described] = catalog && kind !== "system" ? await call(`tables?${new URLSearchParams({ catalog, schema, name })}`) : [];
      shown = details(described ? { ...described, catalog } : chosen);
    } catch (error) {
      if (!catalog) throw error;
      shown = problem(error);
    }
    if (choice === latestChoice) draw(catalog, relations ?? [], chosen, shown);
  }

  function draw(catalog, relations, chosen, shown) {
    const database = name => h("button", { "aria-pressed": String(name === catalog), onclick: () => choose(name) }, h("span", name ?? own));
    const entry = relation => h("button", { "aria-pressed": String(relation === chosen), onclick: () => choose(catalog, relations, relation) },
      h("span", relation.name), h("span.muted", { table: !catalog && relation.has_size && count(relation.rows), view: "view" }[relation.kind]));
    const schemas = [...new Set(relations.map(relation => relation.schema))];
    render(root, !attached.length && relations[0].kind === "system" && noTables(), h("div.split",
      h("aside.panel", attached.length > 0 && [h("h2", "Databases"), [null, ...attached].map(database)],
        schemas.map(schema => [h("h2", schema), relations.filter(relation => relation.schema === schema).map(entry)])),
      shown));
  }

  const asked = Object.fromEntries(parameters);
  await choose(attached.includes(asked.catalog) ? asked.catalog : null, null, asked);
};
