"""Fixtures and tools for tests that write small files, and then load them or query them where they lie."""
import secrets

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.typedef import Record

UUID = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"
REFUSED = "refused"


@pytest.fixture
def lake(cluster, tmp_path, monkeypatch):
    """The shared cluster, which may read and write the test's `tmp_path`."""
    monkeypatch.setenv("no_proxy", "*")
    name = f"files_{secrets.token_hex(4)}"
    cluster.query(f"CREATE LOCATION {name} '{tmp_path}' WITH (writable)")
    yield cluster
    cluster.query(f"DROP LOCATION {name}")


@pytest.fixture
def trusting_lake(cluster, tmp_path):
    """The shared cluster, which trusts the statistics of the files in `tmp_path`."""
    name = f"files_{secrets.token_hex(4)}"
    cluster.query(f"CREATE LOCATION {name} '{tmp_path}' WITH (trust_statistics)")
    yield cluster
    cluster.query(f"DROP LOCATION {name}")


@pytest.fixture
def table(cluster):
    """A name for a table, which is dropped afterwards."""
    name = f"t{secrets.token_hex(5)}"
    yield name
    cluster.query(f"DROP TABLE IF EXISTS {name}")


def write(path, content, **options):
    path.parent.mkdir(parents=True, exist_ok=True)
    if isinstance(content, (dict, pa.Table)):
        pq.write_table(pa.table(content), path, **options)
    else:
        path.write_bytes(content.encode() if isinstance(content, str) else content)
    return path


def answer(cluster, sql):
    """The rows, or REFUSED if the statement ends in an error that is not an internal one."""
    try:
        return cluster.query(sql)
    except psycopg.Error as error:
        assert error.sqlstate not in (None, "XX000", "42601"), error
        return REFUSED


def is_loaded(cluster, table, *paths):
    return cluster.command("load", "--server", cluster.http_url, table, *paths).returncode == 0


def catalog_of(cluster):
    login = {"type": "basic", "basic": {"username": "admin", "password": cluster.password}}
    return RestCatalog("crossdock", uri=f"{cluster.http_url}/iceberg", auth=login)


def append_unchecked(cluster, name, columns, bounds=None, **options):
    """Adds a file without field ids to a table that has been loaded before, as a load that checked no value would."""
    table = catalog_of(cluster).load_table(f"public.{name}")
    rows, url = pa.table(columns), f"{table.location()}/data/{secrets.token_hex(4)}.parquet"
    with table.io.new_output(url).create() as output:
        pq.write_table(rows, output, **options)
    file = DataFile.from_args(content=DataFileContent.DATA, file_path=url, file_format=FileFormat.PARQUET, partition=Record(),
                              record_count=len(rows), file_size_in_bytes=len(table.io.new_input(url)), spec_id=table.spec().spec_id,
                              lower_bounds=bounds, upper_bounds=bounds)
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        append.append_data_file(file)
