"""What the names in a Parquet file without field ids mean in an Iceberg table."""
import secrets
from decimal import Decimal

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.io.pyarrow import parquet_file_to_data_file
from pyiceberg.types import StringType


def import_file(lake, rows, amend=lambda _: None):
    table = lake.theirs.load_table("sales.t")
    with table.io.new_output(url := f"{table.location()}/data/{secrets.token_hex(4)}.parquet").create() as output:
        pq.write_table(rows, output)
    file = parquet_file_to_data_file(table.io, table.metadata, url)
    amend(file)
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        append.append_data_file(file)


def alter(lake):
    return lake.theirs.load_table("sales.t").update_schema()


def expire_earlier_snapshots(lake):
    table = lake.theirs.load_table("sales.t")
    earlier = [snapshot.snapshot_id for snapshot in table.snapshots() if snapshot != table.current_snapshot()]
    table.maintenance.expire_snapshots().by_ids(earlier).commit()
    assert len(table.refresh().snapshots()) == 1


def remove_metrics(file):
    for metrics in file.column_sizes, file.value_counts, file.null_value_counts, file.lower_bounds, file.upper_bounds:
        metrics.clear()


def with_notes_added_again(lake, amend=lambda _: None):
    def rows(n, note):
        return pa.table({"n": [n], "note": [note], "s": [{"m": n, "note": note}]})

    lake.theirs.create_table("sales.t", rows(0, "").schema)
    import_file(lake, rows(1, "dropped"), amend)
    alter(lake).delete_column("note").delete_column(("s", "note")).commit()
    alter(lake).add_column("note", StringType()).add_column(("s", "note"), StringType()).commit()
    for n in 2, 3:
        import_file(lake, rows(n, "new"), amend)


def check_notes(lake):
    for note in "note", "(s).note":
        assert lake.cluster.query(f"SELECT n, {note} FROM lake.sales.t ORDER BY n") == [(1, None), (2, "new"), (3, "new")]
        assert lake.cluster.query(f"SELECT n FROM lake.sales.t WHERE {note} IS NULL") == [(1,)]


def test_a_column_that_is_dropped_and_added_again_has_only_its_own_values(lake):
    with_notes_added_again(lake)
    check_notes(lake)
    expire_earlier_snapshots(lake)
    check_notes(lake)
    lake.cluster.query("OPTIMIZE lake.sales.t")
    check_notes(lake)


def test_such_a_column_is_refused_once_nothing_tells_the_age_of_a_file(lake):
    with_notes_added_again(lake, remove_metrics)
    check_notes(lake)
    expire_earlier_snapshots(lake)
    assert lake.our_numbers() == [1, 2, 3]
    with pytest.raises(psycopg.Error, match="no field ids"):
        lake.cluster.query("SELECT note FROM lake.sales.t")


def test_a_column_that_takes_a_dropped_ones_name_does_not_take_its_values(lake):
    rows = pa.table({"note": ["dropped"], "other": ["kept"]})
    lake.theirs.create_table("sales.t", rows.schema)
    import_file(lake, rows)
    alter(lake).delete_column("note").commit()
    alter(lake).rename_column("other", "note").commit()
    assert lake.cluster.query("SELECT note FROM lake.sales.t") == [("kept",)]


@pytest.mark.parametrize("partition, held", [(2, 7), (2, None), (None, 7)])
def test_an_identity_partition_counts_before_the_files_own_column(lake, partition, held):
    def move(file):
        file.partition[0] = partition

    rows = pa.table({"n": [1], "k": pa.array([held], pa.int32())})
    lake.theirs.create_table("sales.t", rows.schema).update_spec().add_identity("k").commit()
    import_file(lake, rows, move)
    assert lake.cluster.query("TABLE lake.sales.t") == [(1, partition)]
    assert lake.cluster.value("SELECT max(k) FROM lake.sales.t") == partition
    for value, condition in (2, "= 2"), (7, "= 7"), (None, "IS NULL"):
        assert lake.cluster.value(f"SELECT count(*) FROM lake.sales.t WHERE k {condition}") == (value == partition)


@pytest.mark.parametrize("changes", [
    ["DROP a", "RENAME b TO a"], ["RENAME a TO old_a", "RENAME b TO a"], ["RENAME a TO z", "RENAME b TO a", "RENAME z TO b"],
    ["ALTER a TYPE numeric"], ["RENAME a TO old_a", "ADD a bigint[]"]], ids=", ".join)
def test_a_loaded_file_is_read_after_its_version_has_expired(cluster, tmp_path, changes):
    t = f"t_{secrets.token_hex(4)}"
    cluster.query(f"CREATE TABLE {t} (n bigint, a numeric(9, 2), b numeric(9, 2)) WITH (maintenance = 'off'); INSERT INTO {t} VALUES (0)")
    for change in changes:
        cluster.query(f"ALTER TABLE {t} {change}")
    kind = pa.decimal128(38, 16) if "TYPE" in changes[-1] else pa.decimal128(9, 2)
    own = {"n": [1], "a": [[7]] if "[]" in changes[-1] else pa.array([Decimal("1.5")], kind)}
    rows = pa.table({name: own.get(name, pa.array([Decimal(9)], pa.decimal128(9, 2))) for name, *_ in cluster.query(f"DESCRIBE {t}")})
    pq.write_table(rows, tmp_path / "a.parquet")
    cluster.load(t, tmp_path / "a.parquet")
    for statement in f"INSERT INTO {t} VALUES (2)", f"CALL expire_versions({t}, 1)", f"OPTIMIZE {t}":
        cluster.query(statement)
        assert cluster.query(f"SELECT * FROM {t} WHERE n = 1") == [tuple(rows.to_pylist()[0].values())]
    cluster.query(f"DROP TABLE {t}")


def rename(lake, *pairs):
    for old, new in pairs:
        alter(lake).rename_column(old, new).commit()


def test_a_renamed_column_keeps_its_values_when_its_name_is_reused(lake):
    rows = pa.table({"n": [1], "a": ["A"], "b": ["B"]})
    lake.theirs.create_table("sales.t", rows.schema)
    import_file(lake, rows)
    rename(lake, "az")
    alter(lake).add_column("a", StringType()).commit()
    import_file(lake, pa.table({"n": [2], "z": ["Z"], "b": ["B"], "a": ["new"]}))
    lake.cluster.query("INSERT INTO lake.sales.t VALUES (3)")
    for step in lambda: None, lambda: expire_earlier_snapshots(lake), lambda: lake.cluster.query("UPDATE lake.sales.t SET n = n + 1"):
        step()
        assert lake.cluster.query("SELECT z, a FROM lake.sales.t ORDER BY n") == [("A", None), ("Z", "new"), (None, None)]


def test_swapped_names_are_read_rightly_or_refused(lake):
    rows = pa.table({"n": [1], "a": ["A"], "b": ["B"]})
    lake.theirs.create_table("sales.t", rows.schema)
    import_file(lake, rows)
    rename(lake, "az", "ba", "zb")
    assert lake.cluster.query("SELECT a, b FROM lake.sales.t WHERE a = 'B'") == [("B", "A")]
    lake.cluster.query("INSERT INTO lake.sales.t VALUES (3)")
    expire_earlier_snapshots(lake)
    with pytest.raises(psycopg.Error, match="no field ids"):
        lake.cluster.query("SELECT a FROM lake.sales.t")


def test_a_member_with_a_reused_name_does_not_cast_doubt_on_the_column(lake):
    rows = pa.table({"n": [1], "s": [{"a": "member"}], "a": ["A"]})
    lake.theirs.create_table("sales.t", rows.schema)
    alter(lake).delete_column("a").commit()
    alter(lake).add_column("a", StringType()).commit()
    for _ in range(2):
        import_file(lake, rows.drop_columns("a"))
    expire_earlier_snapshots(lake)
    assert lake.cluster.query("SELECT a, (s).a FROM lake.sales.t") == [(None, "member")] * 2


@pytest.mark.parametrize("change", ["our drop", "their drop", "rename and drop", "drop and add"])
def test_an_earlier_version_keeps_the_values_of_fields_that_were_dropped_later(lake, change):
    rows = pa.table({"n": [1], "a": ["A"], "s": [{"kept": 2, "gone": 3}], "items": [[{"x": 4}]]})
    table = lake.theirs.create_table("sales.t", rows.schema)
    import_file(lake, rows)
    table.refresh().manage_snapshots().create_tag(table.current_snapshot().snapshot_id, "v1").commit()
    if change == "our drop":
        lake.cluster.query("ALTER TABLE lake.sales.t DROP a, DROP items")
    elif change == "rename and drop":
        rename(lake, "az")
        alter(lake).delete_column("z").delete_column("s").commit()
    else:
        alter(lake).delete_column("a").delete_column(("s", "gone")).commit()
    if change == "drop and add":
        alter(lake).add_column("a", StringType()).commit()
        assert lake.cluster.query("SELECT a FROM lake.sales.t") == [(None,)]
    earlier = "SELECT a, (s).gone, (items[1]).x FROM lake.sales.t FOR VERSION AS OF 'v1'"
    assert lake.cluster.query(earlier) == lake.cluster.query(f"{earlier} WHERE a = 'A'") == [("A", 3, 4)]
