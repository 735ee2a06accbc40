"""Known issues of a store, a catalog or a clock that fails in part."""
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import wait_until
from harness.clients import silent_query
from test_handover import Handover, wait_until_it_lingers


@pytest.mark.xfail(strict=True, reason="a coordinator that has handed over refuses libpq's new logins")
def test_a_query_that_was_passed_on_can_be_cancelled_by_a_statement_at_the_old_address(start_cluster):
    handover = Handover(start_cluster)
    latecomer = handover.cluster.connect()
    handover.job.cancel()
    wait_until_it_lingers(handover)
    with ThreadPoolExecutor() as threads:
        running = threads.submit(latecomer.execute, silent_query())
        [query] = wait_until(lambda: handover.http("/api/queries")[1]["in_flight"], "the query")
        try:
            handover.cluster.query(f"CANCEL QUERY '{query['id']}'")
        except psycopg.Error:
            latecomer.cancel_safe()
            raise
        finally:
            assert isinstance(running.exception(), psycopg.errors.QueryCanceled)
            latecomer.close()
            handover.cluster.coordinator.wait()
