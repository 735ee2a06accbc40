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
    "unlike": "the file's answer, which is not PostgreSQL's",
    "refused": "SQLSTATE 0A000, where PostgreSQL answers",
    "skipped": "needs a table, function or type that could not be copied",
    "lenient": "an answer where PostgreSQL gives an error, and not the file's answer",
    "reordered": "PostgreSQL's rows in another order, perhaps under a LIMIT: ties, or a fault",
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
        return "refused" if ours.startswith("0A000") else "failed"
    if isinstance(theirs, str):
        return "passed" if record.accepts(ours) else "lenient"
    if not same_rows(ours, theirs):
        if not same_rows(in_order(ours), in_order(theirs)):
            return "unlike" if record.accepts(ours) else "wrong"
        if re.search(r"order\s+by", outside_brackets(record.sql), re.IGNORECASE):
            return "passed" if record.accepts(ours) else "reordered"
    is_files = record.accepts(ours) or record.accepts(theirs) or not (has_answer or record.expects_error)
    return "passed" if is_files else "dialect"


def is_another_cut(ours, theirs, all_ours, all_theirs):
    """Whether two results are as many of the same rows, between which a LIMIT had to choose."""
    return (not isinstance(all_ours, str) and not isinstance(all_theirs, str) and len(ours) == len(theirs)
            and same_rows(in_order(all_ours), in_order(all_theirs)) and all(row in all_ours for row in ours))


def outside_brackets(text):
    while (shorter := re.sub(r"\([^()]*\)", "", text)) != text:
        text = shorter
    return text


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
            if finding["verdict"] == "wrong" and (limit := LAST_LIMIT.search(record.sql)):
                whole = [outcome(connection, record.sql[:limit.start()]) for connection in (ours, postgres)]
                if is_another_cut(*outcomes.values(), *whole):
                    finding["verdict"] = "reordered"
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
