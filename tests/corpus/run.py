"""Runs other projects' SQL tests on a cluster of real processes, with a PostgreSQL server as the judge of dialect.

    python tests/corpus/run.py postgresql://postgres@localhost/template FOLDER_OR_FILE... [--report findings.jsonl]

Each file gets a copy of the database that the address names. It should sort by bytes (`initdb --locale=C`).
"""
import argparse
import collections
import json
import os
import re
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import psycopg

sys.path.insert(0, str(Path(__file__).parents[1]))
import records  # noqa: E402
from harness import Cluster  # noqa: E402
from mirror import Mirror, text_rows  # noqa: E402
from values import in_order, same_rows  # noqa: E402

VERDICTS = {
    "passed": "the file's answer or error, or PostgreSQL's if the file has none",
    "dialect": "PostgreSQL's answer, which is not the file's",
    "foreign": "an error here and in PostgreSQL, where the file has an answer",
    "retyped": "the same text without char(n)'s padding, or the same moment without its zone",
    "unlike": "the file's answer, which is not PostgreSQL's",
    "refused": "SQLSTATE 0A000, where PostgreSQL answers",
    "skipped": "needs a table, key, function or type that could not be copied",
    "lenient": "an answer where PostgreSQL gives an error, and not the file's answer",
    "reordered": "PostgreSQL's rows in another order, perhaps under a LIMIT: ties, or a fault",
    "too large": "an error for a value beyond our types' ranges, where PostgreSQL answers",
    "failed": "another error, where PostgreSQL answers",
    "wrong": "not PostgreSQL's rows: an arbitrary choice, or a fault",
    "crashed": "an internal error, a timeout or a lost connection",
}
LAST_LIMIT = re.compile(r"(\s+(limit|offset) \d+)+$", re.IGNORECASE)
IGNORED = re.compile(r"(set|reset|explain|copy|show|describe|vacuum|analyze)\b", re.IGNORECASE)


def outcome(connection, query):
    try:
        return text_rows(connection, query)
    except psycopg.Error as error:
        return f"{error.sqlstate or 'XX000'} {str(error).splitlines()[0]}"


def judge(record, ours, theirs):
    """An outcome is a list of rows, or an error's text."""
    has_answer = record.expected is not None
    if isinstance(ours, str):
        if ours.startswith(("XX", "58")) or ours.startswith("57") and not isinstance(theirs, str):
            return "crashed"
        if isinstance(theirs, str) and not has_answer:
            return "passed"
        if isinstance(theirs, str) and theirs.startswith("42P01"):
            return "skipped"
        if isinstance(theirs, str):
            return "foreign"
        if ours.startswith("0A000"):
            return "refused"
        return "too large" if re.match(r"22003 |22008 .*out of range", ours) else "failed"
    if isinstance(theirs, str):
        return "passed" if record.accepts(ours) else "lenient"
    if not same_rows(ours, theirs):
        if not same_rows(in_order(ours), in_order(theirs)):
            return "unlike" if record.accepts(ours) else "wrong"
        if is_sorted(record.sql):
            return "passed" if record.accepts(ours) else "reordered"
    is_files = record.accepts(ours) or record.accepts(theirs) or not (has_answer or record.expects_error)
    return "passed" if is_files else "dialect"


def is_another_cut(ours, theirs, all_ours, all_theirs):
    """Whether two results are as many of the same rows, between which a LIMIT had to choose."""
    return (not isinstance(all_ours, str) and not isinstance(all_theirs, str) and len(ours) == len(theirs)
            and same_rows(in_order(all_ours), in_order(all_theirs)) and all(row in all_ours for row in ours))


def retyped(postgres, query, rows):
    """PostgreSQL's `rows`, as we write the two types that we give in place of its own."""
    endings = {"bpchar": " +$", "timestamptz": r"\+00(?=$| BC)"}
    types = [getattr(postgres.adapters.types.get(column.type_code), "name", "")
             for column in postgres.execute(f"SELECT * FROM ({query}\n) q LIMIT 0", prepare=False).description]
    return [[value and re.sub(endings.get(kind, "^"), "", value) for value, kind in zip(row, types)] for row in rows]


def second_look(verdict, query, outcomes, ours, postgres, mirror):
    """The verdict on a difference, once what may explain it has been tried."""
    rows = outcomes["ours"]
    if verdict == "failed" and mirror.error_without_keys(query) == rows[:5]:
        return "skipped"
    if verdict in ("wrong", "unlike"):
        theirs = retyped(postgres, query, outcomes["postgres"])
        if same_rows(rows, theirs) or not is_sorted(query) and same_rows(in_order(rows), in_order(theirs)):
            return "retyped"
    if verdict == "wrong" and (limit := LAST_LIMIT.search(query)):
        whole = [outcome(connection, query[:limit.start()]) for connection in (ours, postgres)]
        if is_another_cut(*outcomes.values(), *whole):
            return "reordered"
    return verdict


def is_sorted(text):
    while (shorter := re.sub(r"\([^()]*\)", "", text)) != text:
        text = shorter
    return re.search(r"order\s+by", text, re.IGNORECASE)


def findings(path, postgres, ours):
    mirror = Mirror(postgres, ours, path)
    for record in records.read(path):
        if IGNORED.match(record.sql):
            continue
        if not record.is_query():
            mirror.change(record.sql)
            continue
        finding = {"place": f"{path}:{record.line}", "sql": record.sql, "verdict": "skipped"}
        if mirror.prepare(record.sql):
            outcomes = {"ours": outcome(ours, record.sql), "postgres": outcome(postgres, record.sql)}
            finding |= {"verdict": judge(record, *outcomes.values()), "expected": (record.expected or [])[:100]}
            finding["verdict"] = second_look(finding["verdict"], record.sql, outcomes, ours, postgres, mirror)
            finding |= {name: result[:300] for name, result in outcomes.items()}
        yield finding
        if ours.broken:
            return


def run_file(url, path):
    database = f"corpus_{os.getpid()}"
    with psycopg.connect(url, dbname="postgres", autocommit=True) as server, tempfile.TemporaryDirectory() as folder:
        server.execute(f"CREATE DATABASE {database} TEMPLATE {psycopg.conninfo.conninfo_to_dict(url)['dbname']}")
        cluster = Cluster(folder)
        try:
            options = "-c TimeZone=UTC -c statement_timeout=10s"
            with psycopg.connect(url, dbname=database, autocommit=True, options=options) as postgres:
                with cluster.restore().connect() as ours:
                    ours.execute("SET crossdock.task_bytes = '1kB'; SET statement_timeout = '10s'")
                    return list(findings(path, postgres, ours))
        finally:
            server.execute(f"DROP DATABASE {database} WITH (FORCE)")
            cluster.stop()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("postgres")
    parser.add_argument("paths", nargs="+", type=Path)
    parser.add_argument("--report", default=os.devnull, help="where to write each query that did not pass")
    parser.add_argument("--jobs", type=int, default=4, help="files at once, each on a cluster of its own")
    options = parser.parse_args()
    paths = [file for path in options.paths for file in [path, *sorted(path.rglob("*"))]
             if file.name.endswith((".slt", ".slt.part", ".test", ".sql"))]
    counts = collections.Counter()
    with ProcessPoolExecutor(options.jobs) as pool, open(options.report, "w") as report:
        for found in pool.map(run_file, [options.postgres] * len(paths), paths):
            counts.update(finding["verdict"] for finding in found)
            report.writelines(json.dumps(finding) + "\n" for finding in found if finding["verdict"] != "passed")
            report.flush()
    for verdict, meaning in VERDICTS.items():
        print(f"{counts[verdict]:8} {verdict:10} {meaning}")
    return counts["wrong"] + counts["crashed"] > 0


if __name__ == "__main__":
    sys.exit(main())
