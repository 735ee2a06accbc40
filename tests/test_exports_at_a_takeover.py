"""A successor settles its predecessor's exports before it serves."""
from harness import wait_until
from test_jobs import ENDLESS
from test_standby import Pair


def test_a_successor_on_a_bucket_lets_workers_join_before_it_settles_an_export(start_cluster, bucket, tmp_path):
    pair = Pair(lambda **given: start_cluster(**given | bucket.cluster_options))
    cluster, [first, standby] = pair.cluster, pair.coordinators
    cluster.query(f"CREATE LOCATION files '{tmp_path}' WITH (writable)")
    cluster.query(f"SUBMIT JOB 'out' AS COPY ({ENDLESS}) TO '{tmp_path}/out/'")
    root = {"Bucket": bucket.name, "Key": "crossdock/catalog/root.json"}
    wait_until(lambda: b"/out/_temporary-" in bucket.client.get_object(**root)["Body"].read(), "the export to be under way")
    first.kill()
    wait_until(lambda: "serving clients" in standby.log(), "the takeover", timeout_s=90)
    assert pair.serving() is standby
    assert "must remember each commit" not in standby.log().partition("coordinating")[0], "a commit waited for workers that could not join"
