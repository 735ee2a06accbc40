"""Flight SQL's JDBC driver, whose rollback() sends nothing, and which alters times before it sends them."""
import secrets
import subprocess
from pathlib import Path

import pytest
from harness.java import maven_jar


@pytest.fixture(params=["18.3.0", "19.0.0"])
def tour(request, cluster):
    """Takes what the URL ends in. Returns each step's outcome, and the rows that were stored."""
    driver, table = maven_jar("org.apache.arrow", "flight-sql-jdbc-driver", request.param), f"flown_{secrets.token_hex(4)}"

    def run(properties):
        url = f"jdbc:arrow-flight-sql://{cluster.host}:{cluster.flight_port}?useEncryption=false{properties}"
        output = subprocess.check_output(["java", "-Duser.timezone=Europe/Berlin", "--add-opens=java.base/java.nio=ALL-UNNAMED", "-cp", driver,
                                          Path(__file__).with_name("FlightJdbcTour.java"), url, table], input=cluster.password, text=True, timeout=120)
        rows = cluster.query(f"SELECT n, clock::text, instant::text, hour::text, day::text FROM {table}")
        return dict(line.split(": ", 1) for line in output.splitlines()), rows

    cluster.query(f"CREATE TABLE {table} (n integer, clock timestamp, instant timestamptz, hour time, day date)")
    yield run
    cluster.query(f"DROP TABLE {table}")


def test_it_only_reads_by_default(tour):
    steps, rows = tour("")
    for write in "update", "again", "batch", "plain":
        assert "25006" in steps[write] and "crossdock-autocommit=true" in steps[write]
    assert (steps["query"], rows) == ("0", [])


def test_it_stores_whole_times_or_none_once_autocommit_is_acknowledged(tour):
    steps, rows = tour("&crossdock-autocommit=true")
    assert steps.pop("timestamp").startswith("failed") and steps.pop("time").startswith("failed")
    assert steps.pop("again") in ("true", "false")  # Version 18 takes the write for a query.
    assert steps == {"update": "1", "batch": "1", "plain": "3", "query": "3", "query again": "3"}
    assert rows == [(2, "2024-07-01 10:00:00.123456", "2024-07-01 08:00:00.123456+00", "10:00:00.123456", "2024-07-01")] * 3
