"""Values whose text is not yet PostgreSQL's. Each expects that text."""
import pytest


@pytest.mark.xfail(strict=True, reason="a few values have a neighbouring type, and so another text than in PostgreSQL")
@pytest.mark.parametrize("value, text", [
    ("right(current_time::text, 3)", "+00"),
    ("to_char(now(), 'TZ')", "GMT"),
    ("interval '2000000 hours' * 2", "4000000:00:00"),
    ("(SELECT sum(x) FROM (VALUES (0.1::real), (0.2::real)) t(x))", "0.3"),
    ("concat(coalesce((SELECT NULL), 'a'::char(2)), '|')", "a|"),
    ("timestamp '1960-07-01' AT TIME ZONE 'Europe/Oslo'", "1960-06-30 22:00:00+00"),
    ("length(repeat('a', 70)::name)", "63")])
def test_a_value_has_the_text_of_its_type_in_postgresql(cluster, value, text):
    with cluster.connect() as connection:
        connection.execute("SET TimeZone = 'GMT'")
        assert connection.execute(f"SELECT ({value})::text").fetchone() == (text,)
