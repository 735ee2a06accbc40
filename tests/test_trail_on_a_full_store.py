"""The audit trail can be read while the store has no room for its latest events."""
import subprocess

from test_store_upkeep import rows_or_error, with_small_files

COUNT = "SELECT count(*) FROM system.{} WHERE sql = 'SELECT sum(a * a) FROM t'"


def test_the_trail_of_a_full_store_has_each_event_once(start_cluster, small_disk):
    cluster = start_cluster(start=False, workers=1)
    cluster.stores[0].dir = small_disk / "store"
    with_small_files(cluster.restore()).query("CREATE USER ann PASSWORD 'a-long-password'")

    def read_and_count(times):
        cluster.query("SELECT sum(a * a) FROM t")
        assert [cluster.value(COUNT.format(table)) for table in ("audit", "history")] == [times, times]

    read_and_count(1)
    subprocess.run(["dd", "if=/dev/zero", f"of={small_disk}/filler", "bs=4k", "count=20000"], capture_output=True)
    assert "53100" in rows_or_error(cluster, "INSERT INTO t VALUES (1)")
    read_and_count(2)
    read_and_count(3)
    with cluster.connect(user="ann", password="a-long-password") as ann:
        for table in "audit", "_stored_events", "_unstored_events":
            assert ann.pgconn.exec_(f"TABLE system.{table}".encode()).error_message
    cluster.coordinator.restart()
    cluster.restore()
    read_and_count(4)
    (small_disk / "filler").unlink()
    read_and_count(5)
