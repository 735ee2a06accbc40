"""Files that are queried where they lie, exports, and who may reach what."""
import datetime
import gzip
import io
import json
import os
import secrets
import shutil
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import harrowgate_query, paths_under, wait_until
from harness.clients import new_user
from lake.catalogs import KEYS
from psycopg.errors import BadCopyFileFormat, InsufficientPrivilege


@pytest.fixture
def folder(cluster, tmp_path):
    """A local folder that any user of the shared cluster may read, and writers may write to."""
    name = f"folder_{secrets.token_hex(4)}"
    (tmp_path / "allowed").mkdir()
    cluster.query(f"CREATE LOCATION {name} '{tmp_path}/allowed' WITH (writable = true)")
    yield tmp_path / "allowed"
    cluster.query(f"DROP LOCATION {name}")


def write(path, content):
    path.parent.mkdir(parents=True, exist_ok=True)
    if isinstance(content, dict):
        pq.write_table(pa.table(content), path)
    else:
        path.write_bytes(content.encode() if isinstance(content, str) else content)


def allow(cluster, bucket, options=KEYS):
    cluster.query(f"CREATE OR REPLACE LOCATION data 's3://{bucket.name}' WITH (endpoint = '{bucket.url}', writable, {options})")
    return f"s3://{bucket.name}"


def test_the_main_job_on_files_in_place_equals_that_on_loaded_tables(cluster, harrowgate):
    cluster.query(f"CREATE OR REPLACE LOCATION harrowgate '{harrowgate}'")
    job = harrowgate_query("reconciliation")
    in_place = f"WITH events AS (SELECT * FROM read_parquet('{harrowgate}/events/*.parquet')), orders AS (SELECT * FROM '{harrowgate}/orders')"
    assert cluster.query(f"{in_place}\n{job}") == cluster.query(job)


def test_a_folder_has_its_hive_partitions_and_the_columns_that_came_later(cluster, folder):
    write(folder / "day=2026-01-01/site=a%2Fb/0.parquet", {"n": pa.array([1, 2], pa.int32()), "s": [{"x": 1}, None]})
    write(folder / "day=2026-01-02/site=__HIVE_DEFAULT_PARTITION__/0.parquet", {"note": ["new"], "n": [3], "s": [{"y": "z", "x": 2}]})
    for hidden in ["_SUCCESS", "_temporary/0.parquet", "day=2026-01-01/site=a%2Fb/.0.parquet.crc"]:
        write(folder / hidden, "not Parquet")
    cluster.query(f"CREATE EXTERNAL TABLE in_place LOCATION '{folder}'")
    assert cluster.query("SELECT n, (s).x, (s).y, note, day, site FROM in_place ORDER BY n") == [
        (1, 1, None, None, datetime.date(2026, 1, 1), "a/b"), (2, None, None, None, datetime.date(2026, 1, 1), "a/b"),
        (3, 2, "z", "new", datetime.date(2026, 1, 2), None)]
    write(folder / "day=2026-01-03/site=c/0.parquet", {"n": [4], "latest": [True]})
    assert cluster.query("SELECT n, latest FROM in_place ORDER BY day DESC LIMIT 1") == [(4, True)]
    assert cluster.value(f"SELECT count(*) FROM read_parquet(ARRAY['{folder}/day=*-0[23]/*/*', '{folder}/**/site=c/?.parquet'])") == 3
    cluster.query("DROP TABLE in_place")
    assert (folder / "day=2026-01-03/site=c/0.parquet").exists()


def test_partitions_that_a_filter_rules_out_are_not_opened_and_other_types_are_never_rounded(cluster, folder):
    for day in range(300):
        write(folder / f"day={day}/0.parquet", {"n": [day]})
    write(folder / "day=102/0.parquet", {"n": [0.5]})
    write(folder / "day=103/0.parquet", "not Parquet")
    # Half of the sample are the newest files.
    for day in range(200, 300):
        (folder / f"day={day}/0.parquet").touch()
    assert cluster.value(f"SELECT sum(n) FROM '{folder}' WHERE day < 10") == 45
    with pytest.raises(psycopg.errors.DatatypeMismatch, match='column "n" is double precision in .*day=102'):
        cluster.query(f"SELECT n FROM '{folder}' WHERE day = 102 AND n < 1")
    with pytest.raises(BadCopyFileFormat, match="day=103.*not a Parquet file"):
        cluster.query(f"SELECT n FROM '{folder}' WHERE day = 103")


def test_csv_and_json_lines_plain_or_compressed(cluster, folder):
    text = 'id;price;seen;note\n1;2.5;2026-01-01;"a;""b""\nc"\n2;;2026-01-02;NA\n'
    write(folder / "csv/plain.csv", text)
    write(folder / "csv/later.csv.gz", gzip.compress(b"note;id;extra\r\nx;3;true\r\n"))
    write(folder / "csv/small.csv.zst", pa.compress(b"id;note\n4;y", "zstd", asbytes=True))
    assert cluster.query(f"SELECT id, price, seen, note, extra FROM read_csv('{folder}/csv') ORDER BY id") == [
        (1, 2.5, datetime.date(2026, 1, 1), 'a;"b"\nc', None), (2, None, datetime.date(2026, 1, 2), "NA", None),
        (3, None, None, "x", True), (4, None, None, "y", None)]
    write(folder / "bare/year=2026/0.txt", "1|2.50\n2|NA\n")
    cluster.query(f"CREATE EXTERNAL TABLE bare (id int, year text, price numeric(9, 2)) LOCATION '{folder}/bare'"
                  " WITH (format = csv, header = false, delimiter = '|', null = 'NA')")
    assert cluster.query("SELECT * FROM bare ORDER BY id") == [(1, "2026", Decimal("2.50")), (2, "2026", None)]
    write(folder / "json/a.jsonl", '{"id": 1, "tags": ["x"], "at": {"depot": 7}}\n\n{"id": 2, "ok": true}\n')
    write(folder / "json/b.jsonl.gz", gzip.compress(b'{"id": 2.5, "at": {"bay": "b"}}'))
    assert cluster.query(f"SELECT id, tags, (at).depot, (at).bay, ok FROM '{folder}/json/*' ORDER BY id") == [
        (1, ["x"], 7, None, None), (2, None, None, None, True), (2.5, None, None, "b", None)]
    assert cluster.value(f"SELECT count(*) FROM read_json('{folder}/json')") == 3
    with pytest.raises(psycopg.errors.InvalidTextRepresentation, match='b.jsonl.gz: line 1, column "id"'):
        cluster.query(f"SELECT * FROM read_json('{folder}/json', columns => 'id bigint')")


@pytest.mark.parametrize("header", ["\ufeffqty,id,pad\n", '\ufeff"qty","id","pad"\n', "\r\n\nqty,id,pad\n"], ids=["mark", "quotes", "empty lines"])
def test_every_part_of_a_large_csv_file_finds_the_same_header(cluster, folder, header):
    count = 400_000
    write(folder / "large.csv", header + f"100,1,{'x' * 90}\n" * count)
    with cluster.connect() as connection:
        connection.execute("SET crossdock.task_bytes = 1000")
        for options in "", ", columns => 'id int, qty int, pad text'":
            query = f"SELECT id, qty, count(*) FROM read_csv('{folder}/large.csv'{options}) GROUP BY 1, 2"
            assert ": 3 tasks" in str(connection.execute(f"EXPLAIN {query}").fetchall())
            assert connection.execute(query).fetchall() == [(1, 100, count)]


def test_large_text_files_are_shared_out_with_every_line_read_once(cluster, folder):
    count = 700_000
    lines = [f"{n},{'x' * (n % 97)}\n" for n in range(count)]
    write(folder / "large.csv", "n,filler\n" + "".join(lines))
    write(folder / "large.json", "".join(json.dumps({"n": n, "filler": "x" * (n % 57)}) + "\n" for n in range(count)))
    with cluster.connect() as connection:
        connection.execute("SET crossdock.task_bytes = 1000")
        for name in ["large.csv", "large.json"]:
            query = f"SELECT count(*), sum(n) FROM '{folder}/{name}'"
            assert ": 3 tasks" in str(connection.execute(f"EXPLAIN {query}").fetchall())
            assert connection.execute(query).fetchall() == [(count, count * (count - 1) // 2)]

    # The lines inside the quotes look like records, and the sample at the start of the file does not show them.
    write(folder / "quoted.csv", "n,filler\n" + "".join(lines[:100_000]) + '-1,"' + "".join(lines[100_000:400_000]) + '"\n')
    with pytest.raises(BadCopyFileFormat, match="quoted field that does not end"):
        cluster.query(f"SELECT count(*) FROM '{folder}/quoted.csv'")


@pytest.mark.parametrize("name, content, complaint", [
    ("ragged.csv", "a,b\n1,2\n3\n", "ragged.csv: line 3 has 1 fields, not 2"),
    ("open.csv", 'a,b\n1,"2\n', "does not end"),
    ("cut.csv.gz", gzip.compress(b"a\n" + b"1\n" * 1000, mtime=0)[:-9], "cannot be decompressed"),
    ("latin.csv", b"a\n\xe9\n", "(?i)utf-8"),
    ("text.parquet", "a,b\n1,2\n" * 9, "not a Parquet file"),
    ("cut.json", '{"a": 1}\n{"a": ', "line 2 has a JSON object or array that does not end"),
])
def test_a_bad_file_is_named(cluster, folder, name, content, complaint):
    write(folder / name, content)
    with pytest.raises(BadCopyFileFormat, match=complaint):
        cluster.query(f"SELECT * FROM '{folder}/{name}'")


def test_nothing_outside_the_locations_can_be_read_or_written(cluster, folder, tmp_path):
    write(tmp_path / "secret.csv", "a\nhidden\n")
    write(tmp_path / "allowed-not/0.csv", "a\nhidden\n")
    write(folder / "open.csv", "a\nshown\n")
    (folder / "link.csv").symlink_to(tmp_path / "secret.csv")
    (folder / "way_out").symlink_to(tmp_path / "allowed-not")
    for url in [f"{tmp_path}/secret.csv", f"{folder}/../secret.csv", f"{folder}-not", f"{folder}/link.csv", f"{folder}/way_out/*",
                f"{folder}/**", f"{tmp_path}/allowed*/0.csv", "/proc/self/environ", f"{cluster.http_url}/metrics",
                "s3://crossdock/catalog/root.json", "s3://crossdock/tables/**"]:
        with pytest.raises(InsufficientPrivilege):
            cluster.query(f"SELECT * FROM read_csv('{url}')")
    for url in [f"{tmp_path}/out.csv", f"{folder}/way_out/out.csv", "s3://crossdock/tables/out"]:
        with pytest.raises(InsufficientPrivilege):
            cluster.query(f"COPY (SELECT 1 AS a) TO '{url}'")

    cluster.query("CREATE USER file_writer PASSWORD 'a-long-password' ROLE write")
    cluster.query(f"CREATE LOCATION private '{tmp_path}/allowed-not' WITH (administrators_only)")
    cluster.query(f"CREATE EXTERNAL TABLE private_files LOCATION '{tmp_path}/allowed-not'")
    assert cluster.value("SELECT a FROM private_files") == "hidden"
    with pytest.raises(InsufficientPrivilege):
        cluster.query(f"COPY private_files TO '{tmp_path}/allowed-not/1.csv'")
    with cluster.connect("file_writer", "a-long-password") as writer:
        assert writer.execute(f"SELECT a FROM '{folder}/open.csv'").fetchall() == [("shown",)]
        assert writer.execute("SELECT * FROM system.connections").fetchall() == []
        for statement in ["SELECT * FROM private_files", "CREATE LOCATION mine '/'", "DROP LOCATION private",
                          "CREATE CREDENTIAL mine WITH (token = 'x')", f"CREATE CATALOG mine '{cluster.http_url}'"]:
            with pytest.raises(InsufficientPrivilege):
                writer.execute(statement)
    with pytest.raises(psycopg.errors.SyntaxError) as refusal:
        cluster.query("CREATE CREDENTIAL typo WITH (token = 'a' 'very-secret' x)")
    assert "very-secret" not in refusal.value.diag.message_primary


def test_the_most_specific_location_decides(cluster, folder, tmp_path):
    for name in "hr", "hr/public", "archive", "mixed/closed":
        write(folder / name / "pay.csv", f"a\n{name}\n")
    (folder / "to_hr").symlink_to(folder / "hr")
    (tmp_path / "alias").symlink_to(folder)
    inner = {"hr": f"'{folder}/hr' WITH (administrators_only)", "public": f"'{folder}/hr/public'", "archive": f"'{folder}/archive'",
             "mixed": f"'{folder}/mixed' WITH (except = '{folder}/mixed/closed')", "alias": f"'{tmp_path}/alias'"}
    cluster.query("; ".join(f"CREATE LOCATION inner_{name} {definition}" for name, definition in inner.items()))
    assert cluster.value(f"SELECT a FROM '{folder}/hr/pay.csv'") == "hr"
    with cluster.connect(*new_user(cluster, "write")) as writer:
        for name in "hr/public", "archive":
            assert writer.execute(f"SELECT a FROM '{folder}/{name}/*.csv'").fetchall() == [(name,)]
        for url in "hr/pay.csv", "to_hr/pay.csv", "../alias/hr/pay.csv", "h*/*.csv", "**/p*.csv", "**/x*.csv", "m*/closed/*.csv":
            with pytest.raises(InsufficientPrivilege) as refusal:
                writer.execute(f"SELECT * FROM '{folder}/{url}'")
            assert "pay.csv" in url or "pay.csv" not in str(refusal.value)
        for name in "hr", "hr/public", "archive":
            with pytest.raises(InsufficientPrivilege):
                writer.execute(f"COPY (SELECT 'forged' AS a) TO '{folder}/{name}/pay.csv'")
    cluster.query("; ".join(f"DROP LOCATION inner_{name}" for name in inner))


def test_a_location_over_the_nodes_folders_does_not_open_them(start_cluster):
    cluster = start_cluster(workers=1)
    objects = cluster.stores[0].dir / "objects"
    cluster.query(f"CREATE TABLE t AS SELECT 1 AS n; CREATE LOCATION machine '/' WITH (writable); CREATE LOCATION inside '{objects}/tables'")
    (cluster.dir / "link").symlink_to(objects)
    cluster.query(f"COPY t TO '{cluster.dir}/t.csv'")
    assert cluster.value(f"SELECT n FROM '{cluster.dir}/*.csv'") == 1
    for url in [f"{objects}/catalog/root.json", f"{objects}/tables/**/*.parquet", f"{cluster.dir}/link/catalog/*.json",
                f"{cluster.dir}/**/root.json", "/proc/self/environ"]:
        with pytest.raises(InsufficientPrivilege):
            cluster.query(f"SELECT * FROM read_csv('{url}')")
    with pytest.raises(InsufficientPrivilege):
        cluster.query(f"COPY t TO '{objects}/catalog/root.json'")


def test_a_backslash_leads_into_no_closed_folder_of_a_bucket(start_cluster, bucket):
    """SeaweedFS takes it for a slash."""
    cluster, url = start_cluster(workers=1, **bucket.cluster_options), f"s3://{bucket.name}"
    cluster.query(f"CREATE LOCATION everything '{url}' WITH (writable)")
    cluster.query(f"CREATE LOCATION hr '{url}/data/hr' WITH (writable, administrators_only)")
    cluster.query(f"COPY (SELECT 1 AS pay) TO '{url}/data/hr/pay.csv'")
    with cluster.connect(*new_user(cluster, "write")) as connection:
        for path in r"crossdock\catalog/root.json", r"data\hr/pay.csv", r"data/\hr\pay.csv":
            for statement in "SELECT * FROM read_files('{}')", "COPY (SELECT 2 AS pay) TO '{}'":
                with pytest.raises(InsufficientPrivilege):
                    connection.execute(statement.format(f"{url}/{path}"))


def test_a_closed_location_stays_closed_under_a_new_secret(start_cluster, tmp_path):
    cluster, lake = start_cluster(workers=1), tmp_path / "lake"
    for name in "hr", "sales":
        (lake / name).mkdir(parents=True)
        (lake / name / "rows.csv").write_text("n\n1\n")
    wide, closed = f"CREATE OR REPLACE LOCATION lake '{lake}'", f"CREATE OR REPLACE LOCATION hr '{lake}/hr' WITH (administrators_only)"
    cluster.query(wide)
    cluster.query(closed)
    login = new_user(cluster, "read")
    for node in cluster.nodes:
        node.kill()
        node.environment = node.environment | {"CROSSDOCK_SECRET": cluster.secret[::-1]}
    cluster.restore().query(wide)
    with cluster.connect(*login) as reader:
        with pytest.raises(InsufficientPrivilege):
            reader.execute(f"SELECT * FROM '{lake}/hr/rows.csv'")
        assert cluster.query("SELECT name FROM system.connections WHERE url IS NULL") == [("hr",)]
        cluster.query(closed)
        assert reader.execute(f"SELECT * FROM '{lake}/sales/rows.csv'").fetchall() == [(1,)]


def test_a_location_over_the_clusters_own_bucket_does_not_open_its_files(start_cluster, bucket):
    cluster = start_cluster(workers=1, **bucket.cluster_options)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    cluster.query(f"CREATE LOCATION everything 's3://{bucket.name}' WITH (writable)")
    cluster.query(f"COPY t TO 's3://{bucket.name}/crossdock-exports/t.json'")
    assert cluster.value(f"SELECT n FROM 's3a://{bucket.name}/crossdock-exports/t.json'") == 1
    for path in ["crossdock/catalog/root.json", "cross*/catalog/root.json", "**/root.json", "/crossdock/catalog/root.json",
                 "x/../crossdock/catalog/root.json"]:
        with pytest.raises(InsufficientPrivilege):
            cluster.query(f"SELECT * FROM read_json('s3://{bucket.name}/{path}')")
    with pytest.raises(InsufficientPrivilege):
        cluster.query(f"COPY t TO 's3://{bucket.name}/crossdock/catalog/root.json'")


def test_a_missing_bucket_a_wrong_key_or_a_dead_endpoint_harms_no_other_query(start_cluster, bucket):
    cluster = start_cluster(workers=1)
    bucket.client.put_object(Bucket=bucket.name, Key="a.csv", Body=b"a\n1\n")
    cluster.query(f"CREATE CREDENTIAL keys WITH ({KEYS})")
    cluster.query(f"CREATE LOCATION absent 's3://no-such-bucket' WITH (endpoint = '{bucket.url}', credential = keys)")
    cluster.query("CREATE LOCATION dead 's3://dead' WITH (endpoint = 'http://127.0.0.1:1', credential = keys)")
    root = allow(cluster, bucket, "access_key_id = 'test', secret_access_key = 'wrong'")
    for url, complaint in [("s3://no-such-bucket/a/*", "(?i)bucket does not exist"), ("s3://dead/a.csv", "s3://dead.*refused"),
                           (f"{root}/*.csv", "credentials")]:
        with pytest.raises(psycopg.Error, match=complaint):
            cluster.query(f"SELECT * FROM '{url}'")
    allow(cluster, bucket, "credential = keys")
    with pytest.raises(psycopg.errors.UndefinedTable, match="no files match"):
        cluster.query(f"SELECT * FROM '{root}/*.parquet'")
    with pytest.raises(psycopg.errors.DependentObjectsStillExist):
        cluster.query("DROP CREDENTIAL keys")
    assert cluster.value(f"SELECT a FROM '{root}/a.csv'") == 1


@pytest.mark.parametrize("change", ["replaced", "deleted"])
def test_a_file_that_changes_under_a_query_fails_it(start_cluster, bucket, change):
    def put(value):
        output = io.BytesIO()
        pq.write_table(pa.table({"n": [value] * 10}), output)
        bucket.client.put_object(Bucket=bucket.name, Key="data/0.parquet", Body=output.getvalue())

    cluster = start_cluster(workers=1)
    query = f"SELECT sum(n) FROM '{allow(cluster, bucket)}/data'"
    put(1)
    cluster.workers[0].pause()
    with ThreadPoolExecutor(1) as threads:
        answer = threads.submit(cluster.value, query)
        wait_until(lambda: cluster.value("SELECT count(*) FROM system.stages"), "the query to be planned")
        put(2) if change == "replaced" else bucket.client.delete_object(Bucket=bucket.name, Key="data/0.parquet")
        cluster.workers[0].resume()
        with pytest.raises(psycopg.errors.DataCorrupted, match="0.parquet (changed|is missing)"):
            answer.result()
    for value in [3, 4]:
        put(value)
        assert cluster.value(query) == 10 * value


def test_a_local_file_that_is_replaced_with_its_date_kept_is_read_anew(cluster, folder):
    """As `cp -p` does from a tree whose files all have one date, as those of archives and images often do."""
    for value in 111, 222:
        write(folder / "next.parquet", {"v": [value]})
        os.utime(folder / "next.parquet", (1_700_000_000, 1_700_000_000))
        live = shutil.copy2(folder / "next.parquet", folder / "live.parquet")
        for _ in range(4):
            assert cluster.query(f"SELECT v FROM '{live}' WHERE v = {value}") == [(value,)]


def test_a_declared_timestamptz_is_read_in_any_time_zone(cluster, folder):
    write(folder / "a.csv", "at\n2024-01-01 10:00:00+00\n")
    with cluster.connect() as connection:
        connection.execute("SET TimeZone = 'Europe/Berlin'")
        read = f"SELECT at::text FROM read_csv('{folder}/a.csv', columns => 'at timestamptz')"
        assert connection.execute(read).fetchall() == [("2024-01-01 11:00:00+01",)]


def test_a_declared_timestamptz_without_an_offset_is_in_the_sessions_time_zone(cluster, folder):
    write(folder / "a.csv", 'at,times\n2024-07-01 10:00:00,"{2024-01-01 10:00}"\n')
    write(folder / "a.json", '{"at": "2024-07-01 10:00:00", "times": ["2024-01-01 10:00"]}\n')
    with cluster.connect() as connection:
        for zone, summer, winter in ("Europe/Berlin", "+02", "+01"), ("UTC", "+00", "+00"):
            connection.execute(f"SET TimeZone = '{zone}'")
            for file in "a.csv", "a.json":
                read = f"SELECT at::text, times[1]::text FROM read_files('{folder}/{file}', columns => 'at timestamptz, times timestamptz[]')"
                assert connection.execute(f"{read} WHERE at = '2024-07-01 10:00'").fetchall() == [
                    (f"2024-07-01 10:00:00{summer}", f"2024-01-01 10:00:00{winter}")]


def test_exports_are_read_back_by_us_and_by_duckdb(cluster, folder):
    query = "SELECT order_id, tracking_ref || ',\"' AS ref, ordered_at, service_level FROM orders"
    expected = cluster.query(f"{query} ORDER BY order_id")
    with cluster.connect() as connection:
        connection.execute("SET crossdock.task_bytes = 200000")
        for name, options, files in [("one.parquet", "", ""), ("one.csv.gz", "", ""), ("parts", "(FORMAT csv, COMPRESSION zstd)", "/*.csv.zst"),
                                     ("hive", "(PARTITION_BY (service_level))", "/*/*.parquet")]:
            done = connection.execute(f"COPY ({query} ORDER BY order_id) TO '{folder}/{name}' {options}")
            assert done.statusmessage == f"COPY {len(expected)}"
            assert cluster.query(f"SELECT * FROM '{folder}/{name}' ORDER BY order_id") == expected
            order = "ORDER BY order_id" if name == "hive" else ""
            assert duckdb.sql(f"FROM '{folder}/{name}{files}' {order}").fetchall() == expected
    assert len(list((folder / "parts").iterdir())) > 2
    with pytest.raises(psycopg.errors.DuplicateTable, match="not empty"):
        cluster.query(f"COPY orders TO '{folder}/parts'")
    cluster.query(f"COPY (SELECT 1 AS n WHERE false) TO '{folder}/empty.parquet'")
    assert pq.read_table(folder / "empty.parquet").column_names == ["n"]
    cluster.query(f"COPY (SELECT '{'1' * 32}'::uuid AS id) TO '{folder}/id.json'")
    assert json.loads((folder / "id.json").read_text()) == {"id": "11111111-1111-1111-1111-111111111111"}
    wait_until(lambda: not paths_under(folder, "_temporary*"), "the attempts' own files to be deleted")


def test_an_export_shows_only_the_winners_files_and_a_failed_one_shows_none(start_cluster, bucket):
    cluster = start_cluster()
    root = allow(cluster, bucket)
    bucket.set(median_ms=150)
    with cluster.connect() as connection, ThreadPoolExecutor(1) as threads:
        connection.execute("SET crossdock.task_bytes = 20000")
        export = threads.submit(connection.execute, f"COPY (SELECT i FROM generate_series(1, 200000) g(i)) TO '{root}/out'")
        wait_until(lambda: len(bucket.keys("out")) > 4, "some files to be written")
        cluster.workers[0].kill(wipe_disk=True)
        export.result()
        assert cluster.value("SELECT count(*) FROM system.tasks WHERE state = 'lost'") > 0
        bucket.set(median_ms=1)
        assert cluster.query(f"SELECT count(*), count(DISTINCT i) FROM '{root}/out'") == [(200000, 200000)]
        with pytest.raises(psycopg.errors.DivisionByZero):
            connection.execute(f"COPY (SELECT 1 / (200000 - i) AS n FROM generate_series(1, 200000) g(i)) TO '{root}/failed'")
    wait_until(lambda: all(key.startswith("out/part-") for key in bucket.keys()), "the other attempts' files to be deleted")


@pytest.mark.parametrize("kind, content", [
    ("parquet", {"code": ["ab "], "loose": ["ab "], "note": ["ab "]}), ("csv", 'code,loose,note\n"ab ","ab ","ab "\n'),
    ("json", '{"code": "ab ", "loose": "ab ", "note": "ab "}\n')])
def test_padding_does_not_count_in_a_column_of_files_that_is_declared_as_char(cluster, folder, kind, content):
    write(folder / f"country=DE%20/codes.{kind}", content)
    cluster.query(f"CREATE EXTERNAL TABLE padded_{kind} (code char(4), loose bpchar, note varchar, country char(3)) LOCATION '{folder}'")
    found = cluster.query(f"SELECT * FROM padded_{kind} WHERE code = 'ab' AND loose = 'ab' AND note = code AND country = 'DE'")
    assert found == [("ab  ", "ab ", "ab ", "DE ")]
    cluster.query(f"DROP TABLE padded_{kind}")


def test_a_value_that_does_not_fit_fails_no_query_that_excludes_its_row(start_cluster, bucket):
    output = io.BytesIO()
    pq.write_table(pa.table({"k": range(6), "v": [0, 1, 2, 3, 4, 1 << 40]}), output)
    bucket.client.put_object(Bucket=bucket.name, Key="data/0.parquet", Body=output.getvalue())
    cluster = start_cluster(workers=1, reuse=True)
    cluster.query(f"CREATE EXTERNAL TABLE x (k int, v int) LOCATION '{allow(cluster, bucket)}/data'")
    assert [cluster.value(f"SELECT sum(v) FROM x WHERE k = {k}") for k in range(5)] == list(range(5))
