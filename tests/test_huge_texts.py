"""One call on one text of hundreds of megabytes can be stopped without a restart of its worker."""
import hashlib

import psycopg
import pytest

from harness import Running, wait_until
from harness.memory import check_no_restart

HUGE = "repeat(letters, 100000000 + n)"


@pytest.mark.parametrize("call, letters", [
    (f"initcap({HUGE})", "éı"), (f"translate({HUGE}, 'éab', 'xyz')", "abcd"), (f"upper({HUGE})", "éı"),
    (f"replace({HUGE}, 'a', 'é')", "aaaa"), ("(string_to_array(repeat(letters, 30000000 + n), ','))[n]", ",,,,")])
def test_a_cancel_during_one_pass_over_a_huge_text_restarts_no_worker(start_cluster, call, letters):
    cluster = start_cluster(workers=1, cores=1, memory_mib=12288)
    cluster.query(f"CREATE TABLE t AS SELECT '{letters}' AS letters, n::int FROM generate_series(1, 1000) AS s(n)")
    [worker] = cluster.workers
    idle_seconds = worker.cpu_seconds()
    query = Running(cluster, f"SELECT max(length({call})) FROM t")
    query.wait_until(lambda: worker.cpu_seconds() > idle_seconds + 1, "the call began")
    query.cancel()
    with pytest.raises(psycopg.errors.QueryCanceled):
        query.rows()
    wait_until(lambda: worker.attempt_threads() == 0, "the attempt to end")
    check_no_restart(cluster, query.error)


def test_a_long_text_is_changed_as_its_parts_are(cluster):
    calls = ["upper({})", "lower({})", "initcap({})", "reverse({})", "translate({}, 'é😀a', 'x€')", "translate({}, NULL, 'a')",
             "replace({}, 'aı😀BΣ', 'x')", "replace({}, '', 'x')", "replace({}, 'none', 'x')", "replace({}, NULL, 'x')"]
    for call in calls:
        whole, parts = call.format("repeat(part, 300000)"), f"repeat({call.format('part')}, 300000)"
        sql = f"SELECT {whole} IS NOT DISTINCT FROM {parts} FROM (VALUES ('éaı😀BΣe\u0301cd '), ('abCDef '), (NULL)) AS t(part)"
        assert cluster.query(sql) == [(True,)] * 3, call
    assert cluster.value("SELECT replace(repeat('a', 3000001), 'aaa', '')") == "a"
    assert cluster.value("SELECT reverse('a' || repeat('é', 2000000) || 'b') = 'b' || repeat('é', 2000000) || 'a'")


@pytest.mark.parametrize("part, inner, outer", [("é😀a", 1, 300_001), ("a", 1, 1 << 21), ("éa", 400_001, 3), ("éa", 400_001, -1), ("", 1, 1 << 30)])
def test_a_long_repetition_has_every_letter(cluster, part, inner, outer):
    sql = f"SELECT md5(repeat(repeat(part, {inner}), n)) FROM (VALUES ('{part}', {outer})) AS t(part, n)"
    assert cluster.value(sql) == hashlib.md5((part * inner * outer).encode()).hexdigest()


def test_a_cancel_during_an_ilike_on_a_huge_text_restarts_no_worker(start_cluster):
    cluster = start_cluster(workers=1, cores=1, memory_mib=12288)
    cluster.query("CREATE TABLE t AS SELECT repeat('É', 99) || 'İ' AS letters, n::int FROM generate_series(1, 1000) AS s(n)")
    [worker] = cluster.workers
    idle_seconds = worker.cpu_seconds()
    query = Running(cluster, "SELECT bool_or(repeat(letters, 2000000 + n) ILIKE '%éb%') FROM t")
    query.wait_until(lambda: worker.cpu_seconds() > idle_seconds + 1, "the call began")
    query.cancel()
    wait_until(lambda: worker.attempt_threads() == 0, "the attempt to end")
    check_no_restart(cluster, query.error)
