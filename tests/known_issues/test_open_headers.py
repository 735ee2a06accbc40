"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import pytest


@pytest.fixture
def files(cluster, tmp_path):
    cluster.query(f"CREATE LOCATION t8 '{tmp_path}' WITH (writable)")
    yield cluster
    cluster.query("DROP LOCATION t8")


@pytest.mark.parametrize("text", [
    "OrderID,CustomerID,OrderDate\n",
    pytest.param("customerId\nC001\nC002\n", marks=pytest.mark.xfail(strict=True, reason="t8b in journal/open-bugs.md"))])
def test_t8b_an_ordinary_header_needs_no_option(files, tmp_path, text):
    (tmp_path / "a.csv").write_text(text)
    assert files.value(f"SELECT count(*) FROM '{tmp_path}/a.csv'") == text.count("\n") - 1


@pytest.mark.xfail(strict=False, reason="t8d in journal/open-bugs.md")
@pytest.mark.parametrize("names, values, rows", [('"Sales Rep"', "('Ann'), ('Bob')", 2), ('"<18", "18+"', "(1, 2)", 0)])
def test_t8d_an_export_is_read_back_without_an_option(files, tmp_path, names, values, rows):
    files.query(f"COPY (SELECT * FROM (VALUES {values}) v({names}) LIMIT {rows}) TO '{tmp_path}/a.csv'")
    assert files.value(f"SELECT count(*) FROM '{tmp_path}/a.csv'") == rows
