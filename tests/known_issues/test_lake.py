"""Known issues of other parties' catalogs and buckets."""
import threading

import pytest
from lake.parties import admits_doubt, error_of, kill_coordinator
from lake.proxy import is_commit
from lake.spark import attach_crossdock
from test_attached_faults import wait_for_cleaning
from test_clocks import with_a_table_dated_tomorrow
from test_exports import place  # noqa: F401
from test_large_folders import FILES_A_DAY, Bucket
from test_spark import spark  # noqa: F401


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


@pytest.mark.xfail(strict=True, reason="Spark wants a log of snapshots, and takes none that has a date in the future")
def test_spark_can_expire_versions_after_a_coordinator_whose_clock_was_ahead(spark, start_cluster, tmp_path):
    cluster = with_a_table_dated_tomorrow(start_cluster, tmp_path)
    spark.sql(f"CALL {attach_crossdock(spark, cluster)}.system.expire_snapshots('public.t', timestamp'2099-01-01', 1)").collect()
    assert cluster.value("SELECT count(*) FROM system.table_versions") == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="inferring a folder's columns needs its whole listing")
def test_a_filter_on_partitions_shortens_the_listing_of_a_folder_whose_columns_are_inferred(place):
    bucket = Bucket(place)
    listed = []
    entry_of = bucket.entry
    bucket.entry = lambda name: listed.append(name) or entry_of(name)
    assert bucket.cluster.value(f"SELECT sum(n) FROM '{bucket.events}' WHERE year = 2026 AND day = 17") == FILES_A_DAY
    listed_files = len(bucket.objects.keys() & listed)
    assert listed_files < len(bucket.objects) / 2
