"""A job's single file appears once, even if its owner takes it away before the job has ended."""
# ruff: noqa: F811
import threading

import pytest
from harness import wait_until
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


def is_part(request):
    return request.is_copy and "partNumber" in request.path


def uploads(place):
    return place.client.list_multipart_uploads(Bucket=place.bucket).get("Uploads")


def wait_for_cleaning(place):
    wait_until(lambda: not uploads(place) and place.keys() == place.visible(), "the waste to be deleted")


def test_a_file_that_is_taken_away_during_the_failover_is_not_written_again(place):
    assert Crash(place.cluster, [place.proxy], shows_the_file).during([submission(place.url), WAIT])
    assert place.get("out.csv") == CONTENT
    place.client.delete_object(Bucket=place.bucket, Key="out.csv")
    assert "no longer shows whether" in str(error_of(place.cluster.restore(), WAIT))
    assert not place.visible()


@pytest.mark.parametrize("is_taken", [False, True])
def test_a_file_is_not_written_again_after_a_lost_answer(place, is_taken):
    def lose(request):
        answer = lose_the_answer(request)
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


@pytest.mark.parametrize("has_appeared", [False, True])
def test_a_local_file_appears_once(start_cluster, tmp_path, has_appeared):
    cluster = start_cluster(start=False, workers=1)
    cluster.coordinator.environment |= preloading(tmp_path, DIES_AT_RENAMING % has_appeared)
    (folder := tmp_path / "exports").mkdir()
    cluster.restore().query(f"CREATE LOCATION exports '{folder}' WITH (writable)")
    cluster.coordinator.should_run = False
    error_of(cluster, submission(folder))
    cluster.coordinator.wait()
    del cluster.coordinator.environment["LD_PRELOAD"]
    if has_appeared:
        (folder / "out.csv").unlink()
        assert "no longer shows whether" in str(error_of(cluster.restore(), WAIT))
        assert not (folder / "out.csv").exists()
    else:
        cluster.restore().query(WAIT)
        assert (folder / "out.csv").read_bytes() == CONTENT
    wait_until(lambda: not list(folder.glob("_temporary*")), "the hidden folder to be deleted")


def test_a_crash_before_the_receipt_leaves_no_upload(place):
    assert Crash(place.cluster, [place.proxy], is_part).during([submission(place.url), WAIT])
    assert uploads(place)
    place.cluster.restore().query(WAIT)
    wait_for_cleaning(place)
    assert place.get("out.csv") == CONTENT


@pytest.mark.parametrize("answer", [s3_error(403, "AccessDenied"), s3_error(501, "NotImplemented"), (200, {}, b"")], ids=lambda answer: answer[0])
def test_a_bucket_that_does_not_copy_into_a_part_gets_a_plain_copy(place, answer):
    place.proxy.always(is_part, lambda _: answer)
    place.cluster.query(submission(place.url))
    place.cluster.query(WAIT)
    assert "by a plain copy" in place.cluster.coordinator.log()
    wait_for_cleaning(place)
    assert place.get("out.csv") == CONTENT


def test_a_job_fails_and_leaves_nothing_if_the_bucket_refuses_to_show_its_file(place):
    place.proxy.always(shows_the_file, lambda _: s3_error(403, "AccessDenied"))
    place.cluster.query(submission(place.url))
    assert "AccessDenied" in str(error_of(place.cluster, WAIT))
    wait_for_cleaning(place)
    assert not place.keys()


def test_a_job_can_be_cancelled_while_the_bucket_copies_its_file(place):
    is_copying, is_cancelled = threading.Event(), threading.Event()
    place.proxy.always(is_part, lambda _: is_copying.set() or is_cancelled.wait(120) and s3_error(500, "InternalError"))
    place.cluster.query(submission(place.url))
    wait_until(is_copying.is_set, "the copy")
    place.cluster.query("CANCEL JOB 'out'")
    is_cancelled.set()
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
    assert "by a plain copy" not in place.cluster.coordinator.log()
