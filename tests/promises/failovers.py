"""A staged failover amid long statements and jobs. Tables and rights change, some are cancelled, and the old coordinator wakes up.

Random faults seldom catch all of that at once. So the workers are cut off from the stores at the right moment, which holds
every statement where it is. The crowd's load goes on meanwhile. Each statement's fate is noted as `continued`.
"""
import random
import re
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

from harness import wait_until

from .faults import CoreFaults, wait_for_workers
from .judge import FATES, FATES_AFTER_TWO
from .protocols import PATIENCE_S, Manner, connect, over_postgres
from .standby import is_standing_by

ROWS = 300_000
IN_FLIGHT = "state IN ('queued', 'running')"
# Each time that a statement ends too early, all are sent again with four times the work.
MAX_TRIES = 4


class StagedFailover(CoreFaults):
    cases = FATES

    def __init__(self, testbed, crowd, digest_repeats):
        super().__init__(testbed, crowd, random.Random(0), 0)
        self.name, self.digest_repeats = f"staged_{next(self.client.numbers)}", digest_repeats
        self.old = next(node for node in testbed.coordinators if node.host == self.client.find_coordinator())
        self.host, self.first_answers = self.old.host, []
        self.begun = set()

    def send(self, sql, case=""):
        """Sends it as the user of `case`."""
        user = self.name if "without its right" in case else "admin"
        with closing(connect(self.host, self.client.password, user)) as connection:
            connection.execute(f"SET crossdock.task_bytes = 65536; SET result_cache = off; SET search_path = {self.name}")
            return over_postgres(self.host, self.client.password, sql, Manner(), connection)

    def rows(self, sql):
        answer = self.send(sql)
        assert answer.complete, (sql, answer.error)
        return answer.rows

    def id_of(self, case):
        return f"{self.name}.{case.replace(' ', '-')}"

    def source_of(self, case):
        return "steady" if case == "read sent again" else "growing"

    def versions_of(self, _):
        return {name: [str(rows), str(rows * (rows + 1) // 2)] for name, rows in (("first", ROWS), ("latest", ROWS + 1))}

    def text_of(self, case):
        table = self.source_of(case)
        select = f"""SELECT '{self.id_of(case)}', count(*), sum(n)
                     FROM (SELECT sum(n) AS n FROM {table} GROUP BY md5(repeat(n::text || ' ', {self.digest_repeats}))) AS groups"""
        if "read" in case:
            return select
        return f"SUBMIT JOB '{self.id_of(case)}' AS " * ("job" in case) + f"INSERT INTO totals {select}"

    def queries(self, condition="true"):
        """The id of each case's latest query that meets `condition`."""
        found = dict(self.rows(f"""SELECT substring(sql FROM '{self.name}[.][a-z-]+'), query_id FROM system.queries
                                   WHERE sql ~ 'AS groups$' AND sql NOT LIKE 'SUBMIT%' AND ({condition}) ORDER BY submitted_at"""))
        return {case: found[self.id_of(case)] for case in self.cases if self.id_of(case) in found}

    def set_up(self):
        self.rows(f"CREATE SCHEMA {self.name}")
        self.rows("CREATE TABLE totals (id text, count bigint, total numeric) WITH (maintenance = 'off')")
        for table in "steady", "growing":
            self.rows(f"CREATE TABLE {table} WITH (maintenance = 'off') AS SELECT n::bigint FROM generate_series(1, {ROWS}) AS s(n)")
        self.rows(f"CREATE USER {self.name} PASSWORD '{self.client.password}' ROLE none")
        self.rows(f"GRANT SELECT, INSERT ON growing, totals TO {self.name}")

    def has_each_finished_a_task(self):
        self.begun.update(self.queries("committed_tasks > 0"))
        return self.begun == set(self.cases)

    def have_checkpoints(self):
        saved = set(re.findall(r"first checkpoint query=(\S+)", self.old.log()))
        return saved.issuperset(self.queries(IN_FLIGHT).values())

    @contextmanager
    def old_coordinator_asleep(self):
        [successor] = [node for node in self.testbed.coordinators if node is not self.old]
        with self.noted("pause", [self.old]), self.noted("replace", [self.old]):
            self.old.pause()
            if not self.testbed.has_standby:
                self.testbed.appoint(successor.start())
            self.host = successor.host
            self.wait_for(successor)
            try:
                yield
            finally:
                self.old.resume()
            for answer in self.first_answers:
                answer.result()
            if self.testbed.has_standby:
                wait_until(lambda: is_standing_by(self.old), "the old coordinator to step down", PATIENCE_S)
            else:
                assert self.old.wait() != 0, "a coordinator that was replaced must exit"

    def stage(self):
        """Returns false if a statement has ended before the failover could begin."""
        workers = self.testbed.workers
        wait_for_workers(self.client, len(workers))
        self.set_up()
        with ThreadPoolExecutor(3 * len(self.cases)) as pool:
            self.first_answers = [pool.submit(self.send, self.text_of(case), case) for case in self.cases]
            wait_until(self.has_each_finished_a_task, "each to finish a task", PATIENCE_S)
            with self.noted("cut", workers, way="both", peers="stores"), self.cut(workers, self.testbed.stores, "both"):
                wait_for_workers(self.client, 0)
                wait_until(self.have_checkpoints, "their checkpoints", PATIENCE_S)
                queries = self.queries(IN_FLIGHT)
                if len(queries) < len(self.cases):
                    return False
                if not (answers := self.fail_over(queries, pool)):
                    return False
            self.note_fates({case: answer.result() for case, answer in answers.items()})
        return True

    def fail_over(self, queries, pool):
        """Returns the future answer of each case."""
        self.rows(f"INSERT INTO growing VALUES ({ROWS + 1})")
        self.rows(f"CANCEL QUERY '{queries['write cancelled before the failover']}'")
        self.rows(f"REVOKE SELECT ON growing FROM {self.name}")
        with self.old_coordinator_asleep():
            self.rows(f"CANCEL JOB '{self.id_of('job cancelled in the failover')}'")
            self.rows(f"CANCEL QUERY '{queries['write cancelled in the failover']}'")
            return {case: pool.submit(self.go_on, case, query) for case, query in queries.items()}

    def sequel_of(self, case, query):
        return f"RESUME QUERY '{query}'" if "write" in case else self.text_of(case)

    def go_on(self, case, query):
        """Returns the answer, and whether work was adopted. The history that says so is short, so it is read at once."""
        sql = self.sequel_of(case, query)
        answer = self.send(sql, case)
        if "write" in case:
            self.send(sql, case)
        elif "job" in case:
            answer = self.send(f"WAIT FOR JOB '{self.id_of(case)}'", case)
        return answer, bool(self.rows(f"SELECT 1 FROM system.queries WHERE reused ~ '[1-9][0-9]* finished tasks? of query {query}$'"))

    def note_fates(self, answers):
        written = self.rows("TABLE totals")
        for case, (answer, has_adopted) in answers.items():
            rows = [row[1:] for row in (answer.rows if "read" in case else written) if row[0] == self.id_of(case)]
            self.client.recorder.note("continued", case=case, sqlstate=answer.sqlstate, error=answer.error, rows=rows,
                                      versions=self.versions_of(case), has_adopted=has_adopted)


class TwoFailovers(StagedFailover):
    """Every statement goes on at a successor, and that one is replaced too before any has ended."""

    cases = FATES_AFTER_TWO

    def source_of(self, case):
        # Only the present versions of both tables give the last row.
        return "altered" if "altered" in case else "swapped JOIN bounds ON n <= most"

    def versions_of(self, case):
        doubled = {"latest": [str(ROWS), str(ROWS * (ROWS + 1))]}
        return super().versions_of(case) | (doubled if "altered" in case else {})

    def set_up(self):
        super().set_up()
        self.rows(f"INSERT INTO growing VALUES ({ROWS + 1})")
        tables = {"altered": "SELECT n, 2 * n AS other FROM steady", "swapped": "TABLE steady",
                  "bounds": f"SELECT {ROWS} AS most, {ROWS + 1} AS next"}
        for table, rows in tables.items():
            self.rows(f"CREATE TABLE {table} WITH (maintenance = 'off') AS {rows}")

    def stage(self):
        """The exchange data of a query that was adopted keeps its name, so the judge must know until when it was in use."""
        self.runs = []
        is_staged = super().stage()
        self.client.recorder.note("released", queries=self.runs)
        return is_staged

    def fail_over(self, queries, pool):
        self.rows("ALTER TABLE altered RENAME n TO spare, RENAME other TO n, RENAME spare TO other")
        with self.old_coordinator_asleep():
            answers = {case: pool.submit(self.send, self.sequel_of(case, query), case) for case, query in queries.items()}
        self.first_answers = answers.values()
        self.runs += queries.values()
        self.old = next(node for node in self.testbed.coordinators if node.host == self.host)

        def has_one_ended():
            return any(answer.done() for case, answer in answers.items() if "job" not in case)

        wait_until(lambda: has_one_ended() or len(self.queries(IN_FLIGHT)) == len(self.cases), "each to go on", PATIENCE_S)
        wait_until(self.have_checkpoints, "their checkpoints", PATIENCE_S)
        assert all(answer.result().complete for answer in answers.values() if answer.done()), "a statement did not go on"
        queries = self.queries(IN_FLIGHT)
        self.runs += queries.values()
        if len(queries) < len(self.cases):
            return None
        with closing(connect(self.host, self.client.password)) as connection:
            connection.execute(f"""SET search_path = {self.name}; ALTER TABLE swapped RENAME TO retired; ALTER TABLE growing RENAME TO swapped;
                                   ALTER TABLE bounds DROP most; ALTER TABLE bounds RENAME next TO most""")
        with self.old_coordinator_asleep():
            return {case: pool.submit(self.go_on, case, query) for case, query in queries.items()}


def stage_all(stagings, testbed, crowd):
    for staging in stagings:
        crowd.client.recorder.note("staging a failover", cases=list(staging.cases))
        for tries in range(MAX_TRIES):
            if staging(testbed, crowd, 500 * 4 ** tries).stage():
                break
