"""Another party's catalog and bucket, which a cluster reaches through proxies."""
import json
import re
import secrets

import psycopg
import pyarrow as pa
import pytest
from harness.s3 import ACCESS_KEY, REGION, SECRET_KEY
from pyiceberg.catalog.rest import RestCatalog

from .catalogs import KEYS, Warehouse
from .proxy import Proxy

TABLE_ENDPOINTS = [f"{method} /v1/{{prefix}}/{route}" for method, route in [
    ("GET", "namespaces"), ("POST", "namespaces"), ("GET", "namespaces/{namespace}"), ("POST", "tables/rename"),
    ("GET", "namespaces/{namespace}/tables"), ("POST", "namespaces/{namespace}/tables"),
    *((method, "namespaces/{namespace}/tables/{table}") for method in ("GET", "POST", "DELETE"))]]


class Lake:
    """A cluster with SeaweedFS's Iceberg catalog attached as `lake`. `theirs` is PyIceberg, which goes around the proxies."""

    def __init__(self, cluster, server):
        self.cluster, self.server, self.warehouse = cluster, server, Warehouse(server)
        self.bucket, self.theirs = self.warehouse.name, RestCatalog("theirs", **self.warehouse.properties)
        self.theirs.create_namespace("sales")
        self.catalog, self.files = Proxy(server.catalog_url), Proxy(server.url)
        self.attach()

    def attach(self, *options):
        endpoint = f"endpoint = '{self.files.url}'"
        self.cluster.query(f"""CREATE OR REPLACE CATALOG lake '{self.catalog.url}' WITH (warehouse = 's3://{self.bucket}', {KEYS},
                               client_id = '{ACCESS_KEY}', client_secret = '{SECRET_KEY}', {', '.join([endpoint, *options])})""")

    def edit_answers(self, matches, edit):
        """Has `edit` change the catalog's documents on their way."""
        def act(request):
            status, headers, body = request.forward()
            if status != 200:
                return status, headers, body
            edit(document := json.loads(body))
            return status, {}, json.dumps(document).encode()

        self.catalog.always(matches, act)

    def configure(self, edit):
        """Has `edit` change the catalog's configuration. Another scope makes the cluster read that anew."""
        self.edit_answers(lambda request: "/v1/config" in request.path, edit)
        self.attach(f"scope = '{secrets.token_hex(4)}'")

    def list_endpoints(self, endpoints):
        self.configure(lambda configuration: configuration.update(endpoints=endpoints))

    def stop(self):
        self.catalog.stop()
        self.files.stop()

    def make(self, numbers, name="sales.t", **options):
        rows = pa.table({"n": pa.array(numbers, pa.int64())})
        table = self.theirs.create_table(name, rows.schema, **options)
        table.append(rows)
        return table

    def append(self, numbers, name="sales.t", **options):
        self.theirs.load_table(name).append(pa.table({"n": pa.array(numbers, pa.int64())}), **options)

    def their_numbers(self, name="sales.t"):
        return sorted(self.theirs.load_table(name).scan().to_arrow()["n"].to_pylist())

    def our_numbers(self, name="lake.sales.t"):
        return [n for n, in self.cluster.query(f"SELECT n FROM {name} ORDER BY n")]


class Place:
    """A cluster with a writable location at `url`, which it reaches through `proxy`."""

    def __init__(self, cluster, client, endpoint):
        self.cluster, self.client, self.bucket = cluster, client, f"place-{secrets.token_hex(4)}"
        client.create_bucket(Bucket=self.bucket)
        self.url, self.proxy = f"s3://{self.bucket}", Proxy(endpoint)
        cluster.query(f"CREATE LOCATION place '{self.url}' WITH ({KEYS}, endpoint = '{self.proxy.url}', region = '{REGION}', writable)")

    def put(self, key, body):
        self.client.put_object(Bucket=self.bucket, Key=key, Body=body)

    def get(self, key):
        return self.client.get_object(Bucket=self.bucket, Key=key)["Body"].read()

    def keys(self):
        pages = self.client.get_paginator("list_objects_v2").paginate(Bucket=self.bucket)
        return sorted(item["Key"] for page in pages for item in page.get("Contents", []) if item["Size"] or is_marker(item["Key"]))

    def visible(self):
        return [key for key in self.keys() if "_temporary" not in key]


def is_marker(key):
    """An export's hidden markers are empty."""
    return "_temporary" in key and not key.endswith("/")


def error_of(cluster, sql):
    """`None` if the statement succeeds."""
    try:
        cluster.query(sql)
    except psycopg.Error as error:
        return error


def admits_doubt(error):
    return "may have been saved" in str(error)


def conflict_after_a_commit():
    """Expects what stands for 40001 once one of the transaction's statements has committed by itself."""
    return pytest.raises(psycopg.errors.FeatureNotSupported, match="(could not serialize access|meanwhile).*had already committed")


def refuse_staging(lake):
    """As a catalog does that has no `stage-create`."""
    lake.catalog.always(lambda request: re.search(rb'"stage-create": ?true', request.body), lambda _: (400, {}, b"{}"))


def kill_coordinator(cluster, is_dead):
    """For a proxy's thread. The client may learn of the death before the harness does."""
    cluster.coordinator.kill()
    is_dead.set()
