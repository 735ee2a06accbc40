"""The breadth of SQL: every statement in sql/ must give DuckDB's answer on a real cluster."""
from pathlib import Path

import pytest

from harness import Cluster, Reference, check_answer

FOLDER = Path(__file__).parent / "sql"


@pytest.fixture(scope="module")
def engines(tmp_path_factory):
    reference = Reference()
    reference.db.execute((FOLDER / "tables.sql").read_text())
    cluster = Cluster(tmp_path_factory.mktemp("sql"))
    try:
        cluster.restore()
        for (table,) in reference.rows("SHOW TABLES"):
            cluster.load_from(reference, table, files=3)
        yield cluster, reference
    finally:
        cluster.stop()


@pytest.mark.parametrize("topic", ["aggregates", "expressions", "relations", "subqueries"])
def test_answers_equal_duckdbs(engines, topic):
    cluster, reference = engines
    failures = []
    with cluster.connect() as connection:
        for sql in (FOLDER / f"{topic}.sql").read_text().splitlines():
            try:
                check_answer(reference, sql, connection.execute(sql).fetchall())
            except Exception as error:
                failures.append(f"{sql}\n    {error}")
    assert not failures, "\n".join(failures)
