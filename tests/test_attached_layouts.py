"""Attached tables whose earlier columns and partition fields have left traces."""
import psycopg
import pyarrow as pa
import pytest
from lake.proxy import is_commit
from pyiceberg.transforms import VoidTransform
from test_files_without_ids import import_file

ROWS = pa.table({"a": [1, 2], "b": [10, 20]})


@pytest.mark.parametrize("has_live_field", [False, True])
def test_a_table_with_a_void_partition_field_can_be_changed(lake, has_live_field):
    with lake.make([1, 2]).update_spec() as spec:
        spec.add_field("n", VoidTransform(), "dropped")
        if has_live_field:
            spec.add_identity("n")
    for change, numbers in [
        ("UPDATE {} SET n = 3 WHERE n = 2", [1, 3]), ("INSERT INTO {} VALUES (4), (5)", [1, 3, 4, 5]), ("DELETE FROM {} WHERE n = 4", [1, 3, 5]),
        ("OPTIMIZE {}", [1, 3, 5]), ("INSERT OVERWRITE {} VALUES (5)", [1, 3, 5] if has_live_field else [5]),
    ]:
        lake.cluster.query(change.format("lake.sales.t"))
        assert lake.their_numbers() == lake.our_numbers("lake.sales.t WHERE n > 0") == numbers


def test_rows_can_be_added_to_a_table_of_format_1_that_has_lost_a_partition_field(lake):
    table = lake.make([1], properties={"format-version": "1"})
    table.update_spec().add_identity("n").commit()
    table.update_spec().remove_field("n").commit()
    lake.cluster.query("INSERT INTO lake.sales.t VALUES (2)")
    assert lake.their_numbers() == lake.our_numbers() == [1, 2]


@pytest.mark.parametrize("is_ours", [True, False])
def test_a_renamed_columns_name_is_free_where_all_files_have_field_ids(lake, is_ours):
    if is_ours:
        lake.cluster.query("CREATE TABLE lake.sales.t AS SELECT 1 AS n")
    else:
        lake.make([1])
    lake.cluster.query("ALTER TABLE lake.sales.t RENAME n TO old")
    lake.cluster.query("ALTER TABLE lake.sales.t ADD n text")
    assert lake.cluster.query("SELECT old, n FROM lake.sales.t") == [(1, None)]
    assert lake.theirs.load_table("sales.t").scan().to_arrow().to_pylist() == [{"old": 1, "n": None}]


@pytest.mark.parametrize("is_only_tagged", [False, True])
@pytest.mark.parametrize("first, second", [
    ("RENAME a TO old", "ADD a bigint"), ("RENAME a TO old", "ADD a bigint, RENAME a TO y"), ("RENAME a TO old", "ADD a bigint, DROP a"),
    ("DROP a", "ADD a bigint, RENAME a TO y"), ("ADD c int", "RENAME a TO z, RENAME b TO a, RENAME z TO b")])
def test_a_name_that_a_file_of_any_version_needs_stays_with_its_column(lake, first, second, is_only_tagged):
    table = lake.theirs.create_table("sales.t", ROWS.schema)
    import_file(lake, ROWS)
    table.refresh().manage_snapshots().create_tag(table.current_snapshot().snapshot_id, "v1").commit()
    if is_only_tagged:
        lake.cluster.query("OPTIMIZE lake.sales.t ORDER BY b")
    lake.cluster.query(f"ALTER TABLE lake.sales.t {first}")
    mapping = table.refresh().name_mapping()
    with pytest.raises(psycopg.errors.DuplicateColumn):
        lake.cluster.query(f"ALTER TABLE lake.sales.t {second}")
    assert table.refresh().name_mapping() == mapping


def test_a_name_stays_with_its_column_if_a_file_that_needs_it_is_imported_just_before_the_commit(lake):
    lake.theirs.create_table("sales.t", ROWS.schema).append(ROWS)
    lake.catalog.once(is_commit, lambda _: import_file(lake, ROWS))
    with pytest.raises(psycopg.errors.DuplicateColumn):
        lake.cluster.query("ALTER TABLE lake.sales.t RENAME a TO old, ADD a bigint")
    assert sorted(lake.theirs.load_table("sales.t").scan().to_arrow()["a"].to_pylist()) == [1, 1, 2, 2]
