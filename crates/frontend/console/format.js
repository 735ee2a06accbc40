// Numbers as people read them: three figures and a unit.

function scaled(value, base, units) {
  let power = 0;
  for (; value >= 999.5 && power < units.length - 1; power++) value /= base;
  return (power ? value.toPrecision(3) : Math.round(value)) + units[power];
}

export const count = value => scaled(value, 1000, ["", "K", "M", "B", "T"]);

export const bytes = value => scaled(value, 1024, [" B", " KiB", " MiB", " GiB", " TiB", " PiB"]);

export function duration(seconds) {
  if (seconds < 0.9995) return `${Math.round(seconds * 1000)} ms`;
  if (seconds < 99.95) return `${seconds.toPrecision(3)} s`;
  const whole = Math.round(seconds);
  if (whole < 3600) return `${Math.floor(whole / 60)} min ${whole % 60} s`;
  return `${Math.floor(whole / 3600)} h ${Math.floor(whole / 60) % 60} min`;
}

export function moment(secondsSince1970) {
  const date = new Date(secondsSince1970 * 1000);
  const today = date.toDateString() === new Date().toDateString();
  return date.toLocaleString([], { dateStyle: today ? undefined : "medium", timeStyle: "medium", hour12: false });
}

export const plural = (number, noun) => `${number.toLocaleString("en")} ${noun}${number === 1 ? "" : "s"}`;

export const sum = (items, value) => items.reduce((total, item) => total + value(item), 0);

// The share of these queries' table data that workers' caches supplied.
export function hitRate(queries) {
  const cached = sum(queries, query => query.cached_bytes);
  const all = cached + sum(queries, query => query.fetched_bytes);
  return all ? `${Math.floor(100 * cached / all)}%` : "–";
}

export const exact = number => number.toLocaleString("en");

export const withoutComments = sql => sql.replace(/--.*$/gm, "").trim() || sql;
