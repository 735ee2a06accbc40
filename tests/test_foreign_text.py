"""Other tools store `char(n)`, `jsonb` and `timetz` as plain strings, in their own spelling, and compare the bytes."""

import psycopg
import pyarrow as pa
import pytest
from pyiceberg.manifest import DataFileContent
from test_iceberg import catalog_of, commit_deletes, write_parquet


class Shared:
    """A table that both Crossdock and PyIceberg write. In SQL, `{t}` stands for its name."""

    def __init__(self, cluster, catalog, their_name, name):
        self.cluster, self.catalog, self.their_name, self.name = cluster, catalog, their_name, name

    def query(self, text):
        return self.cluster.query(text.replace("{t}", self.name))

    def theirs(self):
        return self.catalog.load_table(self.their_name)

    def append(self, **columns):
        self.theirs().append(pa.table(columns))

    def stored(self):
        return sorted(self.theirs().scan().to_arrow().to_pylist(), key=lambda row: row.pop("n"))


@pytest.fixture(params=["attached", "own"])
def shared(request, lake):
    if request.param == "attached":
        return Shared(lake.cluster, lake.theirs, "sales.t", "lake.sales.t")
    return Shared(lake.cluster, catalog_of(lake.cluster), "public.t", "t")


COLUMNS = "code char(3), doc jsonb, at timetz, codes char(3)[], n bigint"
FOREIGN = {"code": "DE ", "doc": '{"b":1,"a":2}', "at": "10:00+01", "codes": ["A  "]}
OURS = {"code": "DE", "doc": '{"a": 2, "b": 1}', "at": "10:00:00+01", "codes": ["A"]}
LITERALS = """'DE ', '{"b":1,"a":2}', '10:00+01', '{A}'"""


def fill(shared):
    shared.query(f"CREATE TABLE {{t}} ({COLUMNS})")
    for numbers in [1, 2], [3, 4]:
        shared.append(**{name: [value] * 2 for name, value in FOREIGN.items()}, n=numbers)


@pytest.mark.parametrize("move", [
    "OPTIMIZE {t} ORDER BY n",
    "UPDATE {t} SET n = n + 10 WHERE code = 'DE' AND doc ->> 'a' = '2'",
    "UPDATE {t} a SET n = a.n + 10 FROM (VALUES (1), (2)) v(k) WHERE a.n > k",
    "DELETE FROM {t} WHERE n = 1",
    "MERGE INTO {t} a USING (VALUES (1), (3)) v(k) ON a.n = k WHEN MATCHED THEN UPDATE SET n = k",
])
def test_a_row_that_only_moves_keeps_its_bytes(shared, move):
    fill(shared)
    read = "SELECT DISTINCT code || '|', doc::text, at::text, codes[1] || '|' FROM {t} WHERE code = 'DE'"
    expected = [("DE|", OURS["doc"], OURS["at"], "A|")]
    assert shared.query(read) == expected
    # The second time, the files are our own.
    for _ in range(2):
        shared.query(move)
        assert shared.stored() == [FOREIGN] * (3 if move.startswith("DELETE") else 4)
        assert shared.query(read) == expected
    theirs = shared.theirs()
    keys = write_parquet(theirs, "keys", {("code", 1): pa.array(["DE "])})
    commit_deletes(theirs, content=DataFileContent.EQUALITY_DELETES, equality_ids=[1], **keys)
    assert shared.query("SELECT n FROM {t}") == []


def test_only_the_values_that_a_clause_assigns_get_our_spelling(shared):
    fill(shared)
    shared.query(f"""MERGE INTO {{t}} a USING (VALUES (1), (2), (3), (5)) v(k) ON a.n = k
        WHEN MATCHED AND k = 1 THEN UPDATE SET (code, doc, at, codes) = ({LITERALS})
        WHEN MATCHED AND k = 2 THEN UPDATE SET n = k
        WHEN MATCHED THEN UPDATE SET code = code, doc = doc, at = at, codes = codes
        WHEN NOT MATCHED THEN INSERT VALUES ({LITERALS}, k)""")
    assert shared.stored() == [OURS, FOREIGN, OURS, FOREIGN, OURS]


def test_the_row_that_an_update_sees_has_only_the_table_s_columns(shared):
    shared.query("CREATE TABLE {t} (code char(3), doc jsonb)")
    shared.query("INSERT INTO {t} VALUES ('USA', '1')")
    shared.query("UPDATE {t} a SET doc = to_jsonb(a)")
    assert shared.query("SELECT doc FROM {t}") == [({"code": "USA", "doc": 1},)]


def test_text_that_is_no_json_is_still_refused_after_it_has_moved(shared):
    shared.query("CREATE TABLE {t} (doc jsonb, n bigint)")
    shared.append(doc=["{"], n=[1])
    shared.query("UPDATE {t} SET n = 2")
    with pytest.raises(psycopg.Error, match="holds a value of another type"):
        shared.query("SELECT doc FROM {t}")


@pytest.mark.parametrize("move", ["SELECT 1", "OPTIMIZE {t} ORDER BY n"])
def test_an_overwrite_replaces_a_partition_in_every_spelling(shared, move):
    shared.query("CREATE TABLE {t} (k bigint, code char(3), n bigint) PARTITION BY (k, code)")
    shared.append(k=[None, None, 7, None], code=["DE ", "DE", "DE ", "FR "], n=[1, 2, 3, 4])
    shared.query(move)
    shared.query("INSERT OVERWRITE {t} VALUES (NULL, 'DE', 5)")
    assert shared.query("SELECT n FROM {t} ORDER BY n") == [(3,), (4,), (5,)]


@pytest.mark.parametrize("key", ["bucket(16, code)", "truncate(3, code)"])
def test_an_overwrite_is_refused_while_a_spelling_may_put_rows_into_another_partition(shared, key):
    shared.query("CREATE TABLE {t} (code char(3), n bigint)")
    shared.append(code=["DE "], n=[1])
    shared.query(f"ALTER TABLE {{t}} SET (partitioning = '{key}')")
    shared.query("OPTIMIZE {t}")
    overwrite = "INSERT OVERWRITE {t} SELECT code, n + 1 FROM {t}"
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="other partitions"):
        shared.query(overwrite)
    shared.query("UPDATE {t} SET code = code")
    shared.query(overwrite)
    assert shared.query("SELECT n FROM {t}") == [(2,)]


@pytest.mark.parametrize("new_type", ["varchar(2)", "varchar(9)", "text"])
def test_padding_stays_hidden_when_a_char_column_gets_another_type(shared, new_type):
    fill(shared)
    shared.query(f"ALTER TABLE {{t}} ALTER code TYPE {new_type}")
    shared.query(f"ALTER TABLE {{t}} ALTER codes TYPE {new_type}[]")
    assert shared.query("SELECT code, codes FROM {t}") == [("DE", ["A"])] * 4


@pytest.mark.parametrize("move", ["OPTIMIZE {t} ORDER BY n", "UPDATE {t} SET n = n + 10 WHERE n % 2 = 0", "DELETE FROM {t} WHERE n = 1"])
def test_text_inside_arrays_and_structs_is_read_in_our_spelling_and_keeps_its_bytes(shared, move):
    shared.query("""CREATE TABLE {t} AS SELECT ARRAY['1'::jsonb] AS docs,
                    (SELECT s FROM (SELECT '1'::jsonb AS doc, 'a'::char(3) AS code) s) AS parts, 0::bigint AS n LIMIT 0""")
    doc = {"$jsonb": FOREIGN["doc"]}
    row = {"docs": [doc, None], "parts": {"c0:doc": doc, "c1:code": {"$char(3)": "DE "}}}
    for numbers in [1, 2], [3, 4]:
        shared.theirs().append(pa.Table.from_pylist([row | {"n": n} for n in numbers], shared.theirs().schema().as_arrow()))
    read = f"""SELECT DISTINCT docs[1]::text, docs[2] FROM {{t}}
               WHERE docs[1] = '{FOREIGN["doc"]}' AND (parts).doc = docs[1] AND (parts).code = 'DE'"""
    for _ in range(2):
        assert shared.query(read) == [(OURS["doc"], None)]
        shared.query(move)
        assert shared.query(f"""SELECT n FROM {{t}} WHERE docs[1] <> '{FOREIGN["doc"]}' OR (parts).doc <> docs[1]""") == []
        assert all(stored == row for stored in shared.stored())


@pytest.mark.parametrize("move", ["OPTIMIZE {t} ORDER BY n", "UPDATE {t} SET n = 0 WHERE n = 1"])
@pytest.mark.parametrize("members", ["'a'::char(3) AS code", "'a'::char(3) AS code, '[1.0,  2]'::jsonb AS doc"])
def test_our_own_struct_is_the_same_after_a_rewrite(shared, members, move):
    value = f"(SELECT s FROM (SELECT {members}) s)"
    shared.query(f"CREATE TABLE {{t}} AS SELECT n, CASE WHEN n <= 40 THEN {value} END AS p FROM generate_series(1, 50) g(n)")
    for _ in range(2):
        assert shared.query("SELECT p::text, count(*) FROM {t} WHERE n <= 40 GROUP BY p") == shared.query(f"SELECT {value}::text, 40")
        shared.query(move)
