"""REPEATABLE READ reads only the folders and attached tables that its first query named."""
from contextlib import closing

import psycopg
import pytest
from test_exports import place  # noqa: F401

BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ"


def check_is_refused(connection, *statements):
    connection.execute("SAVEPOINT s")
    for statement in statements:
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="first query") as refusal:
            connection.execute(statement)
        assert "READ COMMITTED" in refusal.value.diag.message_hint
        connection.execute("ROLLBACK TO s")


def test_a_named_folder_stays_as_it_was_and_any_other_is_refused(place):  # noqa: F811
    for name in "named/day=1/a", "other/a", "other/b":
        place.put(f"{name}.csv", b"n\n1\n")
    count = lambda path: f"SELECT count(*) FROM '{place.url}/{path}'"  # noqa: E731
    place.cluster.query(f"CREATE VIEW v AS {count('other')}")
    with closing(place.cluster.connect()) as connection:
        connection.execute(f"{BEGIN}; {count('named')} LIMIT 0")
        place.put("named/day=1/b.csv", b"n\n1\n")
        place.client.delete_object(Bucket=place.bucket, Key="other/b.csv")
        check_is_refused(connection, "TABLE v", f"{count('named')} UNION {count('other')}",
                         *map(count, ["other", "other/a.csv", "named/day=1", "named/*/*.csv", "*/*.csv"]))
        assert connection.execute(count("named")).fetchall() == [(1,)]


def test_a_named_table_stays_as_it_was_and_any_other_is_refused(lake):
    table = lake.make([1])
    table.manage_snapshots().create_branch(table.current_snapshot().snapshot_id, "side").commit()
    other = lake.make([2], "sales.other").current_snapshot().snapshot_id
    with closing(lake.cluster.connect()) as connection:
        connection.execute(f"{BEGIN}; SELECT FROM lake.sales.t LIMIT 0")
        check_is_refused(connection, "TABLE lake.sales.other", f"SELECT * FROM lake.sales.other FOR VERSION AS OF {other}",
                         "DELETE FROM lake.sales.other WHERE n = 2", "INSERT INTO lake.sales.other VALUES (3); TABLE lake.sales.other")
        lake.theirs.rename_table("sales.t", "sales.old")
        lake.theirs.rename_table("sales.other", "sales.t")
        for version in "", "FOR VERSION AS OF 'side'":
            assert connection.execute(f"SELECT n FROM lake.sales.t {version}").fetchall() == [(1,)]


def test_a_first_statement_that_inserts_names_its_table(lake):
    lake.make([1])
    with closing(lake.cluster.connect()) as connection:
        connection.execute(f"{BEGIN}; INSERT INTO lake.sales.t VALUES (2)")
        assert connection.execute("SELECT n FROM lake.sales.t ORDER BY n").fetchall() == [(1,), (2,)]
        connection.execute(f"COMMIT; {BEGIN}; SAVEPOINT s; INSERT INTO lake.sales.t VALUES (3); ROLLBACK TO s")
        lake.append([4])
        assert connection.execute("SELECT n FROM lake.sales.t ORDER BY n").fetchall() == [(1,), (2,)]


def test_a_statement_that_reads_no_rows_of_a_table_need_not_have_named_it(lake):
    for name in "t", "dropped", "renamed":
        lake.make([1], f"sales.{name}")
    lake.cluster.query(f"""{BEGIN}; SELECT 1; ALTER TABLE lake.sales.renamed RENAME TO u; CREATE TABLE IF NOT EXISTS lake.sales.t (n bigint);
                           INSERT INTO lake.sales.t VALUES (2); DROP TABLE lake.sales.dropped; COMMIT""")
    assert sorted(lake.their_numbers()) == [1, 2]
    assert sorted(lake.theirs.list_tables("sales")) == [("sales", "t"), ("sales", "u")]


def test_a_later_listing_has_the_columns_of_what_may_not_be_read(lake, tmp_path):
    lake.make([1])
    (file := tmp_path / "files/a.csv").parent.mkdir()
    file.write_text("m\n1\n")
    lake.cluster.query(f"CREATE LOCATION listed '{file.parent}'")
    lake.cluster.query(f"CREATE VIEW of_files AS SELECT * FROM '{file.parent}'; CREATE VIEW of_table AS TABLE lake.sales.t")
    listing = "SELECT table_name, column_name FROM information_schema.columns WHERE table_name LIKE 'of%' ORDER BY 1"
    with closing(lake.cluster.connect()) as connection:
        connection.execute(f"{BEGIN}; SELECT 1")
        assert connection.execute(listing).fetchall() == [("of_files", "m"), ("of_table", "n")]
        check_is_refused(connection, "TABLE of_files", "TABLE of_table")
