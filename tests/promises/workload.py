"""What clients ask for. Each statement is chosen so that its right answer can be told from the record alone.

- The Harrowgate tables never change, so DuckDB gives each read's answer beforehand. `log` has the events again,
  in many files and in order, which is where scouts are sent.
- `ledger` only grows. Write number W of size N adds the rows (W, 0) to (W, N - 1), so a read of it shows which
  writes its version holds, and whether each is there whole and once.
- A table `made_W` is created with the rows of write W, and may later be dropped. No name is used twice.
"""
import hashlib
import json
import time
from dataclasses import dataclass, field
from itertools import cycle

import pyarrow
import pyarrow.parquet
from harness import harrowgate_query

from .protocols import CANCELS, Manner

# Each read's text, and whether its result is short enough for the HTTP port.
READS = {
    "reconciliation": (harrowgate_query("reconciliation"), False),
    "groups": (harrowgate_query("heavy/a_group_for_every_order"), True),
    "window": (harrowgate_query("heavy/hot_key_in_a_window"), True),
    "build side": (harrowgate_query("heavy/hot_key_on_the_build_side"), True),
    "export": (harrowgate_query("heavy/sorted_export"), False),
    # One partition of 200 MB, which a small worker must spill.
    "spill": ("""SELECT count(*), sum(length(before)), sum(n % 7 * nth) FROM (
                 SELECT n, lag(text) OVER by_text AS before, row_number() OVER by_text AS nth, count(*) OVER () AS rows
                 FROM (SELECT n, repeat(md5(n::text), 32) AS text FROM generate_series(1, 200000) AS s(n)) AS wide
                 WINDOW by_text AS (PARTITION BY n > 0 ORDER BY text)) AS numbered WHERE nth <= rows""", True),
    # No two attempts at a task send a row to the same place, so mixing their outputs would show.
    "random": ("""SELECT count(*), count(DISTINCT event_id), sum(event_id) FROM (
                  SELECT event_id, row_number() OVER (PARTITION BY lot ORDER BY event_id) AS nth
                  FROM (SELECT event_id, floor(random() * 1000) AS lot FROM events) AS drawn) AS numbered WHERE nth > 0""", True),
} | {f"depot {depot}": (f"SELECT event_type, count(*), sum(charged_amount) FROM events WHERE depot_id = {depot}"
                        " GROUP BY 1 ORDER BY 1", True) for depot in range(1, 9)}
# These are not run as they are written: the optimiser rewrites them, or a scout goes first.
REWRITTEN_READS = {
    "range join": ("""SELECT count(*), count(e.event_id), sum(e.event_id - o.customer_id) FROM orders o LEFT JOIN events e
                      ON e.occurred_at BETWEEN o.ordered_at AND o.ordered_at + INTERVAL '5 minutes'""", True),
    "either key": ("""SELECT count(*), count(o.order_id), count(e.event_id), sum(e.event_id - o.customer_id) FROM events e
                      FULL JOIN orders o ON e.order_id = o.order_id OR e.scanned_ref = o.tracking_ref""", True),
    "first of each": ("""SELECT depot_id, event_id, scanned_ref FROM (
                         SELECT *, row_number() OVER (PARTITION BY depot_id ORDER BY charged_amount DESC NULLS LAST, event_id) AS nth
                         FROM events) AS ranked WHERE nth <= 2 ORDER BY depot_id, nth""", True),
    "scouted value": ("""SELECT event_type, count(*), sum(event_id) FROM log
                         WHERE occurred_at > (SELECT max(read_at) FROM sensor_readings) - INTERVAL '20 days' GROUP BY 1 ORDER BY 1""", True),
    "scouted rows": ("SELECT event_id, scanned_ref FROM log WHERE scanned_ref LIKE '%AB' ORDER BY event_id DESC LIMIT 30", True),
    "scouted join": ("""SELECT event_id, customer_id FROM log JOIN (SELECT * FROM orders WHERE carrier_id < 9) AS few USING (order_id)
                        ORDER BY event_id DESC LIMIT 50""", True),
}
# DuckDB would try every pair, for minutes.
FOR_DUCKDB = {"either key": """
    WITH pairs AS (SELECT event_id, order_id FROM events JOIN orders USING (order_id)
                   UNION SELECT event_id, o.order_id FROM events JOIN orders o ON scanned_ref = tracking_ref)
    SELECT count(*), count(o.order_id), count(e.event_id), sum(e.event_id - o.customer_id)
    FROM events e LEFT JOIN pairs USING (event_id) FULL JOIN orders o ON pairs.order_id = o.order_id"""}
LOG_FILES = 40

SET_UP = ["CREATE TABLE ledger (write bigint, n bigint, note text)", "CREATE VIEW ledger_again AS SELECT * FROM ledger"]
SUMMARY = "SELECT write, count(*) AS rows, sum(n) AS total, count(DISTINCT n) AS different FROM {} GROUP BY write"
# Two scans of the table, one of them through a view.
LEDGER = f"""SELECT write, rows, total, different, again FROM ({SUMMARY.format("ledger")}) AS one
             FULL JOIN (SELECT write, count(note) AS again FROM ledger_again GROUP BY write) AS other USING (write)"""
# A third scan, by a scout. If it saw an earlier version, the latest writes would be missing from the first.
SCOUTED_LEDGER = LEDGER.replace("FROM ledger GROUP", "FROM ledger WHERE write <= (SELECT max(write + 0) FROM ledger) GROUP")
LISTING = "SELECT table_name FROM information_schema.tables WHERE table_name LIKE 'made%'"
ENDLESS = "SELECT count(*) FROM generate_series(1, 10000000000000) AS s(n) WHERE n % 7 = 9"
ENDLESS_SPOOLING = "SELECT count(*) FROM (SELECT DISTINCT a.event_id, b.event_id FROM events a JOIN events b USING (order_id)) AS pairs"
TOO_LARGE = "SELECT length(string_agg(repeat(md5(n::text), 1000), '')) FROM generate_series(1, 100000) AS s(n)"

SOURCES = [
    "SELECT {write}::bigint AS write, n, 'plain' AS note FROM generate_series(0, {size} - 1) AS s(n)",
    """SELECT {write}::bigint AS write, event_id AS n, coalesce(tracking_ref, '') AS note
       FROM events LEFT JOIN orders USING (order_id) WHERE event_id < {size}""",
    """SELECT {write}::bigint AS write, row_number() OVER (ORDER BY random()) - 1 AS n, 'random' AS note
       FROM events WHERE event_id < {size}""",
]
FAILING_SOURCE = """SELECT {write}::bigint AS write, event_id / least(1, {size} - 1 - event_id) AS n, 'failing' AS note
                    FROM events WHERE event_id < {size}"""


@dataclass
class Statement:
    kind: str
    text: str | list  # A load has its arguments here.
    protocol: str = "postgres"
    manner: Manner = Manner()
    facts: dict = field(default_factory=dict)  # What the judge needs to know of it.


def digest(rows, has_ties=False):
    """With `has_ties`, only the first column has to come in the same order."""
    canonical = [[row[0] for row in rows], sorted(rows)] if has_ties else rows
    return f"{len(rows)} rows, {hashlib.sha256(json.dumps(canonical).encode()).hexdigest()[:16]}"


def small_append(number):
    facts = {"write": number, "size": 10}
    return Statement("append", "INSERT INTO ledger " + SOURCES[0].format(**facts), facts=facts)


def empty_table(number):
    """It runs no query, and so needs no worker."""
    facts = {"table": f"made_{number}", "write": number, "size": 0}
    return Statement("create", f"CREATE TABLE made_{number} (write bigint, n bigint, note text)", facts=facts)


class Workload:
    """One client's seeded choices. `tables` are the made tables that it saw last."""

    def __init__(self, rng, scratch):
        self.rng, self.scratch, self.tables = rng, scratch, []
        self.flight_connections = cycle([3, 1])

    def next(self, number):
        """`number` is unique in the run."""
        weights = {self.short_read: 16, self.heavy_read: 16, self.rewritten_read: 12, self.ledger: 16, self.insert: 12,
                   self.load: 8, self.create: 5, self.listing: 5, self.table_read: 5, self.drop: 4, self.expire: 2,
                   self.endless: 4, self.too_large: 0.5}
        [choice] = self.rng.choices(list(weights), weights.values())
        return choice(number)

    def hear(self, statement, answer):
        if statement.kind == "listing" and answer.complete:
            self.tables = sorted(table for [table] in answer.rows)

    def sql(self, kind, text, is_short=True, give_up_share=0.2, **facts):
        rng = self.rng
        protocol = rng.choice(["postgres", "postgres", "flight"] + ["http"] * is_short)
        stall_s, small_tasks = rng.choice([0, 0, rng.uniform(0, 3)]) * (not is_short), rng.random() < 0.7
        if rng.random() >= give_up_share:
            connections = next(self.flight_connections) if protocol == "flight" and not is_short and small_tasks else 1
            return Statement(kind, text, protocol, Manner(stall_s=stall_s, small_tasks=small_tasks, connections=connections), facts)
        give_up = rng.choice(["cancel", "cancel", "timeout", "drop"]) if protocol == "postgres" else "drop"
        return Statement(kind, text, protocol, Manner(give_up, self.moment(), stall_s, small_tasks), facts)

    def moment(self):
        """From 2 ms to 2 s, so that every phase of a statement gets hit."""
        return 2 * 1000 ** -self.rng.random()

    def size(self):
        return self.rng.choice([1, 1, 100, 100, 3000, 3000, 40_000])

    def short_read(self, _):
        name = self.rng.choice([name for name in READS if name.startswith("depot")])
        return self.sql("read", *READS[name], name=name)

    def heavy_read(self, _):
        name = self.rng.choice([name for name in READS if not name.startswith("depot")])
        return self.sql("read", *READS[name], name=name)

    def rewritten_read(self, _):
        name = self.rng.choice(list(REWRITTEN_READS))
        return self.sql("read", *REWRITTEN_READS[name], name=name)

    def endless(self, _):
        return self.sql("endless", self.rng.choice([ENDLESS, ENDLESS_SPOOLING]), give_up_share=1)

    def too_large(self, _):
        return self.sql("refused", TOO_LARGE, must_fail="53200")

    def ledger(self, _):
        return self.sql("ledger", self.rng.choice([LEDGER, SCOUTED_LEDGER]), is_short=False, give_up_share=0.05)

    def rows(self, number):
        facts = {"write": number, "size": self.size()}
        if self.rng.random() < 0.1:
            return FAILING_SOURCE.format(**facts), facts | {"must_fail": "22012"}
        return self.rng.choice(SOURCES).format(**facts), facts

    def insert(self, number):
        source, facts = self.rows(number)
        return self.sql("append", f"INSERT INTO ledger {source}", **facts)

    def load(self, number):
        size, paths = self.size(), [self.scratch / f"{part}.parquet" for part in range(3)]
        for part, path in enumerate(paths):
            numbers = pyarrow.array(range(part, size, len(paths)), pyarrow.int64())
            columns = {"write": pyarrow.repeat(number, len(numbers)), "n": numbers, "note": numbers.cast("string")}
            pyarrow.parquet.write_table(pyarrow.table(columns), path)
        manner = Manner("drop", self.moment()) if self.rng.random() < 0.2 else Manner()
        return Statement("append", ["ledger", *map(str, paths)], "load", manner, {"write": number, "size": size})

    def expire(self, _):
        return self.sql("expire", "CALL expire_versions(ledger, 1)")

    def create(self, number):
        source, facts = self.rows(number)
        partitions = self.rng.choice(["", "PARTITION BY (bucket(4, n))"])
        return self.sql("create", f"CREATE TABLE made_{number} {partitions} AS {source}", table=f"made_{number}", **facts)

    def listing(self, _):
        return self.sql("listing", LISTING, give_up_share=0)

    def table_read(self, number):
        table = self.rng.choice(self.tables or [None])
        return self.sql("table", SUMMARY.format(table), table=table) if table else self.listing(number)

    def drop(self, number):
        table = self.rng.choice(self.tables or [None])
        return self.sql("drop", f"DROP TABLE {table}", table=table) if table else self.listing(number)


class Canceller(Workload):
    """Its endless queries are cancelled by a statement in another session."""

    def next(self, _):
        time.sleep(self.rng.uniform(0, 2))
        return Statement("endless", ENDLESS, "postgres", Manner(self.rng.choice(list(CANCELS)), self.moment()))


class Poller(Workload):
    """It reads, appends and gives up over Trino's protocol."""

    def next(self, number):
        time.sleep(self.rng.uniform(0, 0.5))
        return self.rng.choice([self.short_read, self.long_result, self.ledger, self.insert, self.insert, self.endless])(number)

    def long_result(self, _):
        return self.sql("read", *READS["export"], name="export")

    def sql(self, kind, text, is_short=True, give_up_share=0.2, **facts):
        rng = self.rng
        give_up = (rng.choice(["cancel", "cancel", "drop"]), self.moment()) if rng.random() < give_up_share else ()
        manner = Manner(*give_up, stall_s=rng.choice([0, rng.uniform(0, 3)]) * (not is_short), small_tasks=rng.random() < 0.7)
        return Statement(kind, text, "trino", manner, facts)
