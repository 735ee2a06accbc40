"""What is scanned for the sake of later queries never takes a query over its `max_scanned_mib`."""


PASSWORD = "a-long-phrase"


def analyst(cluster, limit_mib):
    cluster.query(f"CREATE USER ann PASSWORD '{PASSWORD}' ROLE read")
    cluster.query(f"ALTER ROLE ann SET max_scanned_mib = {limit_mib}")
    return cluster.connect("ann", PASSWORD)


def test_an_aggregate_with_too_many_states_is_not_scanned_twice(start_cluster):
    cluster = start_cluster(workers=2, reuse=True)
    cluster.query("CREATE TABLE events (k int, x bigint); ALTER TABLE events SET (maintenance = 'off')")
    for _ in range(6):
        cluster.query("INSERT INTO events SELECT mod(n, 50000), (random() * 9e15)::bigint FROM generate_series(1, 200000) s(n)")
    # It scans 14 MiB.
    query = "SELECT k, sum(x) FROM events GROUP BY 1 ORDER BY 2 DESC LIMIT 1"
    with analyst(cluster, 17) as ann:
        for result_cache in "off", "on":
            ann.execute(f"SET result_cache = {result_cache}")
            for _ in range(3):
                assert len(ann.execute(query).fetchall()) == 1
                cluster.query("INSERT INTO events VALUES (1, 1)")
