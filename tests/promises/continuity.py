"""Statements that outlast their coordinator: jobs, and queries that are resumed or sent again.

Each is recorded as one statement, from its first sending to its final answer. So the judge's usual checks apply: a job that
has succeeded is there exactly once, one that was cancelled is not there, and an adopted result is exact and of one version.
"""
import re
import time
from dataclasses import replace

from .protocols import PATIENCE_S, Answer, Manner, is_serving, over_postgres
from .reruns import RERUNS
from .workload import LEDGER, READS, Statement, Workload

ENDLESS_SOURCE = """SELECT {write}::bigint AS write, max(n) AS n, '' AS note
                    FROM generate_series(1, 10000000000000) AS s(n) WHERE n % 7 = 9"""


def has_lost_its_coordinator(answer):
    return not answer.complete and answer.sqlstate in (None, "57P01")


def until_answered(hosts, password, sql, manner):
    deadline, answer = time.monotonic() + PATIENCE_S, Answer([], error="no coordinator answered")
    while has_lost_its_coordinator(answer) and time.monotonic() < deadline:
        if host := next(filter(is_serving, hosts), None):
            answer = over_postgres(host, password, sql, manner)
        time.sleep(0.05)
    return answer


def number_in(sql):
    return re.search(r"/\* #(\d+)", sql)[1]


def outcome_of_job(hosts, password, sql, _):
    return until_answered(hosts, password, f"WAIT FOR JOB '{number_in(sql)}'", Manner())


def as_job(hosts, password, sql, manner):
    """The submission is always repeated, as by a scheduler that has missed the answer."""
    for _ in range(2):
        submitted = until_answered(hosts, password, f"SUBMIT JOB '{number_in(sql)}' AS {sql}", replace(manner, give_up=None, after_s=PATIENCE_S))
        if not submitted.complete:
            return submitted
    was_stopped = False
    if manner.give_up:
        time.sleep(manner.after_s)
        was_stopped = until_answered(hosts, password, f"CANCEL JOB '{number_in(sql)}'", Manner()).complete
    return replace(outcome_of_job(hosts, password, sql, manner), gave_up=bool(manner.give_up), was_stopped=was_stopped)


def going_on(hosts, password, sql, manner):
    """After a failover, a statement with an even number is resumed if it can be. Any other is sent again."""
    answer = over_postgres(hosts[0], password, sql, manner)
    if has_lost_its_coordinator(answer) and int(number_in(sql)) % 2 == 0:
        find = f"""SELECT query_id FROM system.queries
                   WHERE sql LIKE '%#' || '{number_in(sql)} */%' AND error LIKE '%RESUME QUERY%' LIMIT 1"""
        for [query] in until_answered(hosts, password, find, Manner()).rows:
            answer = until_answered(hosts, password, f"RESUME QUERY '{query}'", manner)
    if has_lost_its_coordinator(answer) or answer.sqlstate == "42704":
        answer = until_answered(hosts, password, sql, manner)
    return answer


# Unlike the other protocols, these are given every host.
LASTING_PROTOCOLS = {"job": as_job, "wait": outcome_of_job, "resume": going_on}


class Submitter(Workload):
    def next(self, number):
        source, facts = self.rows(number)
        manner = Manner("CANCEL JOB", self.moment()) if self.rng.random() < 0.3 else Manner()
        return Statement("append", f"INSERT INTO ledger {source}", "job", manner, facts)


class Resumer(Workload):
    def next(self, _):
        name = self.rng.choice(["ledger", "random", "spill", "dealt", "any rows", "shared draw", "steady"])
        if name == "ledger":
            return Statement("ledger", LEDGER, "resume", Manner(small_tasks=True))
        return Statement("read", RERUNS.get(name) or READS[name][0], "resume", Manner(small_tasks=True), {"name": name})
