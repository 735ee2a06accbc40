"""Known issues of logins over Flight SQL."""
from contextlib import suppress

import adbc_driver_manager as adbc
import pytest
from harness.clients import flight
from harness.clock import ShiftedClock


@pytest.mark.xfail(strict=True, raises=adbc.ProgrammingError, reason="each part of a result needs a token that has not expired")
def test_a_result_in_parts_outlasts_the_login_that_asked_for_it(start_cluster, tmp_path):
    clock, cluster, rows = ShiftedClock(tmp_path), start_cluster(start=False, workers=1), 4_000_000
    cluster.coordinator.environment |= clock.environment
    connection = flight(cluster.restore(), **{"adbc.flight.sql.rpc.call_header.crossdock-connections": "3"})
    cursor = connection.cursor()
    try:
        cursor.execute(f"SELECT n, md5(n::text) FROM generate_series(1, {rows}) t(n)")
        clock.move_to(minutes=25 * 60)
        assert cursor.fetch_arrow_table().num_rows == rows
    finally:
        clock.move_to(minutes=0)
        with suppress(adbc.Error):
            cursor.close()
            connection.close()
