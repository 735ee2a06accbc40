"""What a user can still learn of rows that are closed to them."""
import psycopg
import pytest
from harness.clients import new_user


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a reader's comparison skips files by bounds that hidden rows have a part in")
def test_the_limit_on_scanned_bytes_tells_nothing_of_hidden_rows(start_cluster):
    cluster = start_cluster(workers=1)
    login = new_user(cluster, "none")
    cluster.query("""CREATE TABLE staff AS SELECT n, CASE n WHEN 77 THEN 7773 ELSE 100 END AS pay, md5(n::text) AS note
                     FROM generate_series(1, 200000) AS g(n)""")
    cluster.query("CREATE VIEW shown AS SELECT pay FROM staff WHERE n % 100 = 0 OR md5(note) = ''; GRANT SELECT ON shown TO public")
    cluster.query(f"ALTER USER {login[0]} SET max_scanned_mib = 1")

    def outcome(least):
        with cluster.connect(*login) as connection:
            try:
                return connection.execute(f"SELECT * FROM shown WHERE pay >= {least}").fetchall()
            except psycopg.OperationalError as error:
                return error.sqlstate

    assert outcome(7773) == outcome(7774)
