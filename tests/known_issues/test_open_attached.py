"""Known issues of changes to an attached catalog."""
import re
import threading

import pytest
from harness import wait_until
from lake.parties import Lake, error_of


@pytest.mark.xfail(strict=True, reason="a table that its catalog cannot rename is dropped by name")
def test_j2b_a_late_drop_spares_the_next_table_in_a_catalog_that_cannot_rename(lake):
    lake.make([1])
    held = []
    lake.catalog.always(lambda request: request.path.endswith("/rename"), lambda _: (501, {}, b"{}"))
    lake.catalog.once(lambda request: request.method == "DELETE", lambda request: held.append(request) or (504, {}, b"{}"))
    assert error_of(lake.cluster, "DROP TABLE lake.sales.t")
    lake.cluster.query("DROP TABLE lake.sales.t")
    lake.make([5])
    held[0].forward()
    assert lake.our_numbers() == [5]


@pytest.mark.xfail(strict=True, reason="on a bucket, only an unchanged table proves that a write has not committed")
def test_j2n_a_write_is_resumed_on_a_bucket_beside_another_writer(start_cluster, seaweedfs, bucket, request):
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
    error = error_of(cluster, "INSERT INTO lake.sales.t SELECT n + 1 FROM lake.sales.t")
    assert has_stopped.wait(60)
    lake.append([7])
    cluster.restore().query(re.search(r"RESUME QUERY '\w+'", str(error))[0])
    assert lake.our_numbers() == [1, 2, 7]
