"""Queries whose answers would show it if two attempts of one task were ever mixed, run while attempts are lost.
The traps are those of journal/fencing.md."""
import random
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import pytest

from harness import Cluster, Running, wait_until

ROWS = 600_000
TOTAL = ROWS * (ROWS + 1) // 2
NUMBERS = f"generate_series(1, {ROWS}) AS series(n)"
TASK_BYTES = 1 << 18
# Half of its rows have the key 0, and the rest have one odd key each.
SKEWED = f"(SELECT n * (n % 2) AS k FROM {NUMBERS})"


class Case(NamedTuple):
    sql: str
    answer: list
    # What the plan must say, if the trap lies in one strategy.
    strategy: str = ""
    broadcast_bytes: int = 1 << 10


CASES = {
    "trap 7: an empty side": (
        f"SELECT count(*), count(b.n), sum(b.n) FROM {NUMBERS} LEFT JOIN"
        f" (SELECT n FROM {NUMBERS} WHERE md5(n::text) = '') b ON series.n = b.n", [(ROWS, 0, None)]),
    "trap 8: rows that go to other partitions at each attempt": (
        f"SELECT sum(copies), sum(total) FROM (SELECT count(*) AS copies, sum(n) AS total FROM {NUMBERS}"
        " GROUP BY floor(random() * 100000)) groups", [(ROWS, TOTAL)]),
    "trap 8: a sort by a random key": (
        "SELECT count(DISTINCT n), count(DISTINCT nth), max(nth) FROM"
        f" (SELECT n, row_number() OVER (ORDER BY floor(random() * 1000)) AS nth FROM {NUMBERS}) numbered",
        [(ROWS, ROWS, ROWS)]),
    "trap 8: an unordered limit that is read twice": (
        f"WITH few AS (SELECT n FROM {NUMBERS} WHERE random() < 0.9 LIMIT {ROWS // 2})"
        " SELECT count(*) FROM few a JOIN few b USING (n)", [(ROWS // 2,)]),
    "trap 8: the time": (
        f"SELECT count(DISTINCT moment) FROM (SELECT n, max(now()) AS moment FROM {NUMBERS} GROUP BY n) moments", [(1,)]),
    "trap 10: a filter made from the other side's keys": (
        f"SELECT count(*), count(digest) FROM (SELECT n FROM {NUMBERS} WHERE n % 20000 = 0) few LEFT JOIN"
        f" (SELECT n, max(md5(n::text)) AS digest FROM {NUMBERS} GROUP BY n) many USING (n)",
        [(ROWS // 20000, ROWS // 20000)], "Semi join", 1 << 20),
    "trap 11: a hot key that has no partner in an outer join": (
        f"SELECT count(*), count(n) FROM {SKEWED} skewed LEFT JOIN {NUMBERS} ON k = n", [(ROWS, ROWS // 2)], "split hot"),
    "trap 11: a hot key beside rows that have no partner": (
        f"SELECT count(*), count(k) FROM {NUMBERS} LEFT JOIN {SKEWED} skewed ON k = n", [(ROWS, ROWS // 2)], "hot partition"),
    "trap 11: a hot key in an outer join, then grouped by": (
        "SELECT count(*), sum(copies), max(copies), sum(matched) FROM (SELECT k, count(*) AS copies, count(n) AS matched"
        f" FROM {SKEWED} skewed LEFT JOIN {NUMBERS} ON k = n GROUP BY k) groups",
        [(ROWS // 2 + 1, ROWS, ROWS // 2, ROWS // 2)], "hot partition"),
    "trap 12: NOT IN, with one null in one partition": (
        f"SELECT count(*) FILTER (WHERE n NOT IN (SELECT nullif(2 * n, 14) FROM {NUMBERS})),"
        f" count(*) FILTER (WHERE n NOT IN (SELECT 2 * n FROM {NUMBERS})) FROM {NUMBERS}", [(0, ROWS // 2)]),
}


@pytest.fixture(scope="module")
def harmed(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("retries"), workers=4, cores=1)
    try:
        yield cluster
    finally:
        cluster.stop()


@pytest.mark.parametrize("case", CASES)
def test_lost_attempts_change_nothing(harmed, case):
    sql, answer, strategy, broadcast_bytes = Case(*CASES[case])
    settings = {"crossdock.task_bytes": TASK_BYTES, "crossdock.broadcast_bytes": broadcast_bytes}

    def has_lost_an_attempt():
        job = Running(harmed.restore(), sql, settings)
        for victim in random.sample(harmed.workers, 2):
            # On an idle machine, a whole query can fit between two looks at the usual interval.
            wait_until(lambda: victim.attempt_threads() or job.is_done(), "the victim to be at work", interval_s=0.001)
            victim.kill(wipe_disk=True)
        assert job.rows() == answer
        return harmed.value("SELECT count(*) FROM system.tasks JOIN system.queries q USING (query_id)"
                            " WHERE q.sql = %s AND cause = 'worker lost'", [sql])

    wait_until(has_lost_an_attempt, "a kill to hit an attempt")
    plans = harmed.query("SELECT plan FROM system.stages JOIN system.queries q USING (query_id) WHERE q.sql = %s", [sql])
    assert strategy in str(plans)


def test_an_attempt_lost_between_two_exchanges_changes_nothing(harmed):
    """The kills above land mostly in a first stage. Here the lost attempt was reading stage 1's output, and scattering
    it at random for stage 3. The digests make its stage the longest."""
    sql = ("SELECT sum(rows), sum(total), sum(digits) FROM ("
           "SELECT count(*) AS rows, sum(n) AS total, sum(length(md5(repeat(n::text, 50 * copies::int)))) AS digits"
           f" FROM (SELECT n, count(*) AS copies FROM {NUMBERS} GROUP BY n) once GROUP BY floor(random() * 100000)) groups")

    def second_stage(condition):
        return harmed.value("SELECT count(*) FROM system.tasks t JOIN system.queries q USING (query_id)"
                            f" WHERE q.sql = %s AND stage = 2 AND {condition}", [sql])

    def has_lost_an_attempt():
        job = Running(harmed.restore(), sql, {"crossdock.task_bytes": TASK_BYTES})
        wait_until(lambda: second_stage("q.state = 'running' AND t.state = 'committed'") or job.is_done(), "stage 2")
        for victim in random.sample(harmed.workers, 2):
            victim.kill(wipe_disk=True)
        assert job.rows() == [(ROWS, TOTAL, 32 * ROWS)]
        return second_stage("cause = 'worker lost'")

    wait_until(has_lost_an_attempt, "a kill to hit an attempt of stage 2")
    plan = harmed.value("SELECT DISTINCT ON (stage) plan FROM system.stages JOIN system.queries q USING (query_id)"
                        " WHERE q.sql = %s AND stage = 2", [sql])
    assert "hashed into" in plan and "Stage 1" in plan


def test_an_export_that_loses_a_part_has_each_row_once(harmed, tmp_path):
    harmed.restore().query(f"CREATE LOCATION parts '{tmp_path}' WITH (writable)")
    sql = f"COPY (SELECT n, md5(repeat(n::text, 20)) FROM {NUMBERS} ORDER BY random()) TO '{tmp_path}/rows.parquet'"

    def writers(condition):
        return harmed.value("SELECT count(*) FROM system.tasks t JOIN system.stages s USING (query_id, stage) JOIN system.queries q"
                            f" USING (query_id) WHERE q.sql = %s AND s.plan ~ 'Write.*Sort' AND {condition}", [sql])

    def has_lost_an_attempt():
        with harmed.restore().connect() as connection, ThreadPoolExecutor() as pool:
            connection.execute(f"SET crossdock.task_bytes = {TASK_BYTES}")
            job = pool.submit(connection.execute, sql)
            wait_until(lambda: writers("q.state = 'running' AND t.state = 'committed'") or job.done(), "a part")
            for victim in random.sample(harmed.workers, 2):
                victim.kill(wipe_disk=True)
            assert job.result().rowcount == ROWS
        found = harmed.query(f"SELECT count(*), count(DISTINCT n), sum(n) FROM '{tmp_path}/rows.parquet'")
        assert found == [(ROWS, ROWS, TOTAL)]
        return writers("cause = 'worker lost'")

    wait_until(has_lost_an_attempt, "a kill to hit an attempt that writes a part")
    wait_until(lambda: [file.name for file in tmp_path.iterdir()] == ["rows.parquet"], "the parts to be deleted")
