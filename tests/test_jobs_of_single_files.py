"""A job's single file appears once, even if its owner takes it away before the job has ended."""
# ruff: noqa: F811
from contextlib import closing, suppress

import psycopg
import pytest
from harness import wait_until
from harness.clients import new_user
from harness.cluster import preloading
from lake.parties import Place, error_of
from lake.proxy import lose_the_answer, s3_error
from test_jobs_once import ROWS, Crash, place, shows, store  # noqa: F401
from test_store_upkeep import Service

WAIT = "WAIT FOR JOB 'out'"
CONTENT = b"n\n1\n2\n3\n"


def submission(folder, name="out.csv"):
    return f"SUBMIT JOB 'out' AS COPY ({ROWS} ORDER BY n) TO '{folder}/{name}' (HEADER)"


def shows_the_file(request):
    return shows("out.csv", request.method, request.path)


def uploads(place):
    return place.client.list_multipart_uploads(Bucket=place.bucket).get("Uploads")


def wait_for_cleaning(place):
    wait_until(lambda: not uploads(place) and place.keys() == place.visible(), "the waste to be deleted")


def assert_outcome_is_unknown(cluster):
    error = error_of(cluster, WAIT)
    assert error.sqlstate == "58030" and "no longer shows whether" in str(error)


def crash_and_lose_the_request_that_shows_the_file(place, user=()):
    def lose(_):
        place.cluster.coordinator.kill()
        lost.append(True)
        return 503, {}, b""

    lost = []
    place.proxy.once(shows_the_file, lose)
    with suppress(psycopg.OperationalError), closing(place.cluster.connect(*user)) as connection:
        connection.execute(submission(place.url))
    wait_until(lambda: lost, "the request that shows the file")


def test_a_job_publishes_nothing_once_its_user_has_been_dropped(place):
    is_away = True
    crash_and_lose_the_request_that_shows_the_file(place, user := new_user(place.cluster, "write"))
    place.proxy.always(lambda _: is_away, lambda _: (503, {}, b""))
    place.cluster.restore().query(f"DROP USER {user[0]}")
    is_away = False
    assert error_of(place.cluster, WAIT)
    assert not place.visible()


@pytest.mark.parametrize("writer", ["another program", "another job"])
def test_a_job_does_not_take_another_writers_file_of_the_same_size_for_its_export(place, writer):
    place.cluster.query(f"SUBMIT JOB 'other' AS COPY (SELECT n + 3 AS n FROM ({ROWS}) AS r ORDER BY n) TO '{place.url}/out.csv' (HEADER)")
    place.cluster.query("WAIT FOR JOB 'other'")
    crash_and_lose_the_request_that_shows_the_file(place)
    if writer == "another program":
        place.put("out.csv", b"n\n4\n5\n6\n")
    assert_outcome_is_unknown(place.cluster.restore())
    wait_for_cleaning(place)
    assert place.get("out.csv") == b"n\n4\n5\n6\n"


def test_a_file_that_is_taken_away_during_the_failover_is_not_written_again(place):
    assert Crash(place.cluster, [place.proxy], shows_the_file).during([submission(place.url), WAIT])
    assert place.get("out.csv") == CONTENT
    place.client.delete_object(Bucket=place.bucket, Key="out.csv")
    assert "no longer shows whether" in str(error_of(place.cluster.restore(), WAIT))
    assert not place.visible()


@pytest.mark.parametrize("answer", [(504, {}, b"{}"), (503, {}, b"")], ids=lambda answer: answer[0])
@pytest.mark.parametrize("is_taken", [False, True])
def test_a_file_is_not_written_again_after_a_lost_answer(place, is_taken, answer):
    def lose(request):
        lose_the_answer(request)
        if is_taken:
            place.client.delete_object(Bucket=place.bucket, Key="out.csv")
        return answer

    place.proxy.once(shows_the_file, lose)
    place.cluster.query(submission(place.url))
    error = error_of(place.cluster, WAIT)
    assert not place.proxy.rules
    wait_for_cleaning(place)
    if is_taken:
        assert "no longer shows whether" in str(error) and not place.visible()
    else:
        assert error is None and place.get("out.csv") == CONTENT


DIES_AT_RENAMING = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
int rename(const char *from, const char *to) {
    if (!strstr(to, "/exports/out.csv")) return renameat(AT_FDCWD, from, AT_FDCWD, to);
    if (%d) renameat(AT_FDCWD, from, AT_FDCWD, to);
    return raise(SIGKILL);
}
"""


@pytest.mark.parametrize("fate", ["never appears", "stays", "is taken away"])
def test_a_local_file_appears_once(start_cluster, tmp_path, fate):
    cluster = start_cluster(start=False, workers=1)
    cluster.coordinator.environment |= preloading(tmp_path, DIES_AT_RENAMING % (fate != "never appears"))
    (folder := tmp_path / "exports").mkdir()
    cluster.restore().query(f"CREATE LOCATION exports '{folder}' WITH (writable)")
    cluster.coordinator.should_run = False
    error_of(cluster, submission(folder))
    cluster.coordinator.wait()
    del cluster.coordinator.environment["LD_PRELOAD"]
    if fate == "is taken away":
        (folder / "out.csv").unlink()
    if fate == "stays":
        cluster.restore().query(WAIT)
        assert (folder / "out.csv").read_bytes() == CONTENT
    else:
        assert_outcome_is_unknown(cluster.restore())
        assert not (folder / "out.csv").exists()
    wait_until(lambda: not list(folder.glob("_temporary*")), "the hidden folder to be deleted")


def test_a_throttled_job_shows_its_file_in_one_plain_copy(place):
    place.proxy.once(shows_the_file, lambda _: s3_error(503, "SlowDown"))
    place.cluster.query(submission(place.url))
    place.cluster.query(WAIT)
    assert not place.proxy.rules
    assert not [path for _, path, _ in place.proxy.seen if "/out.csv?upload" in path]
    wait_for_cleaning(place)
    assert place.get("out.csv") == CONTENT


def test_a_cancel_comes_too_late_once_the_bucket_copies_the_file(place):
    refusals = []
    place.proxy.once(shows_the_file, lambda _: refusals.append(error_of(place.cluster, "CANCEL JOB 'out'")))
    place.cluster.query(submission(place.url))
    place.cluster.query(WAIT)
    wait_for_cleaning(place)
    assert "too late" in str(refusals[0]) and place.get("out.csv") == CONTENT


def test_an_export_to_a_key_with_a_backslash_is_refused_and_leaves_nothing(place):
    place.cluster.query(submission(place.url, "a\\b/out.csv"))
    assert error_of(place.cluster, WAIT).sqlstate == "22023"
    assert not place.keys()


def test_a_job_fails_and_leaves_nothing_if_the_bucket_refuses_to_show_its_file(place):
    place.proxy.always(shows_the_file, lambda _: s3_error(403, "AccessDenied"))
    place.cluster.query(submission(place.url))
    assert "AccessDenied" in str(error_of(place.cluster, WAIT))
    wait_for_cleaning(place)
    assert not place.keys()


@pytest.mark.parametrize("service", ["seaweedfs", "moto"])
def test_a_jobs_file_has_the_same_bytes_as_a_statements(start_cluster, request, monkeypatch, service):
    monkeypatch.setenv("no_proxy", "*")
    server = request.getfixturevalue(service)
    client, url = (Service(server).client, server) if service == "moto" else (server.client, server.url)
    place = Place(start_cluster(workers=1), client, url)
    request.addfinalizer(place.proxy.stop)
    folder = "a b+é=&"
    for rows in 20_000, 0, 1:
        select = f"SELECT n, repeat('x', 1000) FROM generate_series(1, {rows}) AS s(n) ORDER BY n"
        export = f"COPY ({select}) TO '{place.url}/{folder}/{{}}.csv' (HEADER false)"
        for sql in export.format("plain"), f"SUBMIT JOB 'of{rows}' AS " + export.format("job"), f"WAIT FOR JOB 'of{rows}'":
            place.cluster.query(sql)
        content = place.get(f"{folder}/job.csv")
        assert content.count(b"\n") == rows and content == place.get(f"{folder}/plain.csv")
        assert "crossdock-job" in {name.lower() for name in client.head_object(Bucket=place.bucket, Key=f"{folder}/job.csv")["Metadata"]}
