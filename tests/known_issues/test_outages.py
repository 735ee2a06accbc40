"""Known issues of a handover."""
import threading
import time

import psycopg
import pytest
from test_handover import Handover, wait_until_it_lingers


@pytest.mark.xfail(strict=False, raises=psycopg.OperationalError, reason="the old port waits only once for logins, and then closes on one that is passed on all the same")
def test_a_session_whose_login_waited_while_the_old_port_closed_can_cancel(start_cluster):
    handover = Handover(start_cluster)
    latecomer = handover.cluster.connect()
    handover.job.cancel()
    wait_until_it_lingers(handover)
    threading.Timer(2, latecomer.close).start()
    with handover.cluster.connect() as last_but_one:
        time.sleep(2)
        threading.Timer(2, last_but_one.close).start()
        with handover.cluster.connect() as last:
            last.cancel_safe()
