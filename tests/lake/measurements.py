"""Looks at what a cluster has stored of the bounds that it has measured, and at how much its queries read."""
from harness.waiting import paths_under, wait_until

LAST_QUERY = "SELECT input_rows FROM system.queries WHERE sql = %s ORDER BY submitted_at DESC LIMIT 1"


def stored_objects(cluster):
    folders = [folder for store in cluster.stores for folder in paths_under(store.dir, "measured-bounds")]
    return sorted(path for folder in folders for path in paths_under(folder) if path.is_file())


def stored_bytes(cluster):
    """All of them together. Objects come and go meanwhile."""
    while True:
        try:
            return b"".join(path.read_bytes() for path in stored_objects(cluster))
        except FileNotFoundError:
            continue


def wait_until_stored(cluster, value, is_stored=True):
    wait_until(lambda: (value in stored_bytes(cluster)) == is_stored, f"the store to {'hold' if is_stored else 'lose'} {value}")


def rows_read(cluster, sql, expected):
    """Checks the answer, and returns how many rows the query's scans and exchanges took in."""
    assert cluster.query(sql) == expected, sql
    return cluster.value(LAST_QUERY, [sql])


def restart_coordinator(cluster, meanwhile=lambda: None):
    cluster.coordinator.kill()
    meanwhile()
    cluster.restore()
