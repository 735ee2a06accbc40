"""Once a column of another program's file has been read whole, queries skip by the bounds that it really has."""
import math
from datetime import datetime
from random import Random

import psycopg
import pyarrow as pa
import pytest
from harness import Running, wait_until
from harness.clients import new_user
from harness.exchange import SMALL_TASKS
from harness.failover import GROUPED, adopted_tasks, crash_half_done
from lake.files import append_unchecked, write
from lake.footers import FALSE_FOOTERS, parquet
from lake.measurements import restart_coordinator, rows_read, stored_objects, wait_until_stored
from test_exports import parquet_of, place  # noqa: F401

FILES, FILE_ROWS, GROUP_ROWS = 10, 2000, 500
ROWS = FILES * FILE_ROWS
MANIFESTS = 70
# A row group, and the few rows that later stages take in.
ONE_GROUP = GROUP_ROWS + 50


@pytest.fixture
def own(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    cluster = start_cluster(workers=1)
    cluster.query(f"CREATE LOCATION files '{tmp_path}'")
    return cluster


def events(number, rows=FILE_ROWS):
    ids = range(number * rows, (number + 1) * rows)
    return pa.table({"id": pa.array(ids, pa.int64()), "ref": [f"ref-{n:06}" for n in ids], "odd": [n % 2 or None for n in ids]})


def write_events(folder, numbers=range(FILES)):
    for number in numbers:
        write(folder / f"events/{number:04}.parquet", events(number), row_group_size=GROUP_ROWS)
    return f"'{folder}/events'"


def lookup(source, n):
    return f"SELECT ref FROM {source} WHERE id = {n}", [(f"ref-{n:06}",)]


def test_a_second_lookup_reads_one_row_group_even_under_a_new_coordinator(own, tmp_path):
    source = write_events(tmp_path)
    assert rows_read(own, *lookup(source, 7)) >= ROWS
    assert rows_read(own, *lookup(source, 12_345)) <= ONE_GROUP
    assert rows_read(own, f"SELECT id FROM {source} WHERE ref = 'ref-000008'", [(8,)]) >= ROWS
    wait_until_stored(own, b"ref-019999")
    restart_coordinator(own)
    assert rows_read(own, f"SELECT id FROM '{tmp_path}/events/*.parquet' WHERE ref = 'ref-004321'", [(4321,)]) <= ONE_GROUP


def test_measurements_serve_counts_extremes_first_rows_and_joins(own, tmp_path):
    source = write_events(tmp_path)
    write(tmp_path / "events/empty.parquet", events(0).slice(0, 0))
    with own.connect() as connection:
        notices = []
        connection.add_notice_handler(notices.append)
        connection.execute(f"ANALYZE {source}")
        assert not notices
    for sql, expected, groups in [
        (f"SELECT count(*) FROM {source}", [(ROWS,)], 0),
        (f"SELECT count(*), count(odd), min(odd), max(ref) FROM {source}", [(ROWS, ROWS // 2, 1, "ref-019999")], 2),
        (f"SELECT count(*) FROM {source} WHERE id >= 777", [(ROWS - 777,)], 1),
        (f"SELECT id FROM {source} ORDER BY ref DESC LIMIT 2", [(ROWS - 1,), (ROWS - 2,)], 1),
        (f"SELECT count(*) FROM {source} JOIN generate_series(5001, 5010) s(id) USING (id)", [(10,)], 1),
        (f"SELECT count(*) FROM {source} WHERE id IS NULL", [(0,)], 0),
    ]:
        assert rows_read(own, sql, expected) <= groups * GROUP_ROWS + 50, sql


@pytest.mark.parametrize("kind", FALSE_FOOTERS)
def test_what_is_remembered_is_the_values_and_not_the_footer(lake_of_files, tmp_path, kind):
    values, change, passed_by_the_others = FALSE_FOOTERS[kind]
    write(tmp_path / "false.parquet", parquet(values, change))
    for _ in range(2):
        assert lake_of_files.value(f"SELECT count(*) FROM '{tmp_path}' WHERE NOT ({passed_by_the_others})") == 1


@pytest.fixture
def lake_of_files(cluster, tmp_path):
    cluster.query(f"CREATE LOCATION \"{tmp_path.name}\" '{tmp_path}'")
    yield cluster
    cluster.query(f'DROP LOCATION "{tmp_path.name}"')


def test_nans_long_strings_and_time_zones_are_never_skipped(lake_of_files, tmp_path):
    long = "é" * 100
    write(tmp_path / "a.parquet", {"x": [1.0, math.nan], "s": [long + "a", long + "z"], "t": [datetime(2024, 1, 1, 12)] * 2})
    write(tmp_path / "b.parquet", {"x": [-0.0, 5.0], "s": ["a", long + "m"], "t": [datetime(2024, 6, 1)] * 2})
    source = f"read_parquet('{tmp_path}', columns => 'x float8, s text, t timestamptz')"
    with lake_of_files.connect() as connection:
        for zone, hour in [("UTC", 12), ("Asia/Tokyo", 3)] * 2:
            connection.execute(f"SET TimeZone = '{zone}'")
            for condition in ["x > 1e300", "x = 'NaN'", "x = 0", f"s > '{long}y'", f"s = '{long}a'"]:
                assert connection.execute(f"SELECT count(*) FROM {source} WHERE {condition}").fetchall() == [(1,)], condition
            assert connection.execute(f"SELECT count(*) FROM {source} WHERE t = '2024-01-01 {hour}:00Z'").fetchall() == [(2,)]
            assert connection.execute(f"SELECT max(x)::text, max(s), count(*) FROM {source}").fetchall() == [("NaN", long + "z", 4)]


def test_a_replaced_file_meets_no_old_bounds_and_leaves_none(own, tmp_path):
    def replace(word):
        return write(tmp_path / "words/a.parquet", {"word": [word]}, compression="none").stat().st_size

    size = replace("first-secret")
    own.query(f"ANALYZE '{tmp_path}/words'")
    wait_until_stored(own, b"first-secret")
    assert replace("other-secret") == size
    assert own.query(f"SELECT * FROM '{tmp_path}/words' WHERE word = 'other-secret'") == [("other-secret",)]
    wait_until_stored(own, b"first-secret", is_stored=False)
    wait_until_stored(own, b"other-secret")
    own.query("DROP LOCATION files")
    wait_until(lambda: not stored_objects(own), "the location's measurements to be deleted")


def test_a_row_group_that_was_read_in_part_is_not_remembered(own, tmp_path):
    write(tmp_path / "one/a.parquet", {"id": range(300_000)})
    assert own.query(f"SELECT id FROM '{tmp_path}/one' WHERE id >= 0 LIMIT 1") == [(0,)]
    assert rows_read(own, f"SELECT id FROM '{tmp_path}/one' WHERE id = -1", []) >= 300_000
    assert rows_read(own, f"SELECT id FROM '{tmp_path}/one' WHERE id = -1", []) == 0


def test_a_value_that_cannot_be_read_fails_no_query_that_drops_its_row(own, tmp_path):
    write(tmp_path / "wide/a.parquet", {"id": [1, 2], "n": [5, 1 << 40]})
    source = f"read_parquet('{tmp_path}/wide', columns => 'id bigint, n int')"
    assert own.query(f"SELECT n FROM {source} WHERE id = 1 AND n > 0") == [(5,)]
    with pytest.raises(psycopg.Error, match="column \"n\""):
        own.query(f"SELECT n FROM {source} WHERE n > 10")


def test_damaged_and_swapped_objects_cost_only_time(own, tmp_path):
    source = write_events(tmp_path)

    def damage():
        for path in stored_objects(own):
            path.write_bytes(path.read_bytes().replace(b"ref-0", b"ref-9"))

    def swap():
        paths = stored_objects(own)
        assert len(paths) > 1
        for path, content in zip(paths, [path.read_bytes() for path in paths[1:] + paths[:1]]):
            path.write_bytes(content)

    for harm in damage, swap:
        own.query(f"ANALYZE {source}")
        restart_coordinator(own, harm)
        by_text = f"SELECT id FROM {source} WHERE ref = 'ref-004321'", [(4321,)]
        assert rows_read(own, *by_text) >= ROWS
        assert rows_read(own, *by_text) <= ONE_GROUP


def test_deleted_rows_count_in_the_bounds_but_in_no_answer_and_are_erased(own, tmp_path):
    own.load("people", write(tmp_path / "first.parquet", {"name": ["m"]}))
    own.query("ALTER TABLE people SET ('write.delete.mode' = 'merge-on-read')")
    append_unchecked(own, "people", {"name": [f"kept-{n}" for n in range(10)] + ["zz-secret"]})
    append_unchecked(own, "people", {"name": ["aa-stays"] * 100})
    before = own.value("SELECT max(version) FROM system.table_versions WHERE table_name = 'people'")
    own.query("DELETE FROM people WHERE name = 'zz-secret'")
    own.query("ANALYZE people")
    assert own.query("SELECT count(*), max(name) FROM people") == [(111, "m")]
    assert own.query("SELECT name FROM people ORDER BY name DESC LIMIT 1") == [("m",)]
    assert own.value(f"SELECT count(*) FROM people FOR VERSION AS OF {before} WHERE name > 'zz'") == 1
    wait_until_stored(own, b"zz-secret")
    own.query("CALL expire_versions(people, 1)")
    wait_until_stored(own, b"zz-secret", is_stored=False)
    wait_until_stored(own, b"aa-stays")
    own.query("DROP TABLE people")
    wait_until(lambda: not stored_objects(own), "the table's measurements to be deleted")


def test_an_attached_table_s_files_are_not_opened_and_its_former_files_are_forgotten(lake):
    table = lake.theirs.create_table("sales.events", events(0).schema)
    for number in range(4):
        table.append(events(number))
    cluster, opened = lake.cluster, set()
    cluster.query("ANALYZE lake.sales.events (id, ref)")
    wait_until_stored(cluster, b"ref-000000")
    table.delete(f"id < {FILE_ROWS}")
    restart_coordinator(cluster)
    cluster.workers[0].restart(wipe_disk=True)
    cluster.restore()
    lake.files.always(lambda request: ".parquet" in request.path, lambda request: opened.add(request.path) or request.forward())
    assert cluster.value("SELECT count(*) FROM lake.sales.events") == 3 * FILE_ROWS and not opened
    assert rows_read(cluster, *lookup("lake.sales.events", 4321)) < 2 * FILE_ROWS and len(opened) == 1
    wait_until_stored(cluster, b"ref-000000", is_stored=False)
    wait_until_stored(cluster, b"ref-002000")
    cluster.query("SELECT id FROM lake.sales.events WHERE ref = 'none'")
    table.append(events(4))
    cluster.query("SELECT count(*) FROM lake.sales.events")
    wait_until_stored(cluster, b"ref-009999")


def test_analyze_needs_the_right_to_read(own, tmp_path):
    own.query(f"CREATE EXTERNAL TABLE events LOCATION {write_events(tmp_path)}")
    login = new_user(own, "none")
    with own.connect(*login) as connection:
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("ANALYZE events")
        assert not stored_objects(own)
        own.query(f"GRANT SELECT ON events TO {login[0]}")
        connection.execute("ANALYZE events (id)")
    assert rows_read(own, *lookup("events", 7)) <= ONE_GROUP


def test_new_files_of_a_known_column_are_measured_in_the_background(own, tmp_path):
    source = write_events(tmp_path)
    own.query(f"SELECT id FROM {source} WHERE ref = 'ref-000008'")
    write_events(tmp_path, [FILES, FILES + 1])
    own.query(f"SELECT count(*) FROM {source}")
    wait_until_stored(own, b"ref-023999")
    assert rows_read(own, f"SELECT id FROM {source} WHERE ref = 'ref-000009'", [(9,)]) <= ONE_GROUP
    assert own.value("SELECT sum(input_rows) FROM system.queries WHERE sql LIKE 'ANALYZE /*%'") < 3 * FILE_ROWS


def test_a_query_that_read_much_in_vain_says_so(own, tmp_path):
    for number in range(6):
        ids = pa.array(range(number * 500_000, (number + 1) * 500_000))
        write(tmp_path / f"large/{number}.parquet", {"id": ids, "copy": ids}, compression="none", use_dictionary=False)
    notices = []
    with own.connect() as connection:
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        for n in 1, 2:
            assert connection.execute(f"SELECT id FROM '{tmp_path}/large' WHERE id = %s", [n]).fetchall() == [(n,)]
            assert len(notices) == 1 and "ANALYZE" in notices[0]
    for is_first in True, False:
        plan = own.query(f"EXPLAIN ANALYZE SELECT id FROM '{tmp_path}/large' WHERE copy = 1")
        assert any("statistics had not been checked" in line for line, in plan) == is_first


def test_a_query_is_adopted_though_its_own_tasks_have_measured_files_since(start_cluster, tmp_path):
    cluster = start_cluster(workers=3, cores=1)
    cluster.query(f"CREATE LOCATION files '{tmp_path}'")
    for number in range(60):
        # The filter passes no row of every other file, so a successor that planned afresh would leave out some.
        write(tmp_path / f"{number:02}.parquet", {"n": pa.arange(number * 100_000, (number + 1) * 100_000), "odd": pa.repeat(number % 2, 100_000)})
    sql = GROUPED.replace("150", "400").replace("FROM numbers", f"FROM '{tmp_path}' WHERE odd = 1")
    first = Running(cluster, sql, SMALL_TASKS)
    query = crash_half_done(cluster)
    with pytest.raises(psycopg.OperationalError):
        first.rows()
    assert rows_read(cluster, f"SELECT n FROM '{tmp_path}' WHERE odd = 2", []) < 6_000_000
    total = sum(sum(range(number * 100_000, (number + 1) * 100_000)) for number in range(1, 60, 2))
    assert cluster.query(f"RESUME QUERY '{query}'") == [(3_000_000, total)]
    assert adopted_tasks(cluster, query) >= 3


def test_manifests_that_were_summarized_are_not_read_again(lake):
    """Planning always samples the first and the last. There are more than it would otherwise read."""
    table = lake.theirs.create_table("sales.events", events(0).schema)
    with table.transaction() as change:
        for number in range(MANIFESTS):
            change.append(events(number, rows=10))
    lake.cluster.query("ANALYZE lake.sales.events (id)")
    restart_coordinator(lake.cluster)
    read = set()
    lake.files.always(lambda request: "-m0.avro" in request.path, lambda request: read.add(request.path) or request.forward())
    assert lake.cluster.query("EXPLAIN SELECT ref FROM lake.sales.events WHERE id = 123")
    assert lake.cluster.query("EXPLAIN SELECT max(id) FROM lake.sales.events")
    assert len(read) == 3
    assert lake.cluster.query("SELECT ref FROM lake.sales.events WHERE id IN (123, (SELECT max(id) FROM lake.sales.events)) ORDER BY 1") == [
        ("ref-000123",), (f"ref-{10 * MANIFESTS - 1:06}",)]


def test_a_new_coordinator_fetches_only_the_sampled_footers_that_have_changed(place):  # noqa: F811
    def put(number, name):
        # A tiny file is fetched whole, and its footer is not kept.
        place.put(f"events/{number:02}.parquet", parquet_of(**{name: [number], "filler": [Random(number).randbytes(150_000)]}))

    def columns_and_fetched_files():
        restart_coordinator(place.cluster)
        place.proxy.seen.clear()
        with place.cluster.connect() as connection:
            names = {column.name for column in connection.execute(f"SELECT * FROM '{place.url}/events/' WHERE false").description}
        return names, {path.rpartition("/")[2] for _, path, _ in place.proxy.seen if path.endswith(".parquet")}

    names = [f"column_{number:02}" for number in range(20)]
    for number, name in enumerate(names):
        put(number, name)
    assert len(columns_and_fetched_files()[1]) == 20
    for name in names:
        wait_until_stored(place.cluster, name.encode())
    assert columns_and_fetched_files() == ({*names, "filler"}, set())
    put(0, "column_xx")
    assert columns_and_fetched_files() == ({*names[1:], "column_xx", "filler"}, {"00.parquet"})
    wait_until_stored(place.cluster, b"column_00", is_stored=False)
