"""Random histories of changes and transactions, made on a cluster and on PostgreSQL, which must agree at every step."""
import random
from collections import Counter
from datetime import datetime

import psycopg

LAYOUTS = ["", "PARTITION BY (k)", "PARTITION BY (bucket(3, id), truncate(1, s))"]


def condition(r, t):
    simple = lambda: r.choice([
        f"{t}.id {r.choice(['<', '>=', '=', '<>'])} {r.randrange(400)}", f"{t}.id % {r.randint(2, 9)} = 1", f"{t}.k = {r.randrange(4)}",
        f"{t}.k IS NULL", f"{t}.s LIKE '{r.choice('ab1')}%'", f"{t}.v BETWEEN {r.randrange(50)} AND {r.randrange(200)}",
        f"{t}.id IN (SELECT v FROM b WHERE k = {r.randrange(4)})", f"{t}.k NOT IN (SELECT k FROM a WHERE id % 50 = 7)",
        f"EXISTS (SELECT 1 FROM a o WHERE o.id = {t}.id + {r.randint(1, 5)} AND o.k = {t}.k)", f"{t}.v > (SELECT avg(v) FROM b)"])
    return r.choice([simple(), simple(), f"{simple()} {r.choice(['AND', 'OR', 'AND NOT'])} {simple()}"])


def assignments(r, t, other):
    values = {"k": [f"({t}.k + 1) % 4", "NULL", "DEFAULT", f"{other}.k"], "s": ["'b'", f"left({other}.v || {t}.s, 8)", f"{other}.id"],
              "v": [f"({t}.v + {other}.id) % 1000", "'7'", f"(SELECT max(v) FROM b i WHERE i.k = {t}.k)"], "id": [f"({t}.id * 3) % 400"]}
    return ", ".join(f"{column} = {r.choice(values[column])}" for column in r.sample(sorted(values), r.randint(1, 3)))


def merge_clauses(r, t):
    clauses = []
    for _ in range(r.randint(1, 4)):
        clauses.append(r.choice([
            f"WHEN MATCHED AND {condition(r, t)} THEN {r.choice(['DELETE', 'DO NOTHING', 'UPDATE SET ' + assignments(r, t, 'x')])}",
            f"WHEN NOT MATCHED AND {condition(r, 'x')} THEN {r.choice(['DO NOTHING', 'INSERT (id, v) VALUES (id, v + 1)'])}"]))
    last = [f"WHEN MATCHED THEN UPDATE SET {assignments(r, t, 'x')}", "WHEN NOT MATCHED THEN INSERT VALUES (x.id, x.k, x.s, DEFAULT)"]
    return " ".join(clauses + r.sample(last, r.randint(0, 2)))


def statement(r):
    t = r.choice("ab")
    # One row for each key, since an update that joins several may take any.
    source = f"(SELECT id + {r.randrange(3)} AS id, min(k) AS k, max(s) AS s, max(v) AS v FROM {r.choice('ab')} GROUP BY id) x"
    first = r.randrange(300)
    return r.choice(2 * [
        f"INSERT INTO {t} SELECT n, nullif(n % 5, 4), chr(97 + n % 3), n % 170 FROM generate_series({first}, {first + r.randrange(100)}) g(n)",
        f"INSERT INTO {t} (id, s) VALUES ({first}, 'a'), ({first + 1}, NULL)",
        f"UPDATE {t} SET {assignments(r, t, t)} WHERE {condition(r, t)}",
        f"UPDATE {t} SET {assignments(r, t, 'x')} FROM {source} WHERE x.id = {t}.id AND ({condition(r, 'x')})",
        f"MERGE INTO {t} USING {source} ON x.id = {t}.id {merge_clauses(r, t)}",
        f"DELETE FROM {t} WHERE {condition(r, t)}",
    ] + [
        f"DELETE FROM {t} USING b x WHERE x.v = {t}.id AND ({condition(r, 'x')})", f"TRUNCATE {t}", f"OPTIMIZE {t}",
        "ALTER TABLE a RENAME TO c; ALTER TABLE b RENAME TO a; ALTER TABLE c RENAME TO b",
        "BEGIN", "BEGIN", "COMMIT", "ROLLBACK", "SAVEPOINT p", "ROLLBACK TO p"])


def statement_across_schemas(r):
    """Each table has a namesake in the schema `other`, and a moment near the end of summer time."""
    t = r.choice("ab")
    own, other = f"public.{t}", f"other.{t}"
    matches = f"{other}.id = {own}.id + {r.randrange(3)}"
    return r.choice([
        f"DELETE FROM {own} WHERE EXISTS (SELECT 1 FROM {other} WHERE {matches} AND {other}.at < {own}.at)",
        f"UPDATE {own} SET at = (SELECT max({other}.at) + interval '1 day' FROM {other} WHERE {matches}) WHERE {own}.id % 2 = 0",
        f"UPDATE {own} SET at = {other}.at, v = extract(hour FROM {own}.at) FROM {other} WHERE {matches}",
        f"UPDATE {own} SET at = date_trunc('day', at) + id * interval '1 minute' WHERE at::date <= '2024-10-27'"])


def outcome(connection, sql):
    try:
        return connection.execute(sql).statusmessage
    except psycopg.Error as error:
        is_expected = error.sqlstate in ("21000", "25P02") or sql.startswith(("SAVEPOINT", "ROLLBACK"))
        return "error" if is_expected else f"error: {error}"


def contents(connection):
    if connection.info.transaction_status == psycopg.pq.TransactionStatus.INERROR:
        return None
    rows = connection.execute("SELECT 'a', * FROM a UNION ALL SELECT 'b', * FROM b").fetchall()
    # Python takes the two moments that have one local time for equal.
    return Counter(tuple(value.timestamp() if isinstance(value, datetime) else value for value in row) for row in rows)


def compare(ours, theirs, seed, steps, across_schemas=False):
    """Both connections have a database of their own. Returns how many statements of each kind changed rows."""
    r, changed = random.Random(seed), Counter()
    for table in "ab":
        create = f"CREATE {r.choice(['', '', 'TEMP'])} TABLE {table} (id int NOT NULL, k int DEFAULT 2, s text, v bigint DEFAULT 5)"
        if across_schemas:
            create = create.replace("TEMP ", "").removesuffix(")") + ", at timestamptz DEFAULT '2024-10-27 01:30')"
            for connection in ours, theirs:
                connection.execute(f"SET timezone = 'Europe/Berlin'; CREATE SCHEMA IF NOT EXISTS other; CREATE TABLE other.{table} AS"
                                   " SELECT id, timestamptz '2024-10-26 20:00' + id * interval '3 minutes' AS at FROM generate_series(0, 300, 3) g(id)")
        ours.execute(f"{create} {r.choice(LAYOUTS)}")
        theirs.execute(create)
    ours.execute(f"SET crossdock.task_bytes = {r.choice(['auto', '1000'])}")
    for step in range(steps):
        sql = statement(r)
        if across_schemas:
            sql = r.choice([statement_across_schemas(r), *2 * [sql.replace(" SELECT n,", " (id, k, s, v) SELECT n,")]])
        got = outcome(ours, sql)
        if sql.startswith("OPTIMIZE"):
            assert got.startswith("error") == (contents(theirs) is None), (seed, step, sql)
        else:
            expected = outcome(theirs, sql)
            assert got == expected, (seed, step, sql, got, expected)
        if r.random() < 0.7:  # Reading makes a transaction write out its inserts, so it is left out at times.
            assert contents(ours) == contents(theirs), (seed, step, sql)
        changed[got.split()[0]] += got[-1].isdigit() and not got.endswith(" 0")
    assert contents(ours) == contents(theirs), seed
    for connection in ours, theirs:
        connection.execute("ROLLBACK; DROP TABLE a, b; DROP SCHEMA IF EXISTS other CASCADE")
    return changed
