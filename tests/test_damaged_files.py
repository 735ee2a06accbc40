"""Other programs' files have no checksums of ours. Damage that they themselves reveal must not change an answer."""
import os
import struct

import pyarrow as pa
import pyarrow.parquet as pq
from lake.files import REFUSED, answer, lake, table, write  # noqa: F401
from pyiceberg.catalog.sql import SqlCatalog


def local_iceberg_table(folder):
    """Another program's table of the ids 1 to 4, in two files."""
    catalog = SqlCatalog("theirs", uri=f"sqlite:///{folder}/catalog.lake", warehouse=f"file://{folder}")
    catalog.create_namespace("n")
    table = catalog.create_table("n.t", pa.schema({"id": pa.int64()}), properties={"write.avro.compression-codec": "null"})
    table.append(pa.table({"id": [1, 2]}))
    table.append(pa.table({"id": [3, 4]}))
    return table


def damage(url, old, new):
    path = url.removeprefix("file://")
    with open(path, "rb") as file:
        before, found, after = file.read().rpartition(old)
    assert found
    with open(path, "wb") as file:
        file.write(before + new + after)


def registered_answer(lake, name, table, sql):
    return answer(lake, f"CALL register_table({name}, '{table.metadata_location}')") or answer(lake, sql)


def test_a_manifest_list_that_is_cut_short_is_not_a_smaller_table(lake, table, tmp_path):
    """The snapshot's summary says that it has two files and four rows."""
    theirs = local_iceberg_table(tmp_path)
    path = theirs.current_snapshot().manifest_list.removeprefix("file://")
    with open(path, "rb") as file:
        content = file.read()
    os.truncate(path, content.index(content[-16:]) + 16)
    assert registered_answer(lake, table, theirs, f"SELECT count(*) FROM {table}") in (REFUSED, [(4,)])


def test_a_lower_bound_above_the_upper_bound_hides_no_file_of_a_manifest(lake, table, tmp_path):
    theirs = local_iceberg_table(tmp_path)
    damage(theirs.current_snapshot().manifests(theirs.io)[0].manifest_path, b"\x10" + struct.pack("<q", 3), b"\x10" + struct.pack("<q", 3 + 64))
    assert registered_answer(lake, table, theirs, f"SELECT id FROM {table} WHERE id = 3") in (REFUSED, [(3,)])


def test_a_least_value_above_the_greatest_hides_no_row_group(lake, tmp_path):
    file = write(tmp_path / "a.parquet", {"id": [1001, 1002]}, write_page_checksum=True, write_page_index=False)
    damage(str(file), struct.pack("<q", 1001), struct.pack("<q", 1001 + 2**20))
    assert pq.read_metadata(file).row_group(0).column(0).statistics.min == 1001 + 2**20
    assert answer(lake, f"SELECT id FROM '{file}' WHERE id = 1001") in (REFUSED, [(1001,)])


def test_a_flipped_bit_in_a_columns_name_does_not_make_it_null(lake, tmp_path):
    """The footer has the name twice: in the schema, and in the column chunk."""
    write(tmp_path / "in/a.parquet", {"amount": [1]}, store_schema=False)
    file = write(tmp_path / "in/b.parquet", {"amount": [2]}, store_schema=False)
    file.write_bytes(file.read_bytes().replace(b"amount", b"amoult", 1))
    assert b"amount" in file.read_bytes()
    assert answer(lake, f"SELECT sum(amount) FROM '{tmp_path}/in'") in (REFUSED, [(3,)])


def test_a_flipped_bit_in_a_page_header_does_not_shorten_a_list(lake, tmp_path):
    """The page now says that it has 6 values. The footer still says 7."""
    file = write(tmp_path / "a.parquet", {"v": [[1, 2, 3], [4, 5, 6, 7]]}, data_page_version="1.0", use_dictionary=False, write_page_checksum=True)
    content, count_of_values = file.read_bytes(), b"\x1c\x15\x0e"
    assert count_of_values in content[:32]
    file.write_bytes(content.replace(count_of_values, b"\x1c\x15\x0c", 1))
    assert answer(lake, f"SELECT v FROM '{file}'") in (REFUSED, [([1, 2, 3],), ([4, 5, 6, 7],)])
