"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import psycopg
import pytest


def restarts(cluster):
    return sum(worker.log().count("cannot be stopped: restarting") for worker in cluster.workers)


def sqlstate_of(cluster, sql):
    try:
        cluster.query(sql)
    except psycopg.Error as error:
        return error.sqlstate


@pytest.mark.xfail(strict=False, reason="st1 in journal/open-bugs.md")
def test_st1_a_write_to_very_many_partitions_restarts_no_worker(start_cluster):
    cluster = start_cluster(workers=1, cores=2, memory_mib=256)

    def write(partitions):
        # The time limit keeps a write that goes well from making all of its files.
        return sqlstate_of(cluster, f"""SET statement_timeout = '20s';
                                        CREATE TABLE in_{partitions} WITH (partitioning = 'k') AS
                                        SELECT (n % {partitions})::int AS k, n FROM generate_series(1, 200000) AS s(n)""")

    assert (write(20), restarts(cluster)) == (None, 0)
    ended = write(200_000)  # It may finish, run out of time or be refused.
    assert restarts(cluster) == 0, f"the write ended with {ended}"


@pytest.mark.xfail(strict=False, reason="st2 in journal/open-bugs.md")
@pytest.mark.parametrize("sql", [
    "SELECT * FROM ids LEFT JOIN {wide} USING (n) ORDER BY s OFFSET 8999",
    "CREATE TABLE {wide}_joined AS SELECT * FROM ids LEFT JOIN {wide} USING (n)",
    "MERGE INTO {wide} AS w USING ids ON ids.n = w.n WHEN NOT MATCHED THEN INSERT (n) VALUES (ids.n)",
], ids=["sort", "write", "merge"])
def test_st2_rows_of_very_many_nulls_restart_no_worker(start_cluster, sql):
    cluster = start_cluster(workers=1, cores=2, memory_mib=256)
    cluster.query("CREATE TABLE ids AS SELECT n::bigint, md5(n::text) AS s FROM generate_series(1, 9000) AS s(n)")

    def outcome(columns):
        cluster.query(f"CREATE TABLE of_{columns} (n bigint, {', '.join(f'c{i} text' for i in range(columns))})")
        cluster.query(f"INSERT INTO of_{columns} (n) VALUES (1)")
        return sqlstate_of(cluster, sql.format(wide=f"of_{columns}")), restarts(cluster)

    assert outcome(400) == (None, 0)
    assert outcome(1600) == (None, 0), "1,600 columns"
