"""Every kind of Arrow's lists becomes the same array."""
import uuid

import pyarrow as pa
import pytest
from harness.clients import flight
from lake.files import UUID, table  # noqa: F401

LISTS = {"plain": lambda ids: pa.ListArray.from_arrays([0, 1], ids), "large": lambda ids: pa.LargeListArray.from_arrays([0, 1], ids),
         "fixed": lambda ids: pa.FixedSizeListArray.from_arrays(ids, 1), "view": lambda ids: pa.ListViewArray.from_arrays([0], [1], ids)}


@pytest.mark.parametrize("kind", LISTS)
def test_ingested_uuids_stay_uuids_in_any_list(cluster, table, kind):  # noqa: F811
    lists = LISTS[kind](pa.array([uuid.UUID(UUID).bytes], pa.uuid()))
    with flight(cluster) as connection, connection.cursor() as cursor:
        cursor.adbc_ingest(table, pa.table({"ids": lists, "s": pa.StructArray.from_arrays([lists], ["ids"])}))
    assert cluster.query(f"SELECT ids[1]::text, (s).ids[1]::text FROM {table}") == [(UUID, UUID)]
