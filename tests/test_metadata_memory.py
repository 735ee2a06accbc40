"""The caches of footers and manifests hold no more than they are charged."""
import re
import shutil
from pathlib import Path

from lake.files import answer, write


def resident_mib(node):
    return int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1]) >> 10


def test_the_coordinators_memory_does_not_grow_with_commits(start_cluster):
    """The table has one row and one version throughout."""
    cluster = start_cluster(workers=1, coordinator_options=["--client-memory", "256MiB"])
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE t AS SELECT 0 AS n, " + ", ".join(f"md5('{n}') AS c{n}" for n in range(200)))
        connection.execute("ALTER TABLE t SET (keep_versions = 1)")
        for sql in "TABLE t", "UPDATE t SET n = n + 1":
            before = resident_mib(cluster.coordinator)
            for _ in range(200):
                connection.execute(sql)
            grown_mib = resident_mib(cluster.coordinator) - before
            assert grown_mib < 400, sql


def test_filters_on_text_do_not_take_a_workers_memory_from_later_queries(start_cluster, tmp_path):
    """All the files together have 1,200 rows."""
    for kind, values in ("numbers", [1, 2]), ("text", ["a text of some thirty letters", "another text of that length"]):
        cluster = start_cluster(workers=1, memory_mib=512)
        cluster.query(f"CREATE LOCATION files '{tmp_path}'")
        cluster.query("CREATE TABLE other AS SELECT md5(n::text) AS s FROM generate_series(1, 200000) g(n)")
        unrelated = "SELECT count(DISTINCT s) FROM other"
        assert cluster.query(unrelated) == [(200_000,)]
        file = write(tmp_path / f"{kind}.parquet", {f"c{n}": values for n in range(20)})
        condition = " AND ".join(f"c{n} = {values[0]!r}" for n in range(20))
        for number in range(4):
            (folder := tmp_path / f"{kind}{number}").mkdir()
            for n in range(150):
                shutil.copy(file, folder / f"{n}.parquet")
            assert cluster.query(f"SELECT count(*) FROM '{folder}' WHERE {condition}") == [(150,)]
            assert answer(cluster, unrelated) == [(200_000,)], kind
