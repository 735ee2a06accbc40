"""What a driver does before the server hears of it."""
import subprocess
from pathlib import Path

import pytest
from harness.java import maven_jar


@pytest.mark.xfail(strict=True, reason="Flight SQL's JDBC driver alters parameters before it sends them, and its rollback() sends nothing")
def test_flight_sqls_jdbc_driver_stores_what_it_is_given_and_rolls_back(start_cluster):
    driver = maven_jar("org.apache.arrow", "flight-sql-jdbc-driver", "18.3.0")
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE flown (n integer, clock timestamp, instant timestamptz)")
    url = f"jdbc:arrow-flight-sql://{cluster.host}:{cluster.flight_port}?useEncryption=false"
    subprocess.run(["java", "-Duser.timezone=Europe/Berlin", "--add-opens=java.base/java.nio=ALL-UNNAMED", "-cp", driver,
                    Path(__file__).with_name("FlightJdbcWrites.java"), url], input=cluster.password, text=True, check=True, timeout=60)
    assert cluster.query("SELECT n, clock::text, instant::text FROM flown") == [
        (2, "2024-07-01 10:00:00.123456", "2024-07-01 08:00:00.123456+00")]
