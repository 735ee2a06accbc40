"""Open bugs that show where two features meet."""
import pyarrow as pa
import pyarrow.parquet as pq
import pytest


def is_open(bug):
    return pytest.mark.xfail(reason=f"{bug} in journal/open-bugs.md")


@is_open("f3c")
def test_a_tag_keeps_the_values_of_a_column_that_was_dropped_later(lake):
    rows = pa.table({"a": [1, 2], "b": [10, 20]})
    table = lake.theirs.create_table("sales.t", rows.schema)
    url = f"{table.location()}/data/plain.parquet"
    with table.io.new_output(url).create() as file:
        pq.write_table(rows, file)
    table.add_files([url])
    table.manage_snapshots().create_tag(table.current_snapshot().snapshot_id, "v1").commit()
    lake.cluster.query("ALTER TABLE lake.sales.t DROP a")
    assert lake.cluster.query("SELECT a FROM lake.sales.t FOR VERSION AS OF 'v1' ORDER BY b") == [(1,), (2,)]
