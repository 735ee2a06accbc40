"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import pyarrow as pa
import pytest


@pytest.mark.xfail(strict=False, reason="kn9 in journal/open-bugs.md; a batch may happen to be written in time")
def test_kn9_the_trail_of_reads_outlasts_the_coordinators_disk(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("SELECT current_user AS noted")
    cluster.coordinator.restart(wipe_disk=True)
    assert cluster.restore().value("SELECT count(*) FROM system.audit WHERE sql = 'SELECT current_user AS noted'") == 1


@pytest.mark.parametrize("value", ["doc", pytest.param("docs[1]", marks=pytest.mark.xfail(strict=True, reason="t6e in journal/open-bugs.md"))], ids=["control", "in an array"])
def test_t6e_another_tool_s_jsonb_equals_the_same_document(start_cluster, monkeypatch, value):
    from test_iceberg import catalog_of
    monkeypatch.setenv("no_proxy", "*")
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t (doc jsonb, docs jsonb[])")
    s3 = {"s3.endpoint": cluster.http_url, "s3.region": "us-east-1", "s3.access-key-id": "x", "s3.secret-access-key": "x"}
    text = '{"b":1,"a":2}'
    catalog_of(cluster, **s3).load_table("public.t").append(pa.table({"doc": [text], "docs": [[{"$jsonb": text}]]}))
    assert cluster.value(f"SELECT count(*) FROM t WHERE {value} = '{text}'") == 1
