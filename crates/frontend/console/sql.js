// Cuts SQL into tokens, which is all that highlighting and completion need. Only the server parses it.

export const KEYWORDS = new Set(`all alter analyze and any array as asc begin between by case cast column commit copy create cross
  default delete desc describe distinct drop else end except exists explain false fetch filter first following for from full grant group
  having if ilike in inner insert intersect interval into is job join last lateral left like limit matched materialized merge natural not
  null nulls offset on or order outer over partition preceding qualify recursive replace revoke right rollback rows schema select set
  show submit table temporary then to true truncate unbounded union update using values view when where window with`.split(/\s+/));

/** The first that matches counts. Whatever is not closed runs to the end of the text. */
const PATTERNS = [
  ["space", /\s+/y],
  ["string", /[eE]'(?:[^'\\]|\\[^]|'')*'?|'[^']*(?:''[^']*)*'?|\$([A-Za-z_]\w*|)\$[^]*?(?:\$\1\$|$)/y],
  ["name", /[\p{L}_][\p{L}\p{N}_$]*|"[^"]*(?:""[^"]*)*"?/uy],
  ["comment", /--[^\n]*|\/\*[^]*?(?:\*\/|$)/y],
  ["number", /\d+\.?\d*(?:[eE][+-]?\d+)?/y],
  ["sign", /[^]/uy],
];

/** Each token has its `kind`, `text` and `start`. */
export function tokens(sql) {
  const found = [];
  for (let start = 0; start < sql.length; start += found.at(-1).text.length) {
    const [kind, pattern] = PATTERNS.find(candidate => {
      candidate[1].lastIndex = start;
      return candidate[1].test(sql);
    });
    const text = sql.slice(start, pattern.lastIndex);
    const isKeyword = kind === "name" && sql[start - 1] !== "." && KEYWORDS.has(text.toLowerCase());
    found.push({ kind: isKeyword ? "keyword" : kind, text, start });
  }
  return found;
}

export const isBlank = token => token.kind === "space" || token.kind === "comment";

/** The name that a token stands for. */
export const unquoted = ({ text }) => text[0] === '"' ? text.replace(/^"|"$/g, "").replaceAll('""', '"') : text.toLowerCase();

export const quoted = name => /^[a-z_][a-z0-9_]*$/.test(name) && !KEYWORDS.has(name) ? name : `"${name.replaceAll('"', '""')}"`;

const GIST_CHARACTERS = 2000;

/** The start of a text on one line, without its comments. */
export function gist(sql) {
  const start = sql.slice(0, GIST_CHARACTERS);
  const bare = /--|\/\*/.test(start) ? tokens(start).map(token => isBlank(token) ? " " : token.text).join("") : start;
  return (bare.trim() || start).replace(/\s+/g, " ");
}

const NAMES_A_SECRET = /(passw(or)?d|secret|token|credentials?|(access|api|private|secret)_key)"?$/i;

/** What stands for a secret is not SQL, so that nobody can run it by mistake. */
export function withoutSecrets(sql) {
  if (!/passw|secret|token|credential|_key|:\/\//i.test(sql)) return sql;
  let followsName = false;
  return tokens(sql).map(token => {
    const isString = token.kind === "string";
    const isSecret = isString && (followsName || /:\/\/[^/@\s]*:[^/@\s]*@|password\s*=/i.test(token.text));
    if (!isBlank(token) && !"=>".includes(token.text)) followsName = !isString && NAMES_A_SECRET.test(token.text);
    return isSecret ? "<secret>" : token.text;
  }).join("");
}
