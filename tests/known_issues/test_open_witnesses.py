"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
from contextlib import suppress

import psycopg
import pytest

from test_old_disks import VERSION
from test_redeploys import deploy, end, put_back_without_renewals, wait_for_words
from test_witnesses import contents


class StaleRead(Exception):
    pass


@pytest.mark.xfail(strict=False, raises=StaleRead, reason="vw4 in journal/open-bugs.md")
def test_vw4_a_leader_that_slept_through_its_successors_term_does_not_serve_the_bucket(start_cluster, bucket):
    pods = deploy(start_cluster, bucket, workers=0)
    (leader, standby), cluster = pods.coordinators, pods.cluster
    leader.pause()
    backup = contents(bucket)
    wait_for_words(standby, "serving clients")
    with cluster.connect(host=standby.host, port=cluster.postgres_port) as connection:
        connection.execute("CREATE OR REPLACE VIEW v AS SELECT 2 AS version")
    end([standby], "kill")
    put_back_without_renewals(bucket, backup)
    leader.should_run = False
    leader.resume()
    with suppress(psycopg.Error), cluster.connect(host=leader.host, port=cluster.postgres_port) as connection:
        connection.execute("SET statement_timeout = '60s'")
        if connection.execute(VERSION).fetchall() == [(1,)]:
            raise StaleRead
