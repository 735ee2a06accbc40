"""Statements whose tasks write other rows each time that they run, though the whole has only one right answer.

If one reader of a task saw its first run and another its second, rows would be lost or doubled, and the answer would show it.
Every row carries a hash, so that outputs are too large to ride along to the coordinator and only workers hold them.
"""
from .protocols import Manner
from .workload import READS, Statement, Workload

ROWS = 200_000
DRAWN = f"SELECT n, md5(n::text) AS pad, floor(random() * 1000)::bigint AS lot FROM generate_series(1, {ROWS}) AS s(n)"
STEADY = f"SELECT n, md5(n::text) AS pad FROM generate_series(1, {ROWS}) AS s(n)"
# Its result has more tasks than may run ahead of the client, so most are still to be made when the first rows arrive.
WIDE = f"SELECT n % 7 AS tie, n, repeat(md5(n::text), 8) AS pad FROM generate_series(1, {ROWS * 3 // 4}) AS s(n)"
TOTALS = "count(*), count(DISTINCT pad), sum(n)"

RERUNS = {
    "dealt": f"""SELECT {TOTALS} FROM (SELECT *, row_number() OVER (PARTITION BY lot ORDER BY md5(pad)) AS nth
                 FROM ({DRAWN}) AS drawn) AS numbered WHERE nth > 0""",
    # It is reproducible, so its readers may keep what they have read.
    "steady": f"SELECT {TOTALS.replace('n)', 'a.n + b.n)')} FROM ({STEADY}) AS a JOIN ({STEADY} WHERE n % 3 > 0) AS b USING (pad)",
    # How many tasks it takes to reach the limit differs too.
    "any rows": f"""WITH chosen AS MATERIALIZED (SELECT * FROM ({DRAWN}) AS drawn WHERE lot < 600 LIMIT {ROWS // 2})
                    SELECT count(*), count(DISTINCT pad), sum(a.n - b.n) FROM chosen AS a JOIN chosen AS b USING (pad)""",
    # The first window reads its rows in an order of chance, and so breaks its ties differently each time.
    "ties": f"""SELECT {TOTALS}, sum(nth), sum(peers) FROM (SELECT *, count(*) OVER (PARTITION BY nth) AS peers FROM (
                  SELECT n, pad, row_number() OVER (PARTITION BY n % 50 ORDER BY n % 3) AS nth FROM (
                    SELECT *, rank() OVER (PARTITION BY lot ORDER BY pad) AS place FROM ({DRAWN}) AS drawn) AS mixed
                  WHERE place > 0) AS numbered) AS counted""",
    "partial sums": f"""SELECT sum(members), sum(total), max(last), min(first) FROM (
                          SELECT count(*) AS members, sum(n) AS total, max(pad) AS last, min(pad) AS first
                          FROM ({DRAWN}) AS drawn GROUP BY lot, n % 101) AS grouped""",
    # One reader of the draw is small, and is safe long before the other.
    "shared draw": f"""WITH drawn AS MATERIALIZED ({DRAWN})
                       SELECT {TOTALS} FROM (SELECT lot, sum(n) AS total FROM drawn GROUP BY lot) AS grouped
                       JOIN (SELECT *, sum(n) OVER (PARTITION BY lot) AS total FROM drawn) AS windowed USING (lot, total)""",
    "drawn keys": f"""WITH few AS MATERIALIZED (SELECT * FROM ({DRAWN}) AS drawn WHERE lot < 250)
                      SELECT count(*) - (SELECT count(*) FROM few), sum(every.n) - (SELECT sum(n) FROM few)
                      FROM few JOIN ({STEADY}) AS every USING (pad)""",
    "hot key": f"""SELECT {TOTALS} FROM (SELECT n, pad, CASE WHEN lot < 500 THEN 1 ELSE n END AS key FROM ({DRAWN}) AS drawn) AS skewed
                   JOIN (SELECT n AS key, pad AS other FROM ({STEADY}) AS steady) AS keys USING (key) WHERE other || pad <> ''""",
    "steady hot key": f"""SELECT {TOTALS}, max(other || pad) FROM (SELECT *, CASE WHEN n % 2 = 0 THEN 1 ELSE n END AS key FROM ({STEADY}) AS a) AS skewed
                          JOIN (SELECT n AS key, pad AS other FROM ({STEADY}) AS b) AS keys USING (key)""",
    # Each task finishes the average for itself, from the same partial states.
    "drawn average": f"""SELECT count(DISTINCT average), count(DISTINCT pad) FROM (
                           SELECT pad, (SELECT avg(random()) FROM ({STEADY}) AS a) AS average FROM ({STEADY}) AS b GROUP BY pad) AS grouped""",
    "shuffled export": f"SELECT 0 AS tie, n, pad FROM ({WIDE}) AS wide ORDER BY random()",
    "tied export": f"{WIDE} ORDER BY tie",
}
# If these are lost while they are read, a rerun may give the rows in another order, and the client must get just those that it lacks.
RESUMABLE = {
    "groups export": f"SELECT 0 AS tie, n, max(pad) FROM ({WIDE}) AS wide GROUP BY n",
    "triplets export": f"""SELECT 0 AS tie, n, pad FROM ({WIDE} WHERE n % 3 = 0) AS wide
                           JOIN (SELECT n % 7 AS tie FROM generate_series(1, 21) AS s(n)) AS thrice USING (tie)""",
    "tied groups export": f"SELECT DISTINCT * FROM ({WIDE}) AS wide ORDER BY tie",
}
# These are ordered only by their first column, and are read slowly.
EXPORTS = {"shuffled export", "tied export", *RESUMABLE}

DEALT_SOURCE = """SELECT {write}::bigint AS write, n, left(before, 4) AS note FROM (
                    SELECT n, lag(pad, 1, '') OVER (PARTITION BY lot ORDER BY pad) AS before FROM (
                      SELECT n, md5(n::text) || md5((-n)::text) || md5((n + 0.5)::text) AS pad, floor(random() * 1000) AS lot
                      FROM generate_series(0, {size} - 1) AS s(n)) AS drawn) AS dealt"""
DEALT_WRITE_ROWS = 60_000


class Rerunner(Workload):
    """The usual statements among its own read tables through the workers' caches, and check the writes."""

    def next(self, number):
        weights = {self.rerun: 66, self.dealt_insert: 8, self.main_job: 4, self.short_read: 6, self.rewritten_read: 6,
                   self.ledger: 4, self.insert: 2, self.create: 2, self.listing: 1, self.drop: 1}
        [choice] = self.rng.choices(list(weights), weights.values())
        return choice(number)

    def rerun(self, _):
        name = self.rng.choice(list(RERUNS))
        return self.sql("read", RERUNS[name], name not in EXPORTS, give_up_share=0.05, name=name, has_ties=name in EXPORTS)

    def main_job(self, _):
        return self.sql("read", *READS["reconciliation"], name="reconciliation")

    def dealt_insert(self, number):
        facts = {"write": number, "size": DEALT_WRITE_ROWS}
        return self.sql("append", f"INSERT INTO ledger {DEALT_SOURCE.format(**facts)}", give_up_share=0.05, name="dealt insert", **facts)


class Dawdler(Workload):
    """Most of the time it has some rows of a long result, and has stopped reading."""

    def next(self, _):
        name, protocol = self.rng.choice(list(RESUMABLE)), self.rng.choice(["postgres", "flight"])
        manner = Manner(stall_s=self.rng.uniform(4, 10), small_tasks=self.rng.random() < 0.5)
        return Statement("read", RESUMABLE[name], protocol, manner, {"name": name, "has_ties": True})
