"""The first ten minutes: `demo`, `up`, `down`, `generate` and `bench`."""
import json
import re
import signal
import subprocess
from contextlib import contextmanager, suppress
from pathlib import Path

import duckdb
import pytest

from harness import BINARY, ROOT, crossdock, wait_until
from harness.cluster import base_environment

SMALL = ["--workers", "2", "--cores", "1", "--memory", "512MiB"]


@pytest.fixture
def home(tmp_path):
    return tmp_path / "home"


def node_ids(home):
    """The processes whose --dir lies under `home`."""
    ids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            ids += [int(path.parent.name)] * (f"--dir\0{home}/" in path.read_text(errors="replace"))
    return ids


@contextmanager
def up(home):
    with subprocess.Popen([BINARY, "up", "--home", home, *SMALL], env=base_environment(),
                          stdout=subprocess.PIPE, text=True) as process:
        try:
            assert any("crossdock down" in line for line in process.stdout)
            yield process
        finally:
            process.kill()


def succeed(*arguments):
    done = crossdock(*arguments)
    assert done.returncode == 0, done.stderr
    return done.stdout


def test_tables_outlast_down_and_up_and_no_credentials_are_typed(home, harrowgate):
    with up(home) as process:
        assert "already running" in crossdock("up", "--home", home).stderr
        assert (home / "local/access.json").stat().st_mode & 0o077 == 0
        succeed("load", "--home", home, "depots", harrowgate / "depots")
        assert "is down" in succeed("down", "--home", home)
        assert node_ids(home) == [] and process.wait() == 0
    assert "No local cluster" in succeed("down", "--home", home)
    assert "crossdock up" in crossdock("sql", "--home", home, "SELECT 1").stderr
    with up(home):
        assert succeed("sql", "--home", home, "--format", "csv", "SELECT count(*) AS n FROM depots") == "n\n400\n"


def test_files_on_this_machine_need_no_loading_and_the_clusters_own_stay_closed(home, harrowgate):
    with up(home):
        assert succeed("sql", "--home", home, "--format", "csv", f"SELECT count(*) AS n FROM '{harrowgate}/depots'") == "n\n400\n"
        for path in [home / "local/access.json", "/proc/self/environ"]:
            assert "42501" in crossdock("sql", "--home", home, f"SELECT * FROM read_csv('{path}')").stderr


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
def test_no_node_outlives_up(home, ending):
    with up(home) as process:
        assert len(node_ids(home)) == 4
        process.send_signal(ending)
        wait_until(lambda: node_ids(home) == [], "the nodes to end")


def test_the_demo_survives_its_kill(home):
    output = succeed("demo", "--home", home, "--orders", 300_000, "--exit", *SMALL)
    assert "was killed" in output and "Both answers are exact" in output
    assert re.search(r"done again: [1-9]\d* of [1-9]", output)
    assert node_ids(home) == [] and not any(path.is_dir() for path in (home / "demo").iterdir())


def test_the_benchmarks_print_their_figures(home, large_harrowgate, harrowgate):
    job = succeed("bench", "job", "--home", home, "--data", large_harrowgate, "--runs", 1, *SMALL)
    assert {"no_faults_s", "killed_s", "cpu_s"} <= json.loads(job.splitlines()[-1]).keys()
    mix = succeed("bench", "mix", "--home", home, "--data", harrowgate, "--rates", "5,20", "--seconds", 1, "--alone",
                  "--give-up", 20, *SMALL)
    assert [point["queries"] for point in json.loads(mix.splitlines()[-1])["curve"]] == [4, 16]


def test_the_benchmark_notices_a_wrong_answer(home, tmp_path):
    succeed("generate", tmp_path / "data", "--orders", 30_000)
    (tmp_path / "data/events/part-00007.parquet").unlink()
    done = crossdock("bench", "job", "--home", home, "--data", tmp_path / "data", *SMALL)
    assert done.returncode == 1 and "WRONG ANSWER" in done.stderr


def test_the_remote_benchmark_checks_each_row_as_it_arrives(cluster):
    def bench(seed):
        return cluster.command("bench", "remote", "--url", cluster.url(), "--orders", 60_000, "--seed", seed,
                               "--workers", 3, "--runs", 1, "--every", 1)

    assert "rows, exact" in bench(seed=1).stdout
    assert "WRONG ANSWER: row 1 " in bench(seed=2).stderr


def test_the_heavier_mix_drives_a_remote_cluster_as_several_users_and_checks_its_lookups(cluster):
    def bench(seed):
        return cluster.command("bench", "remote-mix", "--url", cluster.url(), "--orders", 60_000, "--seed", seed,
                               "--heavier", "--users", 3, "--rates", 100, "--seconds", 1, *["--alone"] * (seed != 1))

    assert "WRONG ANSWER to SELECT order_id" in bench(seed=2).stderr
    done = bench(seed=1)
    assert "late_by_carrier" in done.stdout, done.stderr
    [point] = json.loads(done.stdout.splitlines()[-1])["curve"]
    assert point["queries"] == 100 and point["job_s"] and point["hit_rate"] > 0.5


def test_the_generators_shares_add_up_to_the_definition(tmp_path):
    for share in range(3):
        succeed("generate", tmp_path / f"share{share}", "--orders", 30_011, "--seed", 7, "--share", f"{share}/3")
    db = duckdb.connect()
    db.execute("SET VARIABLE orders = 30011; SET VARIABLE seed = 7")
    db.execute((ROOT / "benchmarks/harrowgate/tables.sql").read_text())
    for table, rows in db.sql("FROM table_sizes").fetchall():
        written, defined = f"FROM '{tmp_path}/*/{table}/*.parquet'", f"FROM {table}_rows(0, {rows})"
        assert db.sql(written).description == db.sql(defined).description
        assert db.sql(f"{written} ORDER BY ALL").fetchall() == db.sql(f"{defined} ORDER BY ALL").fetchall()
