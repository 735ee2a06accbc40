"""Loads that run at once send each file to both of its stores, and the coordinator makes up for what they do not."""
import json
import os
import random
from concurrent.futures import ThreadPoolExecutor

import pyarrow.parquet
import pytest

from harness import wait_until
from harness.clients import http, open_http
from test_catching_up import files_of
from test_lost_store import exclude, has_two_copies_of_each_file, readmit
from test_partial_faults import received_bytes

FILES, FILE_MIB = 3, 20


@pytest.fixture
def files(tmp_path):
    table = pyarrow.table({"bytes": [random.randbytes(1 << 20) for _ in range(FILE_MIB)]})
    pyarrow.parquet.write_table(table, tmp_path / "0.parquet", row_group_size=2)
    for number in range(1, FILES):
        os.link(tmp_path / "0.parquet", tmp_path / f"{number}.parquet")
    return tmp_path


def begin_load(cluster, table="other"):
    return open_http(f"{cluster.http_url}/api/loads?table={table}", ("admin", cluster.password), b"")


def has_equal_copies(stores):
    contents = {(file, (store.dir / "objects" / file).read_bytes()) for store in stores for file in files_of(store)}
    return has_two_copies_of_each_file(stores) and len(contents) == len(dict(contents))


def test_files_do_not_pass_through_the_coordinator_beside_another_load(start_cluster, network, files):
    cluster = start_cluster(workers=1, stores=3, network=network)
    with begin_load(cluster):
        before = received_bytes(cluster.coordinator)
        cluster.load("t", files)
        assert received_bytes(cluster.coordinator) - before < FILE_MIB << 19
    assert has_equal_copies(cluster.stores)
    assert cluster.value("SELECT sum(length(bytes)) FROM t") == FILES * FILE_MIB << 20


@pytest.mark.parametrize("harm, heal", [("pause", "resume"), ("kill", "start")])
def test_such_a_load_outlasts_a_store(start_cluster, files, harm, heal):
    """Numbered files go to the stores in turn, so this store is the first of one file and the second of another."""
    cluster = start_cluster(workers=1, stores=3)
    store = cluster.stores[2]
    with begin_load(cluster), ThreadPoolExecutor(1) as thread:
        loads = []

        def harm_and_load():
            getattr(store, harm)()
            loads.append(thread.submit(cluster.load, "t", files))

        exclude(cluster, harm_and_load)
        loads[0].result()
    readmit(cluster, getattr(store, heal))
    wait_until(lambda: has_two_copies_of_each_file(cluster.stores), "two copies of each file")
    assert has_equal_copies(cluster.stores)
    assert cluster.value("SELECT sum(length(bytes)) FROM t") == FILES * FILE_MIB << 20


def test_a_client_cannot_make_the_copies_differ(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, stores=2)
    login = "admin", cluster.password
    pyarrow.parquet.write_table(pyarrow.table({"word": ["honest"]}), tmp_path / "t.parquet", compression="none")
    honest = (tmp_path / "t.parquet").read_bytes()
    with begin_load(cluster), begin_load(cluster, "t") as lease:
        load = f"{cluster.http_url}/api/loads/{json.loads(lease.readline())['id']}"
        signed = http(f"{load}/files/0/parts/0", login, "")[1]
        tags = []
        for url, content in (signed["url"], honest), (signed["second_url"], honest.replace(b"honest", b"forged")):
            with open_http(url, body=content, method="PUT") as answer:
                tags.append(answer.headers["ETag"])
        assert all(tags) and tags[0] != tags[1]
        parts = {"e_tags": tags[:1], "bytes": len(honest), "has_sent_both": True}
        assert http(f"{load}/files/0", login, json.dumps(parts), {"Content-Type": "application/json"})[0] == 200
        assert http(f"{load}/commit?files=1", login, "")[1] == {"rows": 1}
    assert has_equal_copies(cluster.stores)
    assert cluster.value("SELECT word FROM t") == "honest"
