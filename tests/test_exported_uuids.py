"""Earlier versions exported UUIDs as plain bytes, and today's exports can share their folders."""
import uuid

import pytest
from lake.files import REFUSED, UUID, answer, lake, table, write  # noqa: F401

KEY = uuid.UUID(UUID)


@pytest.mark.parametrize("name", ["earlier", "sorted-last"])
def test_uuids_can_be_appended_to_an_earlier_versions_export_of_them(lake, table, tmp_path, name):  # noqa: F811
    write(tmp_path / f"{name}.parquet", {"key": [KEY.bytes], "keys": [[KEY.bytes]]})
    for _ in range(2):
        lake.query(f"COPY (SELECT '{KEY}'::uuid AS key, ARRAY['{KEY}'::uuid] AS keys) TO '{tmp_path}' (APPEND)")
    lake.load(table, tmp_path)
    for source in f"'{tmp_path}'", table:
        assert lake.query(f"SELECT key, keys FROM {source} WHERE key = '{KEY}'") == [(KEY, [KEY])] * 3


def test_bytes_beside_other_text_are_no_uuids(lake, tmp_path):  # noqa: F811
    write(tmp_path / "day=1/a.parquet", {"key": [b"sixteen letters!"]})
    write(tmp_path / "day=2/a.parquet", {"key": ["text"]})
    assert lake.value(f"SELECT key FROM '{tmp_path}' WHERE day = 1") == b"sixteen letters!"
    assert answer(lake, f"SELECT key FROM '{tmp_path}'") == REFUSED
