"""Known issues of other parties' catalogs and buckets."""
import io
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import wait_until
from lake.files import REFUSED, answer
from lake.parties import admits_doubt, error_of, kill_coordinator
from lake.proxy import is_commit, s3_error
from lake.spark import attach_crossdock
from test_attached_faults import lake, wait_for_cleaning  # noqa: F401
from test_clocks import with_a_table_dated_tomorrow
from test_exports import EXPORT, is_copy_to, objects_in, outage, place, start_drill  # noqa: F401
from test_spark import spark  # noqa: F401


@pytest.mark.xfail(strict=True, reason="REPEATABLE READ cannot tell that an object on S3 was deleted before it first listed the folder")
def test_repeatable_read_notices_a_file_that_was_deleted_after_the_first_statement(place):
    for name in "ab":
        place.put(f"events/{name}.csv", b"n\n1\n")
    with place.cluster.connect() as connection, suppress(psycopg.errors.SerializationFailure):
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        place.client.delete_object(Bucket=place.bucket, Key="events/b.csv")
        assert connection.execute(f"SELECT count(*) FROM '{place.url}/events'").fetchall() == [(2,)]


@pytest.mark.xfail(strict=True, reason="a commit to another catalog that stays in doubt leaves its files, even if it did not land")
def test_a_commit_in_doubt_that_did_not_land_leaves_no_file(lake):
    lake.make([1])
    lake.catalog.once(is_commit, lambda _: lake.theirs.rename_table("sales.t", "sales.renamed") and (504, {}, b"{}"))
    assert admits_doubt(error_of(lake.cluster, "INSERT INTO lake.sales.t VALUES (2)"))
    wait_for_cleaning(lake)
    assert lake.their_numbers("sales.renamed") == [1]
    assert sum(key.endswith(".parquet") and "/later" not in key for key in lake.warehouse.keys()) == 1


@pytest.mark.xfail(strict=True, reason="a store that has restarted may hold a backup, after which the write may have been committed")
def test_an_insert_during_which_the_store_and_the_coordinator_stop_leaves_no_file(lake):
    lake.make([1])
    is_dead = threading.Event()

    def store_and_stop(request):
        answer = request.forward()
        lake.cluster.stores[0].kill()
        kill_coordinator(lake.cluster, is_dead)
        return answer

    lake.files.once(lambda request: request.method == "PUT" and ".parquet" in request.path, store_and_stop)
    assert error_of(lake.cluster, "INSERT INTO lake.sales.t VALUES (2)") and is_dead.wait(10)
    lake.cluster.restore()
    wait_for_cleaning(lake)
    assert sum(key.endswith(".parquet") and "/later" not in key for key in lake.warehouse.keys()) == 1


@pytest.mark.xfail(strict=True, reason="other programs can see a part of an export, even of one that then fails")
def test_other_programs_never_see_a_part_of_an_export(place):
    seen = []

    def look_and_fail(_):
        wait_until(lambda: sum("out/k" in path and status == 200 for _, path, status in place.proxy.seen) == 3, "the other copies")
        seen.extend(place.visible())
        return s3_error(400, "InvalidRequest")

    place.proxy.once(is_copy_to("k=3"), look_and_fail)
    assert error_of(place.cluster, EXPORT.format(place.url))
    assert not seen


@pytest.mark.xfail(strict=True, reason="Spark wants a log of snapshots, and takes none that has a date in the future")
def test_spark_can_expire_versions_after_a_coordinator_whose_clock_was_ahead(spark, start_cluster, tmp_path):
    cluster = with_a_table_dated_tomorrow(start_cluster, tmp_path)
    spark.sql(f"CALL {attach_crossdock(spark, cluster)}.system.expire_snapshots('public.t', timestamp'2099-01-01', 1)").collect()
    assert cluster.value("SELECT count(*) FROM system.table_versions") == 1


@pytest.mark.xfail(strict=False, reason="the coordinator gives up another party's bucket after 4 s while it completes a write")
def test_an_export_outlasts_an_outage_while_its_files_are_put_in_place(place):
    """It is a race only in that a stalled coordinator may sleep through the outage."""
    place.proxy.always(is_copy_to("k=3"), outage(12))
    assert error_of(place.cluster, EXPORT.format(place.url)) is None


@pytest.mark.xfail(strict=False, raises=psycopg.errors.IoError, reason="the coordinator gives up another party's bucket after 4 s while it completes a write")
def test_an_insert_into_an_attached_table_outlasts_an_outage_while_its_manifests_are_written(lake):
    """It is a race only in that a stalled coordinator may sleep through the outage."""
    lake.make([1])
    lake.files.always(lambda request: request.method == "PUT" and ".avro" in request.path, outage(30))
    lake.cluster.query("INSERT INTO lake.sales.t VALUES (2)")
    assert lake.their_numbers() == [1, 2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each pattern is listed by itself, one after the other")
def test_two_patterns_in_one_query_agree_about_another_programs_new_file(place):
    """The file comes while another folder is listed, which the query names between the two."""
    added, lock = [], threading.Lock()

    def add_once(_):
        with lock:  # A slow listing is sent twice.
            if not added:
                added.append(place.put("events/b.csv", b"n\n2\n"))

    for folder in "events", "between":
        place.put(f"{folder}/a.csv", b"n\n1\n")
    place.proxy.always(lambda request: "list-type" in request.path and "between" in request.path, add_once)
    counts = ", ".join(f"(SELECT count(*) FROM '{place.url}/{name}')" for name in ("events", "between", "events/*.csv"))
    [(in_folder, _, matching)] = place.cluster.query(f"SELECT {counts}")
    assert in_folder == matching


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="each pattern is listed by itself, one after the other")
def test_two_patterns_in_one_query_agree_about_a_file_that_another_program_deletes(place):
    """The file goes while another folder is listed. It is a race in whether the worker that counts its rows has it cached."""
    def delete(_):
        place.client.delete_object(Bucket=place.bucket, Key="events/b.parquet")

    file = io.BytesIO()
    pq.write_table(pa.table({"n": [1]}), file)
    for name in "events/a", "events/b", "between/a":
        place.put(f"{name}.parquet", file.getvalue())
    counts = ", ".join(f"(SELECT count(*) FROM '{place.url}/{name}')" for name in ("events", "between", "events/*.parquet"))
    place.cluster.query(f"SELECT {counts}")
    place.proxy.always(lambda request: "list-type" in request.path and "between" in request.path, delete)
    assert answer(place.cluster, f"SELECT {counts}") in (REFUSED, [(1, 1, 1)], [(2, 1, 2)])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a cluster that starts from a snapshot cannot tell that the export's writer is alive")
def test_a_restore_drill_does_not_fail_an_export_of_the_live_cluster(place, start_cluster):
    """The last copy has been made when the drill starts, but the live cluster has not been told."""
    is_copied, may_answer = threading.Event(), threading.Event()

    def answer_late(request):
        answer = request.forward()
        is_copied.set()
        may_answer.wait(120)
        return answer

    place.proxy.always(is_copy_to("k=3"), answer_late)
    with ThreadPoolExecutor(1) as threads:
        export = threads.submit(error_of, place.cluster, EXPORT.format(place.url))
        try:
            wait_until(lambda: is_copied.is_set() and len(place.visible()) == 4, "the copies")
            start_drill(place, start_cluster)
            wait_until(lambda: not objects_in(place, "out/_temporary"), "the drill to clean up")
        finally:
            may_answer.set()
        assert export.result() is None
