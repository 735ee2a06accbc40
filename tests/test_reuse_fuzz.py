"""Plays random queries, writes, and changes of schema, rights and settings against a cluster that reuses work and one that
does not. Every statement must end alike on both. `REUSE_SEEDS=100` plays more than the usual three sequences.

Each query gets a comment of its own on the second cluster, so not even its plan is reused there.
"""
import itertools
import os
import random
from collections import Counter

import psycopg
import pytest
from harness import Cluster

STEPS = 700
PASSWORD = "a-long-phrase"
WINDOWS = ["true", "id >= {low}", "id BETWEEN {low} AND {high}", "id >= {low} AND kind <> {kind}", "id < {high} AND amount > 0",
           "at >= timestamptz '2026-01-01 00:00+00' + {low} * interval '1 hour'", "(id < {low} OR kind = {kind})", "rate < 1e9",
           "kind = {kind}", "kind IN ({kind}, 3) AND id >= {low}", "label = 'a label of some length {kind}' AND id < {high}"]
QUERIES = [
    "SELECT count(*), count(amount), sum(amount), avg(amount), min(label), max(at), sum(rate) FROM facts WHERE {window}",
    "SELECT kind, count(*), sum(amount), avg(rate), count(*) FILTER (WHERE amount > 20) FROM facts WHERE {window} GROUP BY 1",
    "SELECT at::date, sum(amount) FROM facts WHERE {window} GROUP BY 1",
    "SELECT kind, label, sum(id) FROM facts WHERE {window} GROUP BY ROLLUP (kind, label)",
    "SELECT kind, count(DISTINCT label) FROM facts WHERE {window} GROUP BY 1",
    "SELECT DISTINCT label FROM facts WHERE {window}",
    "SELECT family, count(*), sum(amount * family) FROM (SELECT * FROM facts WHERE {window}) f {join} JOIN kinds USING (kind) GROUP BY 1",
    "SELECT count(*), sum(id + family) FROM kinds k {join} JOIN facts f ON f.kind = k.kind AND f.id % 3 <> k.family",
    "SELECT label, sum(id) FROM facts f WHERE {negation} EXISTS (SELECT FROM kinds k WHERE k.kind = f.kind AND family = 1) GROUP BY 1",
    "SELECT kind IN (SELECT kind FROM kinds), sum(id) FROM facts WHERE {window} GROUP BY 1",
    "SELECT sum(id) FROM facts WHERE amount > (SELECT avg(amount) FROM facts WHERE {window})",
    "SELECT count(*), sum(a.id - b.kind) FROM facts a JOIN facts b ON a.id = b.id + 1",
    "SELECT id, amount FROM facts WHERE {window} ORDER BY amount DESC, id LIMIT 5 OFFSET {offset}",
    "SELECT id % 40, sum(amount) FROM facts GROUP BY 1 ORDER BY 2, 1 LIMIT 5 OFFSET {offset}",
    "SELECT id, family FROM facts LEFT JOIN kinds USING (kind) ORDER BY id, family LIMIT 5 OFFSET {offset}",
    "SELECT min(id), max(id) FROM facts WHERE {window}",
    "SELECT * FROM facts WHERE id = {low}",
    "SELECT at::text, current_user FROM facts WHERE at < '2026-01-02' AND kind = {kind}",
    "SELECT kind, sum(amount) FROM shown GROUP BY 1",
    "SELECT sum(id) FROM facts FOR VERSION AS OF {version}",
    "SELECT * FROM kinds",
    "SELECT * FROM totals",
    "SELECT sum(amount) FROM facts WHERE kind = %s",
]
ROWS = """SELECT n::int AS id, nullif(n % 5, 4)::int AS kind, (nullif(n * {salt} % 47, 3) * 1.25)::numeric(10, 2) AS amount,
    CASE WHEN n % 151 = 150 THEN 'NaN' ELSE n / 7.0::float8 END AS rate, 'a label of some length ' || n * {salt} % 3 AS label,
    timestamptz '2026-01-01 00:00+00' + n * interval '1 hour' AS at FROM generate_series({start}, {start} + 19) AS s(n)"""
APPEND = "INSERT INTO facts (id, kind, amount, rate, label, at) " + ROWS
VIEW = "CREATE OR REPLACE VIEW shown AS SELECT kind, amount FROM facts WHERE kind <> {kind} OR current_user = 'admin'"
CHANGES = [APPEND] * 8 + [
    "DELETE FROM facts WHERE id % 31 = {salt}", "DELETE FROM facts WHERE id = {low} + {salt}", "DELETE FROM facts WHERE id < {low} / 2",
    "UPDATE facts SET amount = amount + 1 WHERE id = {high} - {salt}", "OPTIMIZE facts WHERE id < 40",
    "INSERT INTO kinds VALUES ({kind}, {salt} % 3)", "DELETE FROM kinds WHERE kind = {kind}", "UPDATE kinds SET family = (family + 1) % 3",
    "CREATE OR REPLACE TABLE kinds AS SELECT n::int AS kind, (n * {salt} % 3)::int AS family FROM generate_series(1, 6) AS s(n)",
    "ALTER TABLE kinds RENAME kind TO x, RENAME family TO kind, RENAME x TO family",
    "ALTER TABLE facts ADD extra int", "ALTER TABLE facts DROP extra", "ALTER TABLE facts DROP rate, ADD rate float8",
    "ALTER TABLE facts ALTER id TYPE bigint", VIEW, VIEW,
    "CREATE TEMPORARY TABLE kinds AS SELECT {kind} AS kind, 1 AS family", "DISCARD TEMP", "REFRESH MATERIALIZED VIEW totals",
    *["REFRESH MATERIALIZED VIEW joined"] * 5,
    "GRANT SELECT ON {relation} TO {user}", "GRANT SELECT ON facts, kinds, shown TO {user}", "REVOKE SELECT ON {relation} FROM {user}",
    "BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ", "COMMIT", "COMMIT", "ROLLBACK",
]
SETTINGS = ["SET TimeZone = 'Asia/Tokyo'", "SET TimeZone = 'America/Lima'", "RESET ALL", "SET search_path = {user}_other, {user}"]


@pytest.fixture(scope="module")
def clusters(tmp_path_factory):
    clusters = [Cluster(tmp_path_factory.mktemp("cluster"), workers=1, reuse=reuse) for reuse in (True, False)]
    try:
        yield [cluster.restore() for cluster in clusters]
    finally:
        for cluster in clusters:
            cluster.stop()


def outcome(connection, sql, parameters):
    try:
        cursor = connection.execute(sql, parameters)
    except psycopg.Error as error:
        assert error.sqlstate[:2] in ("22", "25", "40", "42") and error.sqlstate != "42601", f"{sql}: {error}"
        connection.execute("ROLLBACK")
        return error.sqlstate
    if not cursor.description:
        return cursor.statusmessage
    rows = [repr(row) for row in cursor.fetchall()]
    return [(column.name, column.type_code) for column in cursor.description], rows if "ORDER BY" in sql else sorted(rows)


class Play:
    def __init__(self, clusters, seed):
        self.random = random.Random(seed)
        self.user = f"u{seed}"
        self.starts = itertools.count(0, 20)
        self.log = []
        for cluster in clusters:
            cluster.query(f"CREATE USER {self.user} PASSWORD '{PASSWORD}' ROLE none")
        logins = [(), (), (self.user, PASSWORD)]
        self.sessions = [[cluster.connect(*login, options=f"-c search_path={self.user}", prepare_threshold=None) for cluster in clusters]
                         for login in logins]
        for template in ["CREATE SCHEMA {user}", "CREATE SCHEMA {user}_other", "CREATE TABLE facts AS " + ROWS, *[APPEND] * 9, VIEW,
                         "CREATE MATERIALIZED VIEW totals AS SELECT kind, count(*), sum(amount) FROM facts GROUP BY 1",
                         "CREATE TABLE kinds AS SELECT n::int AS kind, (n % 2)::int AS family FROM generate_series(1, 6) AS s(n)",
                         "CREATE MATERIALIZED VIEW joined AS SELECT id, amount, family FROM facts JOIN kinds USING (kind) WHERE amount > 9",
                         "CREATE TABLE {user}_other.kinds AS SELECT 2 AS kind, 1 AS family", "GRANT SELECT ON facts, kinds, shown TO {user}"]:
            assert self.run(0, self.fill(template))[0].isalpha()

    def fill(self, template):
        choose = self.random.choice
        return template.format(
            user=self.user, low=choose([5, 20, 33, 50]), high=choose([139, 150, 175]), kind=choose([1, 2]), offset=choose([0, 5, 10]),
            salt=self.random.randint(1, 30), version=choose([5, 6, 12]), relation=choose(["facts", "kinds", "shown"]),
            start=next(self.starts) if "{start}" in template else 0)

    def tile(self):
        """A query of a dashboard, whose numbers are yet to be chosen."""
        template = self.random.choice(QUERIES)
        for name, choices in {"window": WINDOWS, "join": ["", "LEFT", "RIGHT", "FULL"], "negation": ["", "NOT"]}.items():
            template = template.replace(f"{{{name}}}", self.random.choice(choices))
        return template

    def run(self, session, sql):
        parameters = [self.random.randint(0, 2)] if "%s" in sql else None
        self.log.append(f"session {session}: {sql} {parameters or ''}")
        reusing, plain = self.sessions[session]
        found = outcome(reusing, sql, parameters)
        unique = sql.replace(" ", f" /* {len(self.log)} */ ", 1) if sql.startswith("SELECT") else sql
        assert found == outcome(plain, unique, parameters), "\n".join(self.log[-30:])
        return found

    def play(self):
        dashboard = [self.tile() for _ in range(6)]
        for _ in range(STEPS):
            draw = self.random.random()
            if draw < 0.04:
                dashboard = [*dashboard[1:], self.tile()]
            elif draw < 0.08:
                self.run(self.random.randrange(3), self.fill(self.random.choice(SETTINGS)))
            elif draw < 0.25:
                session = self.random.randrange(2)
                if self.run(session, self.fill(self.random.choice(CHANGES))) == "REFRESH MATERIALIZED VIEW":
                    self.run(session, "SELECT * FROM joined")
            else:
                self.run(self.random.randrange(3), self.fill(self.random.choice(dashboard)))


@pytest.mark.long
@pytest.mark.parametrize("seed", range(int(os.environ.get("REUSE_SEEDS", 3))))
def test_reuse_changes_no_outcome(clusters, seed):
    began = clusters[0].value("SELECT now()")
    Play(clusters, seed).play()
    reused = "SELECT left(reused, 10) FROM system.queries WHERE reused IS NOT NULL AND submitted_at > %s"
    counts = Counter(kind for kind, in clusters[0].query(reused, [began]))
    assert counts["the result"] > 20 and counts["partial ag"] > 5, counts
    assert clusters[1].query(reused, [began]) == []
