"""json, jsonb, uuid, structs and maps in stored tables and on the wire, the search path, and ASOF JOIN at size.

What their operators and functions give is held by the files in crates/sql/tests/logic.
"""
import json
import uuid

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from psycopg.types.json import Jsonb

from harness import Reference, check_answer
from harness.clients import flight
from harness.forgery import forge
from lake.files import catalog_of

KEY = uuid.UUID("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11")


@pytest.mark.parametrize("binary", [False, True])
def test_a_table_keeps_json_and_uuids_as_their_own_types(cluster, binary):
    table = f"documents_{binary}"
    with cluster.connect() as connection:
        run = lambda sql, *values: connection.execute(sql.replace("@", table), values, binary=binary)
        run("CREATE TABLE @ (id uuid, doc jsonb, tags jsonb[])")
        run("ALTER TABLE @ ADD COLUMN raw json ")
        run("INSERT INTO @ VALUES (%s, %s, ARRAY['1'::jsonb], '{\"b\":1,  \"a\":2}')", KEY, Jsonb({"b": 1, "a": [2]}))
        run("INSERT INTO @ (id, doc) SELECT gen_random_uuid(), jsonb_build_object('n', order_id) FROM orders")
        with connection.cursor().copy(f"COPY {table} (doc) FROM STDIN") as copy:
            copy.write('{"z":1,"y":2}\n')
        with pytest.raises(psycopg.errors.InvalidTextRepresentation):
            run("INSERT INTO @ (doc) VALUES ('{broken')")

        assert run("SELECT id, doc, tags, doc::text, raw::text FROM @ WHERE id = %s", KEY).fetchall() == [
            (KEY, {"a": [2], "b": 1}, [1], '{"a": [2], "b": 1}', '{"b":1,  "a":2}')]
        assert run("SELECT doc::text FROM @ WHERE id IS NULL").fetchall() == [('{"y": 2, "z": 1}',)]
        assert run("SELECT count(DISTINCT a.id), count(DISTINCT b.doc) FROM @ a JOIN @ b USING (id)").fetchone() == (60_001, 60_001)
        run("CREATE TABLE @_copy AS SELECT * FROM @")
        assert [row[:2] for row in run("DESCRIBE @_copy")] == [("id", "uuid"), ("doc", "jsonb"), ("tags", "jsonb[]"), ("raw", "json")]
        # A condition on a uuid reaches the scan, which can then skip files.
        plan = "\n".join(line for line, in run(f"EXPLAIN SELECT 1 FROM @ WHERE id = '{KEY}'"))
        assert "extension" not in plan and "Filter" not in plan, plan
        run("DROP TABLE @, @_copy")


def test_rows_with_json_and_uuids_are_changed_and_compacted(cluster):
    cluster.query("CREATE TABLE changed (id uuid DEFAULT gen_random_uuid(), doc jsonb DEFAULT '{}', at timestamp(0) DEFAULT now())")
    cluster.query(f"INSERT INTO changed (id) VALUES ('{KEY}'); INSERT INTO changed (doc) VALUES ('[1]'), ('2')")
    cluster.query(f"""UPDATE changed SET doc = doc || '{{"b":1,"a":2}}', at = '2020-01-01 10:00:00.6' WHERE id = '{KEY}'""")
    cluster.query("DELETE FROM changed WHERE doc = '2.0'")
    cluster.query(f"""MERGE INTO changed c USING (VALUES ('{KEY}'::uuid), (gen_random_uuid())) s (id) ON c.id = s.id
                      WHEN MATCHED THEN UPDATE SET doc = doc - 'b' WHEN NOT MATCHED THEN INSERT (id, doc) VALUES (s.id, '[ 3 ]')""")
    cluster.query("OPTIMIZE changed; CREATE MATERIALIZED VIEW kept AS SELECT * FROM changed; REFRESH MATERIALIZED VIEW kept")
    assert cluster.query("SELECT doc FROM kept ORDER BY doc") == [([1],), ([3],), ({"a": 2},)]
    assert cluster.query("SELECT id, at::text FROM kept WHERE doc ? 'a'") == [(KEY, "2020-01-01 10:00:01")]
    cluster.query("CREATE OR REPLACE TABLE changed AS SELECT doc::text AS id, id::text AS doc, id AS at FROM kept")
    assert [row[1] for row in cluster.query("DESCRIBE changed")] == ["text", "text", "uuid"]
    cluster.query("DROP MATERIALIZED VIEW kept; DROP TABLE changed")


def test_a_view_that_names_its_columns_never_shows_others(cluster):
    cluster.query("CREATE TABLE shifting AS SELECT 1 AS a, 2 AS b; CREATE VIEW shifted (p, q) AS SELECT * FROM shifting")
    cluster.query("ALTER TABLE shifting ADD COLUMN c integer")
    assert cluster.query("SELECT * FROM shifted") == [(1, 2)]
    cluster.query("ALTER TABLE shifting DROP COLUMN a")
    with pytest.raises(psycopg.errors.UndefinedColumn):
        cluster.query("SELECT * FROM shifted")
    cluster.query("DROP VIEW shifted; DROP TABLE shifting")


def test_a_column_of_times_rounds_to_its_precision(cluster):
    cluster.query("CREATE TABLE rounded (a timestamp(0), b timestamptz(3)) PARTITION BY (day(a))")
    cluster.query("ALTER TABLE rounded ADD COLUMN c time(1)")
    cluster.query("INSERT INTO rounded VALUES ('2020-01-01 23:59:59.7', '2020-01-01 00:00:00.12351+00', '10:00:00.26')")
    assert cluster.query("SELECT a::text, b::text, c::text FROM rounded WHERE a >= '2020-01-02'") == [
        ("2020-01-02 00:00:00", "2020-01-01 00:00:00.124+00", "10:00:00.3")]
    assert "b timestamp(3) with time zone" in cluster.value("SHOW CREATE TABLE rounded")
    cluster.query("DROP TABLE rounded")


def test_structs_and_maps_are_stored_and_read(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE nested (address STRUCT(city text, zip integer), stock MAP(text, integer))")
        connection.execute("INSERT INTO nested VALUES (ROW('Kiel', 24103), map(ARRAY['a'], ARRAY[1])), (NULL, NULL)")
        connection.execute("INSERT INTO nested SELECT {city: 'Bonn', zip: 53111}, stock FROM nested WHERE stock['a'] = 1")
        assert connection.execute("SELECT address.city, stock['a'], address FROM nested ORDER BY 1").fetchall() == [
            ("Bonn", 1, '{"city":"Bonn","zip":53111}'), ("Kiel", 1, '{"city":"Kiel","zip":24103}'), (None, None, None)]
        connection.execute("DROP TABLE nested")


def test_one_field_of_a_struct_is_read_without_the_rest(cluster):
    def read(value):
        sql = f"SELECT max({value}) AS of_a_struct FROM wide_struct"
        answer = cluster.value(sql)
        return answer, cluster.value("SELECT sum(t.input_bytes) FROM system.tasks t JOIN system.queries q USING (query_id) WHERE q.sql = %s", [sql])

    cluster.query("CREATE TABLE wide_struct AS SELECT CASE WHEN n > 1 THEN {wide: {a: md5(n::text), b: [n]}, n: n % 7} END AS s "
                  "FROM generate_series(1, 100000) n")
    narrow, narrow_bytes = read("s.n")
    wide, wide_bytes = read("length(s.wide.a) + s.n")
    assert (narrow, wide) == (6, 38) and narrow_bytes * 10 < wide_bytes
    assert cluster.query("SELECT count(s), count(s.n), min(s.wide.b[1]) FROM wide_struct WHERE s.n < 9") == [(99_999, 99_999, 2)]
    cluster.query("DROP TABLE wide_struct")


def test_names_are_looked_for_along_the_search_path(cluster):
    cluster.query('CREATE SCHEMA "North"; CREATE SCHEMA south; CREATE TABLE south.place AS SELECT 1 AS n')
    with cluster.connect(options="-c search_path=south") as connection:
        row = lambda sql, *values: connection.execute(sql, values).fetchone()
        assert row("SELECT n, current_schema(), 'place'::regclass::text FROM place") == (1, "south", "place")
        with pytest.raises(psycopg.errors.UndefinedTable):
            row("SELECT 1 FROM orders")
        connection.execute('SET search_path = nowhere, "North", south, public')
        assert row("SHOW search_path") == ('nowhere, "North", south, public',)
        assert row("SELECT current_schemas(true)") == (["pg_catalog", "North", "south", "public"],)
        connection.execute("CREATE VIEW seen AS WITH w AS (SELECT 'é', n FROM place) SELECT - -n AS n FROM w")
        connection.execute("CREATE TABLE place AS SELECT 2 AS n; INSERT INTO place SELECT count(*) FROM orders")
        assert row("SELECT sum(n), min(south.place.n) FROM (SELECT sum(n) AS m FROM place) t, south.place WHERE m = 60002") == (1, 1)
        # A view reads what its names meant when it was made.
        assert row("SELECT n FROM seen") == (1,) and cluster.value('SELECT n FROM "North".seen') == 1
        assert row("SELECT set_config('search_path', %s, false), set_config('TimeZone', 'Asia/Tokyo', true)", "south") == ("south", "Asia/Tokyo")
        assert row("SELECT n, current_setting('TimeZone') FROM place") == (1, "UTC")
        connection.execute('DROP SCHEMA "North" CASCADE; DROP SCHEMA south CASCADE')


def test_an_as_of_join_is_divided_and_spills(start_cluster, large_harrowgate):
    cluster = start_cluster(workers=2, memory_mib=256)
    cluster.load("events", large_harrowgate / "events")
    cluster.load("sensor_readings", large_harrowgate / "sensor_readings")
    # One key holds 15% of the events. Readings that tie are made equal, since either may be chosen.
    sql = """SELECT e.event_type, count(*), count(r.read_at), sum(r.number), max(r.read_at) FROM events e
             ASOF LEFT JOIN (SELECT order_id, read_at, extract(minute FROM read_at)::bigint AS number FROM sensor_readings) r
             ON r.order_id = e.order_id AND e.occurred_at >= r.read_at GROUP BY 1"""
    check_answer(Reference(large_harrowgate), sql, cluster.query(sql))
    assert cluster.value("SELECT sum(spilled_bytes) FROM system.tasks") > 0
    plan = "\n".join(line for line, in cluster.query("EXPLAIN " + sql.replace("GROUP", "WHERE e.event_type = 'lost' GROUP")))
    assert any("events" in line and "'lost'" in line for line in plan.splitlines()), plan


def test_trailing_spaces_do_not_count_in_a_char_column(cluster):
    """A dump from PostgreSQL has such values padded."""
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE padded_codes (code char(3), name text)")
        with connection.cursor().copy("COPY padded_codes FROM STDIN") as copy:
            copy.write("DE \tDE \n")
        connection.execute("INSERT INTO padded_codes VALUES ('DE', 'DE')")
        for condition, count in [("code = 'DE'", 2), ("code = 'DE '", 2), ("code IN ('FR ', 'DE ')", 2), ("name = 'DE'", 1),
                                 ("(SELECT code) = 'DE '", 2), ("code LIKE 'DE_'", 2), ("code = name::varchar", 2),
                                 ("code::text LIKE 'DE'", 2), ("code::varchar ILIKE '_e'", 2), ("code::text = 'DE '", 0)]:
            assert connection.execute(f"SELECT count(*) FROM padded_codes WHERE {condition}").fetchone() == (count,), condition


def test_a_copy_of_a_char_column_ignores_padding_unless_it_was_cast_to_text(cluster):
    cluster.query("CREATE TABLE copied_codes AS SELECT code, code::text AS name FROM (SELECT 'DE '::char(3) AS code) codes")
    assert cluster.query("SELECT code = 'DE ', name = 'DE ' FROM copied_codes") == [(True, False)]
    cluster.query("CREATE TABLE recopied_codes AS SELECT * FROM copied_codes")
    cluster.query("INSERT INTO recopied_codes VALUES ('FR ', 'FR ')")
    assert cluster.query("SELECT length(code), length(name) FROM recopied_codes ORDER BY code") == [(2, 2), (2, 3)]


@pytest.mark.parametrize("kind", ["TABLE", "MATERIALIZED VIEW"])
def test_a_copy_of_mixed_chars_keeps_their_padding_and_ignores_it(cluster, kind):
    name = f"mixed_codes_{len(kind)}"
    cluster.query(f"""CREATE {kind} {name} AS SELECT code, 'DE '::varchar AS label
                      FROM (SELECT 'DE'::char(3) AS code UNION ALL SELECT 'none' UNION ALL SELECT 'DE') codes""")
    assert cluster.query(f"SELECT code FROM {name} WHERE code = 'DE  ' AND code = label ORDER BY octet_length(code)") == [("DE",), ("DE ",)]
    assert cluster.value(f"SELECT count(DISTINCT code) FROM {name}") == 2


def test_only_a_varchar_column_loses_its_trailing_spaces_beside_a_char(cluster):
    cluster.query("CREATE TABLE three_strings (code char(3), label varchar(5), name text, codes char(3)[])")
    cluster.query("""INSERT INTO three_strings VALUES ('DE', 'DE ', 'DE ', '{"DE  ", F}')""")
    compared = "SELECT code = label, code = name, code = label::text, code = ANY (codes) FROM three_strings"
    assert cluster.query(compared) == [(True, False, False, True)]
    assert cluster.query("SELECT code, codes FROM three_strings") == [("DE ", ["DE ", "F  "])]
    assert cluster.value("SELECT count(*) FROM three_strings WHERE code = %s AND code = ANY (%s)", ["DE ", ["DE "]]) == 1
    assert cluster.query("SELECT name, label FROM three_strings WHERE code = 'DE' GROUP BY name::text, label::text") == [("DE ", "DE ")]
    cluster.query("ALTER TABLE three_strings ALTER COLUMN label TYPE text")
    cluster.query("ALTER TABLE three_strings ALTER COLUMN name TYPE varchar(9)")
    assert cluster.query(compared) == [(False, True, False, True)]


def test_padding_that_another_program_stored_counts_for_nothing(cluster):
    cluster.query("CREATE TABLE shared_codes (code char(3)); INSERT INTO shared_codes VALUES ('DE')")
    catalog_of(cluster).load_table("public.shared_codes").append(pa.table({"code": ["DE ", "FR "]}))
    assert cluster.query("SELECT code, count(*) FROM shared_codes WHERE code IN ('DE', 'FR') GROUP BY code ORDER BY code") == [("DE ", 2), ("FR ", 1)]
    cluster.query("DELETE FROM shared_codes WHERE code = 'DE'")
    assert cluster.query("SELECT code || '|' FROM shared_codes") == [("FR|",)]


@pytest.mark.parametrize("kind", ["TABLE", "MATERIALIZED VIEW"])
def test_a_copy_keeps_the_chars_in_arrays_and_rows(cluster, kind):
    name = f"nested_chars_{len(kind)}"
    cluster.query(f"CREATE {kind} {name} AS SELECT '{{a}}'::char(2)[] AS codes, ROW('b'::char(2), 1) AS pair")
    assert cluster.query(f"SELECT codes, codes[1] = 'a  ', pair::text FROM {name}") == [(["a "], True, '("b ",1)')]
    assert catalog_of(cluster).load_table(f"public.{name}").scan().to_arrow()["codes"].to_pylist() == [["a"]]


def test_a_bpchar_column_does_not_become_text_with_its_padding(cluster):
    cluster.query("CREATE TABLE blank_padded AS SELECT 'a '::bpchar AS code")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="cannot be changed"):
        cluster.query("ALTER TABLE blank_padded ALTER code TYPE text")


@pytest.mark.parametrize("condition, oid", [("'ab'::char(4) = ANY(ARRAY[$1])", 1043), ("'ab'::varchar = $1", 1042), ("'ab'::text = $1", 1042)])
def test_padding_does_not_count_in_a_parameter_that_is_a_char_or_meets_one(cluster, condition, oid):
    with cluster.connect() as connection:
        assert connection.pgconn.exec_params(f"SELECT {condition}".encode(), [b"ab "], [oid]).get_value(0, 0) == b"t"


def test_a_char_column_is_planned_as_text_is(cluster):
    def plan(name, kind):
        cluster.query(f"CREATE TABLE {name} (code {kind}, flag {kind})")
        cluster.query(f"INSERT INTO {name} VALUES ('a', 'b')")
        rows = cluster.query(f"""EXPLAIN SELECT count(*), length(max(b.flag)) FROM {name} a JOIN {name} b USING (code)
                                 WHERE a.flag IN ('x', 'y') AND b.flag LIKE 'z%' AND b.code IS NOT NULL GROUP BY a.flag""")
        return [line.replace(name, "t") for line, in rows]

    assert plan("planned_char", "char(3)") == plan("planned_text", "text")


def test_a_stored_struct_whose_members_are_numbered_is_not_taken_for_a_row(cluster, tmp_path):
    pq.write_table(pa.table({"pair": [{"c0": 1, "c1": 2}]}), tmp_path / "pairs.parquet")
    cluster.load("pairs_named_as_rows", tmp_path)
    assert cluster.query("SELECT to_json(pair)::text, (pair).c1, pair = (1, 2) FROM pairs_named_as_rows") == [('{"c0":1,"c1":2}', 2, True)]


def test_a_numbered_struct_is_no_row_however_its_column_was_made(cluster):
    pair, catalog = pa.struct({"c0": pa.int32(), "c1": pa.int32()}), catalog_of(cluster)
    table = catalog.create_table("public.numbered", pa.schema({"created": pair}))
    table.update_schema().union_by_name(pa.schema({"evolved": pair})).commit()
    cluster.query("INSERT INTO numbered VALUES ((1, 2), (3, 4))")
    assert cluster.query("SELECT (created).c0, (evolved).c0 FROM numbered") == [(1, 3)]


def test_a_row_that_an_earlier_version_stored_is_still_a_row(start_cluster):
    """It named the members `c0` and `c1`, and marked no struct as being more than that."""
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 1 AS id, {'c0': 1, 'c1': 'a'} AS pair, ARRAY[{'c0': {'c0': 2}}] AS nested")
    cluster.coordinator.kill()
    for path in (cluster.stores[0].dir / "objects/tables").rglob("*.json"):
        metadata = json.loads(path.read_text())
        del metadata["crossdock-crc32"]
        metadata["properties"] = {key: value for key, value in metadata["properties"].items() if "numbered-struct" not in key}
        forge(path, json.dumps(metadata).encode())
    table = catalog_of(cluster.restore()).load_table("public.t")
    table.update_schema().union_by_name(pa.schema({"new": pa.struct({"c0": pa.int32()})})).commit()
    cluster.query("ALTER TABLE t RENAME pair TO renamed; ALTER TABLE t RENAME renamed TO pair")
    cluster.query("INSERT INTO t VALUES (2, (3, 'b'), NULL, ROW(4)); UPDATE t SET id = id + 1")
    assert cluster.query("SELECT pair::text, (pair).f1, nested::text, (new).c0 FROM t ORDER BY id") == [
        ("(1,a)", 1, '{"(\\"(2)\\")"}', None), ("(3,b)", 3, None, 4)]


def test_flight_numbers_the_members_of_a_row(cluster):
    with flight(cluster) as connection, connection.cursor() as cursor:
        cursor.execute("SELECT ROW(1, ROW('a')) AS pair")
        assert cursor.fetch_arrow_table()["pair"].to_pylist() == [{"c0": 1, "c1": {"c0": "a"}}]


@pytest.mark.parametrize("zone, shown, formatted", [
    ("'gmt'", "GMT", "GMT +00"), ("'Etc/UTC'", "Etc/UTC", "UTC +00"), ("'utc+3'", "UTC+3", "UTC -03"), ("'+03:30'", "+03:30", " -03:30"),
    ("0", "<+00>-00", "+00 +00"), ("-3.5", "<-03:30>+03:30", "-03:30 -03:30"), ("'<+03>-3'", "<+03>-3", "+03 +03")])
def test_a_fixed_zone_keeps_its_name(cluster, zone, shown, formatted):
    with cluster.connect() as connection:
        connection.execute(f"SET TIME ZONE {zone}")
        assert connection.execute("SELECT current_setting('TimeZone'), to_char(now(), 'TZ OF')").fetchone() == (shown, formatted)


def test_a_cast_to_name_cuts_unless_the_catalog_is_searched(cluster):
    name = "long_" * 15
    cluster.query(f"CREATE TABLE {name} AS SELECT 1 AS id")
    assert cluster.query(f"SELECT '{name}'::name, (-1)::oid") == [(name[:63], 2**32 - 1)]
    assert cluster.value(f"SELECT count(*) FROM pg_class WHERE relname = '{name}'::name AND relname = ANY('{{{name}}}'::name[])") == 1


@pytest.mark.parametrize("zone", ["Europe/Berlin", "America/New_York"])
def test_an_age_is_the_same_between_moments_of_any_two_types(cluster, zone):
    kinds = ["timestamp", "timestamptz"]
    with cluster.connect() as connection:
        connection.execute(f"SET TimeZone = '{zone}'")
        for later, earlier in [(later, earlier) for later in kinds for earlier in [*kinds, "date"]]:
            ages = f"SELECT age(a, b)::text, age(b, a)::text FROM (SELECT {later} '2024-05-10 00:10', {earlier} '2024-05-10') AS t(a, b)"
            assert connection.execute(ages).fetchone() == ("00:10:00", "-00:10:00"), (later, earlier)
