"""COPY FROM holds every line to the ending of the first, as PostgreSQL does."""
from itertools import permutations

import psycopg
import pytest


@pytest.mark.parametrize("options", ["", "(FORMAT csv)"])
def test_copy_refuses_a_line_that_ends_unlike_the_first(start_cluster, options):
    with start_cluster(workers=1).connect() as connection:
        def copy_in(data):
            with connection.cursor().copy(f"COPY t FROM STDIN {options}") as copy:
                copy.write(data)

        for first, other in permutations(["\n", "\r\n", "\r"], 2):
            connection.execute("CREATE OR REPLACE TABLE t (a text)")
            copy_in(f"a{first}b{first}")
            with pytest.raises(psycopg.errors.BadCopyFileFormat, match="found in data"):
                copy_in(f"c{first}d{other}")
            assert connection.execute("SELECT a FROM t ORDER BY a").fetchall() == [("a",), ("b",)]
