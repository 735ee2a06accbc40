"""Which keys reach an attached table's files, and how they last as long as a statement."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.s3 import REGION
from lake.catalogs import KEYS, Gate
from lake.parties import error_of
from lake.proxy import s3_error

KEY_LIFETIME_S = 4


class TableGate(Gate):
    """Its keys reach only one table's files. They come in `config` or in `storage-credentials`.
    Requests for data files wait until `is_open` is set."""

    def __init__(self, lake, in_config=False, key_lifetime_s=KEY_LIFETIME_S, **options):
        self.in_config, self.scopes, self.is_reading, self.is_open = in_config, {}, threading.Event(), threading.Event()
        super().__init__(lake.warehouse, key_lifetime_s=key_lifetime_s, **options)
        self.is_open.set()
        self.attach(lake.cluster, "vending")

    def _catalog(self, request, body):
        status, headers, answer = super()._catalog(request, body)
        if b"storage-credentials" in answer:
            table = json.loads(answer)
            [keys] = table["storage-credentials"]
            keys["prefix"] = table["metadata"]["location"]
            self.scopes[keys["config"]["s3.session-token"]] = keys["prefix"].removeprefix("s3:/") + "/"
            if self.in_config:
                table["config"] |= table.pop("storage-credentials")[0]["config"]
            answer = json.dumps(table).encode()
        return status, headers, answer

    def _files(self, request, body):
        if ".parquet" in request.path:
            self.is_reading.set()
            self.is_open.wait(60)
            self.seen["parts"] += "partNumber" in request.path
            if not request.path.startswith(self.scopes[request.headers["X-Amz-Security-Token"]]):
                return s3_error(403, "AccessDenied")
        return super()._files(request, body)


@pytest.mark.parametrize("options, new_name, is_swapped", [
    ({}, "sales.old", True),
    ({}, "archive.old", False),
    ({"key_lifetime_s": 3600, "announces_expiry": False, "in_config": True}, "sales.old", True),
])
def test_a_query_keeps_its_keys_if_its_table_is_renamed(lake, options, new_name, is_swapped):
    lake.cluster.query("CREATE TABLE lake.sales.t PARTITION BY (k) AS SELECT n, n % 48 AS k FROM generate_series(1, 480000) g(n)")
    lake.make([1], "sales.new")
    lake.theirs.create_namespace("archive")
    gate = TableGate(lake, **options)
    gate.is_open.clear()
    with ThreadPoolExecutor(1) as threads:
        answer = threads.submit(lake.cluster.value, "SELECT sum(n) FROM vending.sales.t")
        assert gate.is_reading.wait(60)
        lake.theirs.rename_table("sales.t", new_name)
        if is_swapped:
            lake.theirs.rename_table("sales.new", "sales.t")
        # Keys without an expiry are renewed in this time too.
        time.sleep(KEY_LIFETIME_S + 1)
        assert not answer.done()
        gate.is_open.set()
        assert answer.result() == 480000 * 480001 // 2


def test_an_upload_outlasts_the_keys_that_it_began_with(lake):
    lake.cluster.query("CREATE TABLE lake.sales.t (n bigint)")
    gate = TableGate(lake)
    # No keys last from one request to the next.
    gate.read_delay_s = KEY_LIFETIME_S
    with lake.cluster.connect() as connection:
        connection.execute("SET statement_timeout = '120s'")
        connection.execute("INSERT INTO vending.sales.t SELECT (random() * 9e18)::bigint FROM generate_series(1, 2000000)")
    assert gate.seen["parts"] > 0
    assert lake.cluster.value("SELECT count(n + 1) FROM lake.sales.t") == 2000000


def test_a_staged_table_s_query_outlasts_its_first_keys(lake):
    lake.make([1, 2, 3])
    gate = TableGate(lake)
    gate.is_open.clear()
    with ThreadPoolExecutor(1) as threads:
        creation = threads.submit(lake.cluster.query, "CREATE TABLE vending.sales.new AS SELECT n FROM vending.sales.t")
        assert gate.is_reading.wait(60)
        time.sleep(KEY_LIFETIME_S + 1)
        assert not creation.done()
        assert lake.theirs.list_tables("sales") == [("sales", "t")]
        gate.is_open.set()
        creation.result()
    assert sorted(lake.theirs.load_table("sales.new").scan().to_arrow()["n"].to_pylist()) == [1, 2, 3]


@pytest.mark.parametrize("kind", ["data", "metadata"])
def test_a_table_whose_files_go_to_another_bucket_needs_a_writable_location_there(lake, kind):
    bucket = lake.bucket.replace("warehouse", kind)
    lake.server.client.create_bucket(Bucket=bucket)
    lake.make([1, 2], properties={f"write.{kind}.path": f"s3://{bucket}/t"})
    location = f"CREATE LOCATION elsewhere 's3://{bucket}' WITH ({KEYS}, endpoint = '{lake.server.url}', region = '{REGION}'"
    changes = ["INSERT INTO lake.sales.t SELECT n + 10 FROM lake.sales.t", "DELETE FROM lake.sales.t WHERE n = 1"]
    lake.cluster.query(f"{location})")
    assert lake.our_numbers() == [1, 2]
    assert [getattr(error_of(lake.cluster, change), "sqlstate", None) for change in changes] == ["42501"] * 2
    lake.cluster.query("DROP LOCATION elsewhere")
    lake.cluster.query(f"{location}, writable)")
    for change in changes:
        lake.cluster.query(change)
    assert lake.their_numbers() == [2, 11, 12]
