"""A coordinator has been replaced, and has not yet found out. It gives nothing stale, and blames nothing else."""
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow.parquet
import pytest

from harness import wait_until
from harness.tap import cluster_behind_a_tap


def start_successor(cluster, **environment):
    """On a host of its own. The old one may exit from now on."""
    cluster.coordinator.should_run = False
    successor = cluster.add_node("coordinator", list(cluster.coordinator.options))
    successor.environment = cluster.environment | environment
    return successor.start()


def swept_before_a_footer_is_read(cluster, tap, seaweedfs, write):
    """Returns the future of `write`, whose new file a successor deletes just before the old coordinator reads it.
    That one's regular checks of the root are held back, so only a check that the missing file prompts can tell it why."""
    def keys():
        return {item["Key"] for item in seaweedfs.client.list_objects_v2(Bucket=tap.bucket)["Contents"]}

    known, held, is_swept, root_is_readable = keys(), [], threading.Event(), threading.Event()

    def rule(request):
        key = request.path.removeprefix(f"/{tap.bucket}/")
        if request.method in ("GET", "HEAD") and key.endswith(".parquet") and "/tables/" in key and key not in known:
            held.append(key)
            is_swept.wait(60)
        elif held and request.is_root("GET"):
            root_is_readable.wait(60)

    tap.rule = rule
    writing = ThreadPoolExecutor(1).submit(write)
    wait_until(lambda: held, "the read of a new file")
    start_successor(cluster)
    wait_until(lambda: held[0] not in keys(), "the successor's sweep", interval_s=0.1)
    is_swept.set()
    # An answer within this time was given without a look at the root.
    threading.Timer(2, root_is_readable.set).start()
    return writing


@pytest.mark.parametrize("sql", [
    "MERGE INTO t USING (SELECT 1 AS id) AS s ON s.id = t.id WHEN MATCHED THEN UPDATE SET v = 1",
    "INSERT INTO t VALUES (2, 0)",
], ids=["merge", "values"])
def test_a_statement_whose_files_the_successor_swept_reports_no_damage(start_cluster, seaweedfs, sql):
    cluster, tap = cluster_behind_a_tap(start_cluster, seaweedfs)
    cluster.query("CREATE TABLE t AS SELECT 1 AS id, 0 AS v")
    with pytest.raises(psycopg.Error) as raised:
        swept_before_a_footer_is_read(cluster, tap, seaweedfs, lambda: cluster.query(sql)).result(60)
    # The connection may close first, as the coordinator exits.
    assert raised.value.sqlstate in ("57P01", None)


def test_a_load_whose_files_the_successor_swept_does_not_blame_them(start_cluster, seaweedfs, tmp_path):
    cluster, tap = cluster_behind_a_tap(start_cluster, seaweedfs, workers=0)
    pyarrow.parquet.write_table(pyarrow.table({"n": [1]}), file := tmp_path / "one.parquet")
    load = lambda: cluster.command("load", "--server", cluster.http_url, "t", file)
    done = swept_before_a_footer_is_read(cluster, tap, seaweedfs, load).result(60)
    assert done.returncode != 0 and "does not hold" not in done.stderr and "missing" not in done.stderr, done.stderr


def test_a_statement_that_fails_after_its_queries_is_not_listed_as_finished(cluster):
    cluster.query("CREATE TABLE merged_twice AS SELECT 1 AS id, 0 AS v")
    sql = "MERGE INTO merged_twice t USING (VALUES (1), (1)) AS s(id) ON s.id = t.id WHEN MATCHED THEN UPDATE SET v = 1"
    with pytest.raises(psycopg.errors.CardinalityViolation):
        cluster.query(sql)
    assert cluster.query("SELECT DISTINCT state FROM system.queries WHERE sql = %s", [sql]) == [("failed",)]
