"""What the sample of a query's files did not show is not misread, and does not vanish."""
import psycopg
import pytest
from lake.files import lake, write  # noqa: F401


@pytest.mark.parametrize("shape, column, declared", [("%s", "e", "e bigint"), ('{"s":[%s]}', "s[1].e", "s struct(e bigint)[]")])
def test_a_key_in_another_case_counts_only_in_a_file_that_lacks_the_name(lake, tmp_path, shape, column, declared):  # noqa: F811
    own, other = shape % '{"e":1}' + "\n", shape % '{"E":456}' + "\n"
    path = write(tmp_path / "both.json", own * 70_000 + other)
    assert lake.value(f"SELECT max({column}) FROM '{path}'") == 1
    with pytest.raises(psycopg.Error, match='a key "E"'):
        lake.query(f"SELECT * FROM '{path}'")
    query = f"SELECT max({column}) FROM read_json('%s', columns => '{declared}')"
    assert lake.value(query % path) == 456
    assert lake.value(query % write(tmp_path / "together.json", shape % '{"e":1,"E":2}' + other)) == 1


def test_later_parts_of_a_file_know_how_its_start_spells_a_key(lake, tmp_path):  # noqa: F811
    path = write(tmp_path / "a.json", '{"e":1}\n' * 70_000 + ('{"E":456' + " " * 1000 + "}\n") * 80_000)
    assert lake.value(f"SELECT max(e) FROM '{path}'") == 1
