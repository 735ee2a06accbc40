"""The first ten minutes: `demo`, `up`, `down`, `generate` and `bench`."""
import json
import os
import re
import shutil
import signal
import subprocess
from contextlib import contextmanager, suppress
from pathlib import Path

import duckdb
import pytest

from harness import BINARY, ROOT, crossdock, require, wait_until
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
def up(home, command=("up",), environment=None):
    """The process's `printed` is what it said before it was ready."""
    with subprocess.Popen([BINARY, *command, "--home", home, *SMALL], env=base_environment() | (environment or {}),
                          stdout=subprocess.PIPE, text=True) as process:
        try:
            process.printed = ""
            while "crossdock down" not in process.printed:
                line = process.stdout.readline()
                assert line, process.printed
                process.printed += line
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


def test_files_on_this_machine_need_no_loading_and_the_clusters_own_stay_closed(tmp_path, harrowgate):
    home = tmp_path / "07:30"
    with up(home):
        assert succeed("sql", "--home", home, "--format", "csv", f"SELECT count(*) AS n FROM '{harrowgate}/depots'") == "n\n400\n"
        for path in [home / "local/access.json", "/proc/self/environ"]:
            assert "42501" in crossdock("sql", "--home", home, f"SELECT * FROM read_csv('{path}')").stderr
        succeed("sql", "--home", home, "DROP LOCATION this_machine")
        succeed("down", "--home", home)
    with up(home):
        assert "42501" in crossdock("sql", "--home", home, f"SELECT count(*) FROM '{harrowgate}/depots'").stderr


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
def test_no_node_outlives_up(home, ending):
    with up(home) as process:
        assert len(node_ids(home)) == 4
        process.send_signal(ending)
        wait_until(lambda: node_ids(home) == [], "the nodes to end")


def test_up_starts_again_after_admin_has_a_new_password(home):
    with up(home):
        succeed("sql", "--home", home, "CREATE TABLE t AS SELECT 7 AS n; ALTER USER admin PASSWORD 'my own p@ssword'")
        succeed("down", "--home", home)
    with up(home) as process:
        assert "postgresql://admin@" in process.printed and "CROSSDOCK_PASSWORD" in process.printed
        done = crossdock("sql", "--home", home, "--format", "csv", "TABLE t", environment={"CROSSDOCK_PASSWORD": "my own p@ssword"})
        assert done.stdout == "n\n7\n", done.stderr


def test_down_keeps_the_audit_trail_and_stops_an_up_that_was_suspended(home):
    with up(home) as process:
        succeed("sql", "--home", home, "CREATE TABLE evidence AS SELECT 1 AS n")
        process.send_signal(signal.SIGSTOP)
        assert crossdock("down", "--home", home, timeout=60).returncode == 0
    with up(home):
        assert "CREATE TABLE evidence" in succeed("sql", "--home", home, "--format", "csv", "TABLE system.audit")


def test_closing_the_terminal_keeps_the_audit_trail_and_spares_an_up_under_nohup(home):
    before = signal.signal(signal.SIGHUP, signal.SIG_DFL)
    try:
        with up(home) as process:
            succeed("sql", "--home", home, "CREATE TABLE evidence AS SELECT 1 AS n")
            process.send_signal(signal.SIGHUP)
            assert process.wait(60) == 0
        signal.signal(signal.SIGHUP, signal.SIG_IGN)
        with up(home) as process:
            process.send_signal(signal.SIGHUP)
            assert "CREATE TABLE evidence" in succeed("sql", "--home", home, "--format", "csv", "TABLE system.audit")
    finally:
        signal.signal(signal.SIGHUP, before)


def test_up_replaces_a_worker_when_nobody_reads_its_output(home):
    with up(home) as process:
        process.stdout.close()
        for _ in range(2):
            victim = next(id for id in node_ids(home) if "\0worker\0" in Path(f"/proc/{id}/cmdline").read_text())
            os.kill(victim, signal.SIGKILL)
            wait_until(lambda: victim not in node_ids(home) and len(node_ids(home)) == 4, "another worker")
        succeed("sql", "--home", home, "SELECT 1")


def test_up_starts_on_a_full_disk(home):
    home.mkdir()
    mounted = subprocess.run(["mount", "-t", "tmpfs", "-o", "size=60m", "none", home], capture_output=True)
    require(mounted.returncode == 0, "root, to mount a small disk")
    try:
        with up(home):
            succeed("sql", "--home", home, "CREATE TABLE t AS SELECT 7 AS n")
            succeed("down", "--home", home)
        with pytest.raises(OSError, match="No space"):
            (home / "filler").write_bytes(bytes(64 << 20))
        with up(home):
            assert succeed("sql", "--home", home, "--format", "csv", "TABLE t") == "n\n7\n"
    finally:
        subprocess.run(["umount", "--lazy", home], check=True)


def test_the_demo_deletes_no_file_of_the_users(home):
    def plant():
        (home / "demo/slides").mkdir(parents=True)
        (home / "demo/slides/talk.md").write_text("the only copy")

    plant()
    demo = ["demo", "--home", home, "--orders", 20_000, "--exit", *SMALL]
    assert "did not make" in crossdock(*demo).stderr
    (home / "demo").rename(home / "moved")
    succeed(*demo)
    plant()
    succeed(*demo)
    assert (home / "moved/slides/talk.md").exists() and (home / "demo/slides/talk.md").exists()


def test_the_demo_leaves_the_folders_of_nodes_that_were_started_by_hand(start_cluster, home):
    """Their coordinator has the folder that the demo wants, and their store has one below it."""
    cluster = start_cluster(workers=0)
    cluster.query("CREATE TABLE t (n int)")
    shutil.copytree(cluster.coordinator.dir, home / "demo")
    cluster.stores[0].kill()
    cluster.stores[0].dir.rename(home / "demo/store")
    assert "did not make" in crossdock("demo", "--home", home, "--orders", 20_000, "--exit", *SMALL).stderr
    assert (home / "demo/store/identity").exists()


@pytest.mark.parametrize("role", ["coordinator", "worker"])
def test_a_node_writes_over_no_file_of_another_program(start_cluster, role):
    cluster = start_cluster(start=False, workers=1)
    node = cluster.coordinator if role == "coordinator" else cluster.workers[0]
    node.dir.mkdir(parents=True, exist_ok=True)
    (node.dir / "cluster-id").write_text("kafka-east\n")
    for each in cluster.nodes:
        each.start()
    wait_until(lambda: not node.is_running() or (node.dir / "cluster-id").read_text() != "kafka-east\n", "the node to stop or to write")
    assert (node.dir / "cluster-id").read_text() == "kafka-east\n"
    assert node.wait() == 1 and "another program's file" in node.log()


def test_a_demo_is_reached_by_the_commands_that_it_prints_and_by_no_others(tmp_path):
    home = tmp_path / "it's home"
    with up(home, ["demo", "--orders", "20000"]) as demo:
        assert "--demo" in crossdock("sql", "--home", home, "SELECT 1").stderr
        with up(home):
            succeed("sql", "--home", home, "CREATE TABLE orders AS SELECT 7 AS n")
            for pattern in ["Shell +(.*)", "`(.*)` stops it"]:
                command = re.search(pattern, demo.printed).group(1)
                subprocess.run(command, shell=True, input="DROP TABLE orders", text=True, env=base_environment(), check=True)
            assert demo.wait(60) == 0
            assert succeed("sql", "--home", home, "--format", "csv", "TABLE orders") == "n\n7\n"


def test_a_command_for_a_local_cluster_never_follows_the_environment_to_another(cluster, home, harrowgate):
    elsewhere = {"CROSSDOCK_URL": cluster.url(), "CROSSDOCK_SERVER": cluster.http_url, "CROSSDOCK_PASSWORD": cluster.password}
    create = "CREATE TABLE meant_for_home (n int)"
    with up(home, environment=elsewhere) as process:
        for command, *arguments in ("sql", create), ("load", "meant_for_home", harrowgate / "depots"):
            assert "names one cluster" in crossdock(command, "--home", home, *arguments, environment=elsewhere).stderr
        printed = re.search("Shell +(.*)", process.printed).group(1)
        subprocess.run(printed, shell=True, input=create, text=True, env=base_environment() | elsewhere, check=True)
        succeed("sql", "--home", home, "TABLE meant_for_home")
    assert cluster.value("SELECT count(*) FROM pg_tables WHERE tablename = 'meant_for_home'") == 0


def test_a_command_for_a_home_whose_cluster_is_down_does_not_follow_the_environment_either(cluster, home, harrowgate):
    elsewhere = {"CROSSDOCK_URL": cluster.url(), "CROSSDOCK_SERVER": cluster.http_url, "CROSSDOCK_PASSWORD": cluster.password}
    for option in ["--home", home], [f"--home={home}"]:
        for command, *arguments in ("sql", "CREATE TABLE meant_for_stopped (n int)"), ("load", "meant_for_stopped", harrowgate / "depots"):
            assert "names one cluster" in crossdock(command, *option, *arguments, environment=elsewhere).stderr
    assert cluster.value("SELECT count(*) FROM pg_tables WHERE tablename = 'meant_for_stopped'") == 0
    assert crossdock("sql", "SELECT 1", environment=elsewhere | {"CROSSDOCK_HOME": str(home)}).returncode == 0


def test_a_demo_that_is_stopped_before_its_verdict_fails(home):
    with subprocess.Popen([BINARY, "demo", "--home", home, "--exit", *SMALL], env=base_environment(), stdout=subprocess.PIPE) as demo:
        assert any(b"Starting" in line for line in demo.stdout)
        demo.terminate()
        assert demo.wait(60) == 1


def test_cargo_run_knows_which_program_to_start():
    """The README's commands name none, and the workspace has several."""
    metadata = subprocess.check_output(["cargo", "metadata", "--no-deps", "--offline", "--format-version", "1"], cwd=ROOT)
    assert [package["default_run"] for package in json.loads(metadata)["packages"] if package["default_run"]] == ["crossdock"]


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


def heavier_mix(cluster, seed):
    return cluster.command("bench", "remote-mix", "--url", cluster.url(), "--orders", 60_000, "--seed", seed,
                           "--heavier", "--users", 3, "--rates", 100, "--seconds", 1, *["--alone"] * (seed != 1))


def only_point(done):
    assert "late_by_carrier" in done.stdout, done.stderr
    [point] = json.loads(done.stdout.splitlines()[-1])["curve"]
    return point


def test_the_heavier_mix_drives_a_remote_cluster_as_several_users_and_checks_its_lookups(cluster):
    assert "WRONG ANSWER to SELECT order_id" in heavier_mix(cluster, seed=2).stderr
    point = only_point(heavier_mix(cluster, seed=1))
    assert point["queries"] == 100 and point["job_s"]


def test_most_of_what_the_heavier_mix_reads_comes_from_the_cache(start_cluster, harrowgate):
    # With several workers, a file is fetched again by each one that it spreads to, and that depends on how busy they are.
    cluster = start_cluster(workers=1).load_folders(harrowgate)
    heavier_mix(cluster, seed=2)
    hit_rate = only_point(heavier_mix(cluster, seed=1))["hit_rate"]
    [(cached, fetched)] = cluster.query("SELECT sum(cached_bytes), sum(fetched_bytes) FROM system.queries WHERE user_name <> 'admin'")
    assert hit_rate > 0.5 and hit_rate == pytest.approx(float(cached / (cached + fetched)), abs=0.001)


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
