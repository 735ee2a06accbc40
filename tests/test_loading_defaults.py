"""A load of JSON gives a key that an object lacks its column's default."""
from decimal import Decimal

from lake.files import is_loaded, lake, table, write  # noqa: F401


def test_a_missing_key_gets_the_default_and_a_null_stays(lake, table, tmp_path):  # noqa: F811
    lake.query(f"""CREATE TABLE {table} (n int, state varchar(5) DEFAULT 'new', day int DEFAULT 0, price numeric DEFAULT 1.5, small smallint DEFAULT 2,
                   tags text[] DEFAULT ARRAY['a'], extra jsonb DEFAULT '{{}}', id uuid NOT NULL DEFAULT gen_random_uuid(), seen timestamptz DEFAULT now())""")
    before = lake.value("SELECT now()")
    lake.load(table, write(tmp_path / "day=7/a.json", '{"n":1}\n{"n":2,"state":null}\n{"n":3,"state":"old"}\n'))
    assert lake.query(f"SELECT state FROM {table} ORDER BY n") == [("new",), (None,), ("old",)]
    assert lake.query(f"SELECT day, price, small, tags, extra FROM {table}") == [(7, Decimal("1.5"), 2, ["a"], {})] * 3
    assert lake.value(f"SELECT count(DISTINCT id) FROM {table} WHERE seen BETWEEN '{before}' AND now()") == 3


def test_a_default_that_fails_matters_only_where_it_is_needed(lake, table, tmp_path):  # noqa: F811
    lake.query(f"CREATE TABLE {table} (n int DEFAULT 1 / floor(random())::int)")
    assert not is_loaded(lake, table, write(tmp_path / "a.json", "{}"))
    lake.load(table, write(tmp_path / "b.json", '{"n":1}'))
    assert lake.query(f"TABLE {table}") == [(1,)]
