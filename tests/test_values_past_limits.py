"""In its own catalog, another engine can write values that pass a column's limit. Our rewrites keep them whole."""
import pyarrow as pa
import pytest
from psycopg.errors import NumericValueOutOfRange, StringDataRightTruncation

TABLE = "lake.sales.t"


def test_a_longer_value_from_another_program_outlasts_compaction(lake):
    lake.cluster.query(f"CREATE TABLE {TABLE} (v varchar(3)); INSERT INTO {TABLE} VALUES ('a')")
    lake.theirs.load_table("sales.t").append(pa.table({"v": ["abc  ", "abcde"]}))
    lake.cluster.query(f"OPTIMIZE {TABLE}")
    assert lake.cluster.query(f"SELECT v FROM {TABLE} ORDER BY v") == [("a",), ("abc  ",), ("abcde",)]


def test_a_longer_value_from_another_program_outlasts_a_change_of_another_column(lake):
    lake.cluster.query(f"CREATE TABLE {TABLE} (v varchar(3), k bigint)")
    lake.theirs.load_table("sales.t").append(pa.table({"v": ["abc  ", "abcde"], "k": [0, 0]}))
    lake.cluster.query(f"UPDATE {TABLE} SET k = 1; MERGE INTO {TABLE} t USING (SELECT 1 AS n) s ON k = n WHEN MATCHED THEN UPDATE SET k = 2")
    assert lake.cluster.query(f"SELECT * FROM {TABLE} ORDER BY v") == [("abc  ", 2), ("abcde", 2)]


@pytest.mark.parametrize("declared, old, new, stored, misfit", [
    ("varchar(3)", "abcde", "'new  '", "new", "'abcd'"), ("varchar(3)", "abc  ", "NULL", None, "'abcd'"), ("char(3)", "abcde", "'new  '", "new", "'abcd'"),
    ("varchar(3)[]", ["abcde"], "ARRAY['new  ']", ["new"], "ARRAY['abcd']"), ("smallint", 40000, "7", 7, "40001")])
def test_a_merge_applies_a_limit_only_in_the_clauses_that_assign_the_column(lake, declared, old, new, stored, misfit):
    lake.cluster.query(f"CREATE TABLE {TABLE} (v {declared}, k bigint)")
    other = lake.theirs.load_table("sales.t")
    other.append(pa.table({"v": [old] * 3, "k": [0, 1, 2]}, other.schema().as_arrow()))
    merge = f"""MERGE INTO {TABLE} USING generate_series(0, 3) s(n) ON k = n WHEN MATCHED AND k = 0 THEN UPDATE SET k = -1
                WHEN MATCHED AND k = 1 THEN DELETE WHEN MATCHED THEN UPDATE SET v = {{}} WHEN NOT MATCHED THEN INSERT VALUES ({{}}, n)"""
    for values in [(misfit, new), (new, misfit)]:
        with pytest.raises((StringDataRightTruncation, NumericValueOutOfRange), match='column "v"'):
            lake.cluster.query(merge.format(*values))
    lake.cluster.query(merge.format(new, new))
    assert lake.cluster.query(f"SELECT v FROM {TABLE} ORDER BY k") == [(old,), (stored,), (stored,)]


def test_a_longer_member_from_another_program_outlasts_our_rewrites(lake):
    lake.cluster.query(f"CREATE TABLE {TABLE} (s struct(b struct(a varchar(3)), c text), k bigint)")
    insert = f"INSERT INTO {TABLE} VALUES ({{'b': {{'a': '%s'}}, 'c': 'longer'}}, 0)"
    lake.cluster.query(insert % "a")
    with pytest.raises(StringDataRightTruncation):
        lake.cluster.query(insert % "abcd")
    lake.theirs.load_table("sales.t").append(pa.table({"s": [{"b": {"a": "abcde"}, "c": ""}] * 2, "k": [0, 1]}))
    for statement in f"DELETE FROM {TABLE} WHERE k = 1", f"UPDATE {TABLE} SET k = 2", f"OPTIMIZE {TABLE}":
        lake.cluster.query(statement)
    assert lake.cluster.query(f"SELECT ((s).b).a FROM {TABLE} ORDER BY 1") == [("a",), ("abcde",)]
