"""The audit trail, the history of queries, metrics and alerts."""
import json
import os
import shutil
import subprocess
import time

import psycopg
import pyarrow
import pyarrow.parquet
import pytest
from harness import ROOT, Running, require, wait_until
from harness.clients import http, new_user, silent_query


def history_files(cluster):
    return set((cluster.stores[0].dir / "objects/history").glob("*.parquet"))


def test_the_trail_says_who_did_what_and_outlasts_the_coordinator(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    pyarrow.parquet.write_table(pyarrow.table({"n": [1, 2, 3]}), tmp_path / "rows.parquet")
    cluster.load("t", tmp_path / "rows.parquet")
    name, password = new_user(cluster, "none")
    cluster.query(f"CREATE VIEW v AS SELECT * FROM t; GRANT SELECT ON v TO {name}")
    with pytest.raises(psycopg.OperationalError):
        cluster.connect(name, "wrong")
    with cluster.connect(name, password) as connection:
        connection.execute("SELECT n FROM v")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("DELETE FROM t")
    assert http(f"{cluster.http_url}/iceberg/v1/namespaces/public/tables/t", (name, password))[0] == 403
    cluster.coordinator.terminate()
    cluster.coordinator.wait()
    cluster.restore()
    assert cluster.query(f"SELECT action, objects, sql, sqlstate FROM system.audit WHERE user_name = '{name}' ORDER BY started_at") == [
        ("login", "", None, "28P01"), ("login", "", None, None), ("statement", "public.t, public.v", "SELECT n FROM v", None),
        ("statement", "public.t", "DELETE FROM t", "42501"), ("login", "", None, None), ("open table", "public.t", None, "42501")]
    assert cluster.query(f"SELECT result_rows FROM system.history WHERE user_name = '{name}'") == [(3,)]
    assert cluster.value("SELECT count(*) FROM system.audit WHERE action = 'load' AND objects LIKE '%public.t%'") == 1
    assert cluster.value("SELECT count(*) FROM system.audit WHERE address IS NULL") == 0
    everything = str(cluster.query("SELECT * FROM system.audit"))
    assert f"CREATE USER {name}" in everything and password not in everything


def test_a_crash_loses_only_the_last_seconds_and_old_files_expire(start_cluster):
    cluster = start_cluster(workers=1, coordinator_options=["--history-days", "2"])
    cluster.query("SELECT 'ancient'")
    cluster.query("SELECT count(*) FROM system.audit")
    ancient = history_files(cluster)
    for path in ancient:
        os.utime(path, (time.time() - 3 * 86400,) * 2)
    cluster.coordinator.restart()
    cluster.restore().query("SELECT 'recent'")
    wait_until(lambda: history_files(cluster) and not history_files(cluster) & ancient, "old files to expire")
    wait_until(lambda: "'recent'" in str([pyarrow.parquet.read_table(path)["sql"].to_pylist() for path in history_files(cluster)]), "a batch")
    cluster.coordinator.restart()
    assert cluster.restore().query("SELECT sql FROM system.history WHERE sql LIKE 'SELECT ''%'") == [("SELECT 'recent'",)]


def test_metrics_are_live_and_a_lost_worker_stays_in_view(start_cluster):
    cluster = start_cluster(workers=2)
    login = ("admin", cluster.password)

    def metric(name):
        return sum(float(line.split()[-1]) for line in http(f"{cluster.http_url}/metrics", login)[1].splitlines() if line.startswith(name))

    before, job = metric("crossdock_worker_cpu_seconds_total"), Running(cluster, silent_query())
    job.wait_until(lambda: metric("crossdock_worker_cpu_seconds_total") > before + 1 and metric("crossdock_unfinished_tasks"), "it showed")
    job.wait_until(lambda: any(sample["busy_cores"] for sample in http(f"{cluster.http_url}/api/load", login)[1]["samples"]), "it was sampled")
    job.cancel()
    cluster.workers[0].kill()
    wait_until(lambda: metric("crossdock_departed_workers_total") == 1 and not metric("crossdock_unfinished_tasks"), "the loss to show")
    assert len(http(f"{cluster.http_url}/api/load", login)[1]["departures"]) == 1


def test_a_real_prometheus_scrapes_and_raises_an_alert(start_cluster, tmp_path):
    require(shutil.which("prometheus"), "prometheus")
    cluster = start_cluster(workers=0)
    scrape = {"job_name": "crossdock", "basic_auth": dict(zip(["username", "password"], new_user(cluster, "none"))),
              "static_configs": [{"targets": [f"{cluster.host}:{cluster.http_port}"]}]}
    (tmp_path / "config").write_text(json.dumps({"global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
                                                 "rule_files": [str(ROOT / "packaging/alerts.yaml")], "scrape_configs": [scrape]}))
    address = f"{cluster.host}:9090"
    prometheus = subprocess.Popen(["prometheus", "--config.file=config", "--storage.tsdb.path=data", f"--web.listen-address={address}"],
                                  cwd=tmp_path, stderr=subprocess.DEVNULL)

    def alerts():
        try:
            status, answer = http(f"http://{address}/api/v1/alerts")
        except OSError:
            return None
        return status == 200 and [alert["labels"]["alertname"] for alert in answer["data"]["alerts"]]

    try:
        wait_until(lambda: alerts() == ["CrossdockHasNoWorkers"], "an alert")
        cluster.add_worker()
        cluster.restore()
        wait_until(lambda: alerts() == [], "the alert to end")
    finally:
        prometheus.kill()
