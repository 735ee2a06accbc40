"""Queries about orders that no ORDER BY of their own asks for, and about values that are equal without being the same.

They nest sorted subqueries, arrays, series, recursions, unions, windows and correlated subqueries over intervals, `jsonb`, signed zeros,
arrays, rows and times near a change of clocks. Only PostgreSQL can judge them. Where the answer is open, as with ties,
random numbers, and which of its equal values a group shows, they ask only for what must hold in any case.
"""
from itertools import count
from random import Random
from types import SimpleNamespace

from .pieces import piece

FIRST_SEED = 500_000_000
ZONES = ["America/New_York", "UTC", "America/St_Johns", "Europe/Berlin", "Australia/Lord_Howe"]
CONSTANTS = {
    "k": ["0", "1", "2", "3", "7", "-1"],
    "f": [f"'{text}'::float8" for text in ["0", "-0", "1.5", "NaN", "-Infinity"]],
    "span": [f"interval '{text}'" for text in ["1 month", "30 days", "720 hours", "1 day", "24 hours", "0"]],
    "doc": [f"'{text}'::jsonb" for text in ["1", "1.0", "9", "10", "null", '"a"', "[1, 2.0]", "[1.0, 2]", '{"a": 1}', '{"a": 1.00}']],
    "at": [f"timestamptz '{text}+00'" for text in ["2024-03-10 06:30", "2024-03-10 07:30", "2024-03-17 06:30", "2024-11-03 05:30",
                                                  "2024-11-10 06:30", "2024-03-31 00:30", "2010-11-07 02:30:30", "2010-11-07 02:45"]],
}
TYPES = {"k": "int", "f": "float8", "span": "interval", "doc": "jsonb", "at": "timestamptz"}
ARRAYS = {f"{kind}s": kind for kind in ["k", "f", "span", "doc"]}
TYPES |= {array: f"{TYPES[kind]}[]" for array, kind in ARRAYS.items()}
# Every relation has these columns, each named for its kind, and `n`, which is different in every row.
KINDS = list(TYPES)
# An aggregate that read only outer columns would belong to the outer query.
OF_OWN_ROWS = " FILTER (WHERE n IS NOT NULL)"
DIRECTIONS = ["", " DESC", " NULLS FIRST", " DESC NULLS LAST"]


def is_order_seed(seed):
    return FIRST_SEED <= seed < 2 * FIRST_SEED


def zone_of(first_seed):
    return Random(f"zone {first_seed}").choice(ZONES)


class Generator:
    """`rows` are the aliases in scope, innermost last. `depth` bounds the nesting that is left."""

    def __init__(self, seed):
        self.random, self.numbers = Random(seed), count()

    def pick(self, *makers):
        return self.random.choice(makers)()

    def alias(self):
        return f"t{next(self.numbers)}"

    def by_number(self, kind, number):
        """A value that follows from an integer."""
        if kind in ARRAYS:
            elements = ", ".join(self.by_number(ARRAYS[kind], f"{number} / {step}") for step in (1, 2, 1))
            return f"CASE WHEN {number} % 11 <> 5 THEN (ARRAY[{elements}])[1:({number} + {self.random.randrange(4)}) % 4] END"
        choices = self.random.sample(CONSTANTS[kind], 3) if self.random.random() < 0.5 else CONSTANTS[kind][:3]
        return f"(ARRAY[{', '.join(choices)}])[abs({number}) % 4]"

    def value(self, kind, rows, depth):
        leaf = f"{self.random.choice(rows[-2:])}.{kind}"
        if depth == 0 or self.random.random() < 0.3:
            return leaf
        value = lambda kind: self.value(kind, rows, depth - 1)
        makers = [lambda: f"coalesce({value(kind)}, {value(kind)})",
                  lambda: f"CASE WHEN {self.condition(rows, depth - 1)} THEN {value(kind)} ELSE {value(kind)} END",
                  lambda: self.over(rows, depth, lambda t, inner: f"(SELECT {inner(kind)} FROM {t} LIMIT 1 OFFSET {self.random.randrange(2)})")]
        if kind in ARRAYS:
            makers += 2 * [lambda: self.over(rows, depth, lambda t, inner: f"ARRAY(SELECT {inner(ARRAYS[kind])} FROM {t})"),
                           lambda: self.over(rows, depth, lambda t, inner: f"(SELECT array_agg({inner(ARRAYS[kind])}){OF_OWN_ROWS} FROM {t})")]
        elif f"{kind}s" in ARRAYS:
            makers += [lambda: f"({value(kind + 's')})[{self.random.randint(1, 2)}]"]
        if kind == "k":
            makers += [lambda: f"length({self.key(rows, depth - 1)}::text)",
                       lambda: self.over(rows, depth, lambda t, inner: f"(SELECT max(length({inner(self.random.choice(KINDS))}::text)){OF_OWN_ROWS} FROM {t})"),
                       lambda: self.over(rows, depth, lambda t, inner: f"(SELECT count(DISTINCT {inner(self.random.choice(KINDS))}){OF_OWN_ROWS}::int FROM {t})")]
        if kind == "at":
            makers += [lambda: f"{value('at')} + {value('span')}"]
        return piece(f"({self.pick(*makers)})", leaf)

    def over(self, rows, depth, spell):
        """A subquery, given its `FROM` and a maker of values."""
        alias = self.alias()
        return spell(f"({self.relation(rows, depth - 1)}) {alias}", lambda kind: self.value(kind, [*rows, alias], depth - 1))

    def key(self, rows, depth):
        value = lambda: self.value(self.random.choice(KINDS), rows, depth)
        return self.pick(value, value, lambda: f"ROW({value()}, {value()})")

    def condition(self, rows, depth):
        kind, operator = self.random.choice(KINDS), self.random.choice(["=", "=", "<", ">=", "<>"])
        ours, other = f"{rows[-1]}.{kind}", self.value(kind, rows, depth)
        makers = [lambda: f"{ours} {operator} {other}", lambda: f"{ours} IS NOT DISTINCT FROM {other}",
                  lambda: f"{ours}::text {operator} {other}::text", lambda: f"{rows[-1]}.n % 3 > 0",
                  lambda: f"{rows[-1]}.at::date {operator} '{self.random.choice(['2010-11-06', '2010-11-07', '2024-03-10'])}'"]
        if depth > 0:
            # Inside `coalesce`, PostgreSQL does not make a join of it, which would lose the order.
            quantifier = self.random.choice(["ANY", "ALL"])
            makers += [lambda: self.over(rows, depth, lambda t, inner: f"coalesce({ours} {operator} {quantifier} (SELECT {inner(kind)} FROM {t}), true)")]
        return piece(self.pick(*makers), "true")

    def source(self, rows):
        """Rows in a known order."""
        alias = self.alias()
        columns = lambda number, own={}: ", ".join(
            [f"({number})::int AS n", *(f"{own.get(kind) or self.by_number(kind, f'({number})::int')} AS {kind}" for kind in KINDS)])
        table = self.random.choice(["few", "dozen"] if rows else ["dozen", "several", "several", "many"])
        match = f" WHERE id % 3 = {rows[-1]}.n % 3" if rows and self.random.random() < 0.6 else ""
        makers = [lambda: f"SELECT {columns('id')} FROM {table}{match} ORDER BY j{self.random.choice(DIRECTIONS)}, id DESC",
                  lambda: f"SELECT {columns('e')} FROM generate_series({f'{rows[-1]}.n % 5' if rows else 20}, 0, -1) {alias}(e)",
                  lambda: f"SELECT {columns('e')} FROM (VALUES (6), (1), (9), (2), (3)) {alias}(e)",
                  lambda: f"WITH RECURSIVE {alias}(e) AS (VALUES ({f'{rows[-1]}.n % 3' if rows else 21} + 5), (104), (53) UNION ALL"
                          f" SELECT e - 3 FROM {alias} WHERE e % 50 > 2) SELECT {columns('e')} FROM {alias}",
                  lambda: f"SELECT {columns('e')} FROM (SELECT -7 UNION ALL (SELECT id FROM few{match} ORDER BY id DESC)"
                          f" UNION ALL SELECT generate_series(-2, -4, -1)) {alias}(e)"]
        if not rows:
            endless = f"WITH RECURSIVE {alias}(e) AS (SELECT 0 UNION ALL SELECT e + 1 FROM {alias}) SELECT {columns('e')} FROM {alias}"
            # The subquery drops only some of the first rows, so the limit is reached.
            makers += [lambda: f"SELECT * FROM ({endless}) {alias} WHERE n > 9 OR {self.condition([alias], 1)} LIMIT {self.random.randint(1, 30)}"]
        if rows:
            array = self.random.choice(list(ARRAYS))
            makers += 3 * [lambda: f"SELECT {columns('9 - place', {ARRAYS[array]: 'e'})} FROM unnest({rows[-1]}.{array}) WITH ORDINALITY {alias}(e, place)"]
        return self.pick(*makers)

    def relation(self, rows, depth):
        """A source below some steps that each keep its order, or make another."""
        sql = self.source(rows)
        for _ in range(self.random.randint(0, 2 if rows else 3)):
            sql = self.step(sql, rows, depth)
        return sql

    def step(self, sql, outer, depth):
        alias, kind = self.alias(), self.random.choice(KINDS)
        rows, table = [*outer, alias], f"({sql}) {alias}"
        select = lambda **new: "SELECT " + ", ".join(f"{new.get(column, f'{alias}.{column}')} AS {column}" for column in ["n", *KINDS])
        value = lambda: self.value(kind, rows, depth)
        windows = [lambda: {kind: f"{self.random.choice(['lag', 'lead', 'first_value', 'last_value'])}({value()}) OVER ()"},
                   lambda: {"k": "(count(*) OVER ())::int"}, lambda: {"n": "(row_number() OVER ())::int"},
                   lambda: {"k": f"(sum({alias}.n) OVER (ROWS 1 PRECEDING))::int"}, lambda: {"ks": f"(array_agg({alias}.n) OVER ())[1:3]"}]
        array = self.random.choice(list(ARRAYS))
        return self.pick(
            lambda: f"{select(**{kind: value()})} FROM {table}",
            lambda: f"{select(**{kind: value()})} FROM {table} WHERE {self.condition(rows, depth)}",
            lambda: f"{select(**self.pick(*windows) | self.pick(*windows))} FROM {table}",
            lambda: f"{select(n='(row_number() OVER ())::int')} FROM ({select(**{ARRAYS[array]: f'unnest({array})'})} FROM {table}) {alias}",
            lambda: f"SELECT * FROM {table} LIMIT {self.random.randint(1, 12)} OFFSET {self.random.randrange(3)}",
            lambda: f"SELECT * FROM {table} ORDER BY {self.key(rows, depth)}{self.random.choice(DIRECTIONS)}, n",
            lambda: f"WITH {alias} AS {self.random.choice(['', 'MATERIALIZED'])} ({sql}) SELECT * FROM {alias} WHERE n >= (SELECT min(n) FROM {alias})")

    def query(self):
        """The text, and whether the order of its rows counts."""
        sql, t = self.relation([], 2), self.alias()
        table, key, other = f"({sql}) {t}", self.key([t], 1), self.key([t], 1)
        text = lambda: f"{self.value(self.random.choice(KINDS), [t], 2)}::text"
        kind, direction, cut = self.random.choice(KINDS), self.random.choice(DIRECTIONS), self.random.randrange(9)
        cast = self.random.choice(["", "::text"])
        ordered = [lambda: f"SELECT n, {text()}, {text()} FROM {table}", lambda: f"SELECT string_agg({text()}, ';') FROM {table}"]
        unordered = [
            lambda: f"SELECT min(n), count(*), count(DISTINCT {other}), string_agg({text()}, ';' ORDER BY n) FROM {table} GROUP BY {key}",
            lambda: f"SELECT {kind}::text = ANY (array_agg({kind}::text)) FROM {table} GROUP BY {kind}",
            lambda: f"SELECT n, count(*) OVER (PARTITION BY {key}), rank() OVER (ORDER BY {other}{direction}) FROM {table}",
            lambda: f"SELECT n, count(*) OVER (ORDER BY at{direction} RANGE interval '7 days' PRECEDING) FROM {table}",
            lambda: f"SELECT n, count(*) OVER (ORDER BY timestamptz '2024-03-29 00:00+00' + n * interval '5 hours'{direction}"
                    f" RANGE {self.random.choice(CONSTANTS['span'])} PRECEDING) FROM (SELECT n % 40 - shift AS n FROM {table}, (VALUES (0), (140)) s(shift)) months",
            lambda: f"SELECT n, unnest(ARRAY[1, 2]) FROM {table} ORDER BY {key}{direction} FETCH FIRST {cut} ROWS WITH TIES",
            lambda: f"SELECT DISTINCT ON (k) n FROM (SELECT * FROM {table} ORDER BY k, n{direction}) sorted ORDER BY k",
            lambda: f"SELECT count(*) FROM (SELECT {kind} FROM {table} {self.random.choice(['UNION', 'INTERSECT', 'EXCEPT ALL'])}"
                    f" SELECT {kind} FROM ({self.relation([], 1)}) others) both_sides",
            lambda: f"SELECT {t}.n, beside.n, beside.{kind}::text FROM {table} LEFT JOIN LATERAL ({self.relation([t], 1)}) beside ON true",
            # PostgreSQL may sort to group, which mixes the elements up, so it is told their order.
            lambda: f"SELECT {t}.n, string_agg(e::text || {text()}, ';' /*PostgreSQL ORDER BY u.place*/)"
                    f" FROM (SELECT * FROM {table} UNION ALL SELECT * FROM {table} WHERE false) {t} {self.random.choice(['', 'LEFT'])} JOIN"
                    f" unnest({t}.{self.random.choice(list(ARRAYS))}) /*PostgreSQL WITH ORDINALITY*/ u(e /*PostgreSQL , place*/) ON true GROUP BY {t}.n",
            lambda: f"SELECT n FROM {table} WHERE EXISTS (SELECT FROM ({self.relation([], 1)}) o"
                    f" WHERE o.{kind}{cast} = {t}.{kind}{cast} AND o.n > {t}.n)",
            # However ties and random numbers fall, the parts make up the whole, and the calls over one window agree.
            lambda: f"WITH w AS (SELECT n FROM {table} ORDER BY {self.random.choice([key, 'random()'])}) SELECT * FROM"
                    f" ((TABLE w LIMIT {cut}) UNION ALL (TABLE w OFFSET {cut})) parts",
            lambda: f"SELECT m FROM (SELECT n, lead(n) OVER w AS partner, row_number() OVER w AS place FROM {table}"
                    " WINDOW w AS (ORDER BY random())) s, unnest(ARRAY[n, partner]) m WHERE place % 2 = 1",
            lambda: f"SELECT array_agg(place)::text FROM (SELECT row_number() OVER (ORDER BY random()) AS place FROM {table} ORDER BY random()) s",
            lambda: f"SELECT count(*) = count(DISTINCT draw) FROM (SELECT (SELECT lot FROM (SELECT id, gen_random_uuid() AS lot FROM few) lots"
                    f" WHERE id <= abs({t}.n % 3) LIMIT 1) AS draw FROM {table}) draws"]
        is_ordered = self.random.random() < 0.5
        return self.pick(*(ordered if is_ordered else unordered)), is_ordered


def generate(seed):
    text, is_ordered = Generator(seed).query()
    return SimpleNamespace(text=text, is_ordered=is_ordered, ends_inexactly=False, kinds=["text"] * 4)
