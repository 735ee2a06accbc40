"""Random queries over exact numbers, whose answers must be PostgreSQL's to the last digit and trailing zero.

Values crowd around powers of ten and the limits of 64, 80 and 128 bits, where one kernel hands over to the next.
Whole powers have had other places since PostgreSQL 16, so they are drawn only against version 17 or later.
`test_postgresql_17.py` has recorded answers for them.
"""
import random

from .engines import Failure, answer

EDGES = [2**63, 2**64, 2**79, 2**127, 2**128, *(10**power for power in (1, 4, 8, 15, 16, 17, 19, 20, 23, 24, 37, 38, 39))]
# A plain numeric column keeps 22 digits before the point and 16 after it, without trailing zeros.
COLUMNS = "id int, k int, n bigint, money numeric(18, 2), rate numeric(9, 6), plain numeric, x text, y text"
LEAVES = ["n::numeric", "money::numeric", "rate", "plain", "x::numeric", "y::numeric", "(money / nullif(rate, 0))"]


def number(draw, whole_digits=45, places=40):
    """The text of a number with at most these many digits on each side of its point."""
    units = draw.choice([draw.choice(EDGES) + draw.randint(-1, 1), draw.randrange(10 ** draw.randint(0, 42)), draw.randrange(3000)])
    scale = min(draw.choice([0, 0, 1, 2, 4, 6, 15, 16, 17, 20, 38, 40]), places)
    digits = str(units)[:whole_digits + scale].rjust(scale + 1, "0")
    return draw.choice(["", "", "-"]) + (f"{digits[:-scale]}.{digits[-scale:]}" if scale else digits)


def table_statement(name, draw, rows=40):
    def row(index):
        plain = number(draw, 22, 16)
        values = [number(draw, 18, 0), number(draw, 16, 2), number(draw, 3, 6), plain.rstrip("0") if "." in plain else plain,
                  f"'{number(draw)}'", f"'{number(draw, 6, 20)}'"]
        return f"({index}, {index % 4}, {', '.join('NULL' if draw.random() < 0.05 else value for value in values)})"

    return f"CREATE TABLE {name} ({COLUMNS}); INSERT INTO {name} VALUES {', '.join(map(row, range(rows)))}"


def expression(draw, depth, whole_powers):
    if depth == 0:
        return draw.choice([*LEAVES, f"({number(draw)})::numeric"])
    a, b = expression(draw, depth - 1, whole_powers), expression(draw, draw.randrange(depth), whole_powers)
    exponent = f"mod({b}, 8)" if whole_powers else f"nullif(mod({b}, 8), trunc(mod({b}, 8)))"
    places = draw.choice(["k - 1", "id", str(draw.randint(-5, 45))])
    return draw.choice([
        f"({a} + {b})", f"({a} - {b})", f"({a} * {b})", f"({a} / nullif({b}, 0))", f"({a} / nullif({b}, 0))",
        f"mod({a}, nullif({b}, 0))", f"div({a}, nullif({b}, 0))", f"(- {a})", f"abs({a})", f"sign({a})", f"floor({a})", f"ceil({a})",
        f"round({a}, {places})", f"trunc({a}, {places})", f"sqrt(abs({a}))", f"ln(nullif(abs({a}), 0))", f"log(nullif(abs({a}), 0))",
        f"exp(mod({a}, 90))", f"power(mod(abs({a}), 50) + 1, {exponent})", f"log(abs({a}) + 2, nullif(abs({b}), 0))",
        f"coalesce({a}, {b})", f"CASE WHEN {a} < {b} THEN {a} ELSE {b} END", f"(ARRAY[{a}, {b}])[k]", f"{a}::float8::numeric",
    ])


def query(draw, table, whole_powers):
    a, b = expression(draw, draw.randint(1, 3), whole_powers), expression(draw, draw.randint(0, 1), whole_powers)
    order = draw.choice(["", "DESC", "NULLS FIRST", "DESC NULLS LAST"])
    near, far = (number(draw, 6, 20).lstrip("-") for _ in range(2))
    return draw.choice([
        *[f"SELECT id, ({a})::text FROM {table} ORDER BY id"] * 4,
        f"SELECT id, {a} < {b}, {a} = {b}, ({a})::float8, to_jsonb(ARRAY[{a}])::text FROM {table} ORDER BY id",
        f"SELECT k, sum({a})::text, avg({a})::text, var_samp({b})::text, stddev_pop({b})::text FROM {table} GROUP BY ROLLUP (k) ORDER BY k",
        f"SELECT k, avg(n)::text, avg(money)::text, stddev(n)::text, round(min({a}), 60)::text, count(DISTINCT {b}) FROM {table} GROUP BY k ORDER BY k",
        f"SELECT id, rank() OVER (ORDER BY {b} {order}), count(*) OVER (PARTITION BY {b}) FROM {table} ORDER BY {a} {order}, id",
        f"SELECT id, (sum({a}) OVER (PARTITION BY k ORDER BY {b} {order} RANGE BETWEEN {near} PRECEDING AND {far} FOLLOWING))::text FROM {table} ORDER BY id",
        f"SELECT l.id, r.id FROM (SELECT id, {a} AS v FROM {table}) l JOIN (SELECT id, {b} AS v FROM {table}) r USING (v) ORDER BY 1, 2",
        f"""WITH w AS MATERIALIZED (SELECT plain, max(plain) AS m FROM {table} GROUP BY ROLLUP (plain)) SELECT round(v, 60)::text,
            (SELECT min(plain) FROM {table} WHERE plain > v)::text FROM (SELECT m FROM w UNION SELECT {b} FROM {table} JOIN w USING (plain)) s(v) ORDER BY v""",
        f"SELECT id FROM {table} WHERE {b} {draw.choice('<=>')} {number(draw)} OR {b} IN ({', '.join(number(draw) for _ in range(20))}) ORDER BY id",
    ])


def differences(ours, theirs, seed, queries):
    """Makes a table in both connections. Returns how many queries had rows, and those whose answers differ."""
    draw, table = random.Random(seed), f"digits_{seed}"
    statement = table_statement(table, draw)
    ours.execute(statement)
    theirs.execute(statement)
    answered, found = 0, []
    for sql in (query(draw, table, whole_powers=theirs.info.server_version >= 170000) for _ in range(queries)):
        got, expected = answer(ours, sql), answer(theirs, sql)
        if isinstance(got, Failure) or isinstance(expected, Failure):
            found += [] if got[:5] == expected[:5] else [(sql, got[:80], expected[:1])]
        elif got != expected:
            found.append((sql, next(((one, other) for one, other in zip(got, expected) if one != other), "other rows")))
        else:
            answered += bool(got)
    ours.execute(f"DROP TABLE {table}")
    return answered, found
