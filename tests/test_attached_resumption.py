"""A cluster on a bucket resumes a write to another catalog only if the table proves that it has not committed."""
import re
import threading

import psycopg
import pytest
from harness import wait_until
from lake.parties import Lake, error_of


@pytest.mark.parametrize("has_changed", [False, True])
def test_a_write_is_resumed_if_its_table_is_unchanged(start_cluster, seaweedfs, bucket, request, has_changed):
    cluster = start_cluster(workers=1, **bucket.cluster_options)
    lake, has_stopped = Lake(cluster, seaweedfs), threading.Event()
    request.addfinalizer(lake.stop)
    lake.make([1])

    def stop(_):
        wait_until(lambda: any("checkpoints/" in key for key in bucket.keys()), "a checkpoint")
        cluster.coordinator.terminate()
        cluster.coordinator.wait()
        has_stopped.set()

    lake.files.once(lambda sent: sent.method == "PUT", stop)
    # A second copy of the upload must not finish the write.
    lake.files.always(lambda sent: sent.method == "PUT", lambda _: has_stopped.wait(120) and None)
    error = error_of(cluster, "INSERT INTO lake.sales.t SELECT n + 1 FROM lake.sales.t")
    resume = re.search(r"RESUME QUERY '\w+'", str(error))[0]
    assert has_stopped.wait(60)
    if has_changed:
        lake.append([2])
    cluster.restore()
    if not has_changed:
        cluster.query(resume)
    with pytest.raises(psycopg.errors.UndefinedObject, match="has changed" if has_changed else "resume"):
        cluster.query(resume)
    assert lake.our_numbers() == [1, 2]
