"""A change that has landed is in the audit trail once, whatever becomes of the coordinator's folder."""
import os
import shutil

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import wait_until
from harness.cluster import preloading
from test_standby import Pair

CHANGES = ["CREATE TABLE noted AS SELECT current_date AS day", "INSERT INTO noted TABLE noted", "DELETE FROM noted", "CREATE ROLE noted"]


def noted(cluster):
    return cluster.query("SELECT sql, sqlstate IS NULL FROM system.audit WHERE sql LIKE '%noted%' ORDER BY started_at")


@pytest.mark.parametrize("stored", [0, 2, 4])
def test_the_trail_of_changes_outlasts_the_coordinators_disk(start_cluster, stored):
    cluster = start_cluster(workers=1)
    for count, sql in enumerate(CHANGES, 1):
        cluster.query(sql)
        if count == stored:
            noted(cluster)
    for round in range(2):
        cluster.coordinator.restart(wipe_disk=True)
        cluster.restore().query(f"CREATE SCHEMA other{round}")
        found = noted(cluster)
        assert [sql for sql, _ in found] == CHANGES
        assert all(has_succeeded for _, has_succeeded in found[:max(stored, 3)])


def test_the_statements_of_a_transaction_outlast_the_coordinators_disk(start_cluster):
    cluster = start_cluster(workers=1)
    with cluster.connect() as connection, connection.transaction():
        for sql in CHANGES[:3]:
            connection.execute(sql)
    cluster.coordinator.restart(wipe_disk=True)
    assert noted(cluster.restore()) == [(sql, True) for sql in CHANGES[:3]]


@pytest.mark.parametrize("is_late", [False, True], ids=["at once", "after a successor"])
@pytest.mark.parametrize("share", [1, 0.5], ids=["whole", "after a power cut"])
def test_a_folder_that_comes_back_repeats_no_event_and_hides_none(start_cluster, tmp_path, share, is_late):
    cluster = start_cluster(workers=1)
    for sql in CHANGES:
        cluster.query(sql)
    cluster.coordinator.kill()
    shutil.move(cluster.coordinator.dir / "audit", tmp_path / "audit")
    for file in (tmp_path / "audit").iterdir():
        os.truncate(file, int(file.stat().st_size * share) if file.name.endswith("-open") else 0)
    if is_late:
        assert [sql for sql, _ in noted(cluster.restore())] == CHANGES
        cluster.coordinator.kill()
    shutil.copytree(tmp_path / "audit", cluster.coordinator.dir / "audit", dirs_exist_ok=True)
    assert [sql for sql, _ in noted(cluster.restore())] == CHANGES


def test_a_coordinator_that_was_only_paused_repeats_no_event(start_cluster):
    pair = Pair(start_cluster)
    cluster, [first, standby] = pair.cluster, pair.coordinators
    for sql in CHANGES:
        cluster.query(sql)
    first.pause()
    wait_until(lambda: "serving clients" in standby.log(), "the takeover")
    with cluster.connect(host=standby.host) as connection:
        count = "SELECT count(*) FROM system.audit WHERE sql LIKE '%noted%'"
        assert connection.execute(count).fetchall() == [(4,)]
        first.resume()
        wait_until(lambda: "standing by" in first.log(), "it to write its last batch and stand by")
        assert connection.execute(count).fetchall() == [(4,)]


@pytest.mark.parametrize("kind", ["load", "expire_versions", "drop"])
def test_the_last_change_is_in_the_trail_with_its_table(start_cluster, tmp_path, kind):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE api_tokens AS SELECT 1::bigint AS a")
    cluster.query("INSERT INTO api_tokens VALUES (2)")
    count = "SELECT count(*) FROM system.audit WHERE action IN ('load', 'statement') AND concat(objects) LIKE '%api_tokens%'"
    before = cluster.value(count)
    if kind == "load":
        pq.write_table(pa.table({"a": [3]}), tmp_path / "f.parquet")
        cluster.load("api_tokens", tmp_path / "f.parquet")
    else:
        cluster.query({"expire_versions": "CALL expire_versions(api_tokens, 1)", "drop": "DROP TABLE api_tokens"}[kind])
    cluster.query("SELECT 1")
    cluster.coordinator.restart(wipe_disk=True)
    assert cluster.restore().value(count) == before + 1


RECORDING_SYNC = """
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int descriptor) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/audit/")) {
        int file = open(link, O_RDONLY), durable = open(getenv("DURABLE"), O_WRONLY | O_CREAT, 0600);
        lseek(durable, 0, SEEK_END);
        sendfile(durable, file, NULL, 1 << 20);
        close(file), close(durable);
    }
    return syscall(SYS_fsync, descriptor);
}
"""


def test_a_read_is_synced_to_the_coordinators_disk(start_cluster, tmp_path):
    """`durable` holds what a loss of power would leave of the ledger."""
    cluster, durable = start_cluster(start=False, workers=0), tmp_path / "durable"
    cluster.coordinator.environment |= preloading(tmp_path, RECORDING_SYNC) | {"DURABLE": str(durable)}
    cluster.restore().query("SELECT current_user AS noted")
    wait_until(lambda: durable.exists() and b"AS noted" in durable.read_bytes(), "the read to be synced")
