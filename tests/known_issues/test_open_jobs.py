"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import subprocess

import pytest
from harness import crossdock
from test_jobs_once import ROWS, Crash, place, store  # noqa: F401
from test_local_restore import up


@pytest.mark.xfail(strict=False, reason="t5d in journal/open-bugs.md")
def test_t5d_the_folder_of_a_job_that_has_succeeded_has_its_mark(place):  # noqa: F811
    crash = Crash(place.cluster, [place.proxy], lambda request: request.method == "PUT" and request.path.endswith("_published"))
    assert crash.during([f"SUBMIT JOB 'out' AS COPY ({ROWS}) TO '{place.url}/out'", "WAIT FOR JOB 'out'"])
    place.cluster.restore().query("WAIT FOR JOB 'out'")
    assert place.client.list_objects_v2(Bucket=place.bucket, Prefix="out/_SUCCESS").get("Contents")


@pytest.mark.xfail(strict=False, reason="t5e in journal/open-bugs.md")
def test_t5e_a_local_cluster_that_is_put_back_does_not_export_again(tmp_path):
    home, backup, out = tmp_path / "home", tmp_path / "backup", tmp_path / "exports"
    out.mkdir()

    def sql(text):
        return crossdock("sql", "--home", home, text, timeout=100)

    with up(home):
        sql(f"CREATE LOCATION exports '{out}' WITH (writable)")
        sql(f"SUBMIT JOB 'j' AS COPY (SELECT max(md5(repeat(n::text, 4000))) FROM generate_series(1, 500000) s(n)) TO '{out}/o' (APPEND)")
    subprocess.run(["cp", "-a", home, backup], check=True)
    with up(home):
        assert sql("WAIT FOR JOB 'j'").returncode == 0
    # As `rsync -aX --delete` does it.
    for path in sorted(home.rglob("*"), reverse=True):
        if not (backup / path.relative_to(home)).exists():
            path.rmdir() if path.is_dir() else path.unlink()
    subprocess.run(["cp", "-a", f"{backup}/.", home], check=True)
    with up(home):
        sql("WAIT FOR JOB 'j'")
    assert len(list(out.glob("o/*.parquet"))) == 1
