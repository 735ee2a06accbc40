"""Known issues of statements that outlast their coordinator."""
import psycopg
import pytest
from harness import Running
from harness.failover import checkpoints
from test_jobs import ENDLESS


@pytest.mark.xfail(strict=True, raises=psycopg.errors.SerializationFailure, reason="a cancel is answered before it is durable")
def test_a_cancelled_write_cannot_be_resumed(start_cluster):
    cluster = start_cluster(workers=1, stores=1)
    cluster.query("CREATE TABLE t AS SELECT 1::bigint AS n")
    write = Running(cluster, f"INSERT INTO t SELECT n FROM t UNION ALL {ENDLESS}")
    [query] = write.wait_until(lambda: checkpoints(cluster), "it had a checkpoint")
    # Without its store, the coordinator surely dies before it has cleaned up.
    cluster.stores[0].kill()
    write.cancel()
    with pytest.raises(psycopg.errors.QueryCanceled):
        write.rows()
    cluster.coordinator.kill()
    # The write is endless, so if it is resumed it must fail for another reason.
    cluster.restore().query("DROP TABLE t")
    with pytest.raises(psycopg.errors.UndefinedObject):
        cluster.query(f"RESUME QUERY '{query}'")
