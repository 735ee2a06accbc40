"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import pyarrow as pa
import pytest
from pyiceberg.manifest import DataFile, DataFileContent
from pyiceberg.typedef import Record
from test_iceberg import write_parquet
from test_unchecked_manifests import registered, table  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="kn14 in journal/open-bugs.md")
def test_kn14_a_false_partition_of_a_file_hides_no_row(start_cluster, tmp_path, table):  # noqa: F811
    file = write_parquet(table, "misplaced", {("k", 1): pa.array([2]), ("n", 2): pa.array([5])})
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        append.append_data_file(DataFile.from_args(content=DataFileContent.DATA, **file | {"partition": Record(1)}))
    assert registered(start_cluster, tmp_path, table).query("SELECT n FROM t WHERE k = 2") == [(5,)]
