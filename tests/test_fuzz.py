"""A slice of the fuzzer in fuzz/. To replay a seed that fails: `cd tests; python -m fuzz SEED`."""
import pytest

from fuzz import orders, pieces, rounds
from fuzz.engines import postgres_programs, postgres_server
from harness import require


@pytest.fixture
def postgres():
    require(postgres_programs(), "a PostgreSQL server")
    with postgres_server() as address:
        yield address


@pytest.mark.parametrize("round", range(3))
@pytest.mark.long
def test_random_queries_have_the_answers_of_duckdb_or_postgresql(postgres, round):
    first = round * rounds.SEEDS_PER_ROUND
    counts, reports = rounds.run(range(first, first + rounds.SEEDS_PER_ROUND), postgres)
    assert not reports, "\n".join(reports)
    compared = sum(count for verdict, count in counts.items() if verdict.startswith("equal to"))
    assert compared > 0.9 * rounds.SEEDS_PER_ROUND
    # DuckDB lacks some of the syntax, such as WITH TIES, and leaves about a tenth to PostgreSQL.
    assert counts["equal to DuckDB"] > 0.75 * rounds.SEEDS_PER_ROUND
    assert counts[rounds.UNJUDGED] < 0.02 * rounds.SEEDS_PER_ROUND
    assert [what for what in rounds.EVIDENCE if not counts[f"queries that {what}"]] == []


def test_random_queries_about_orders_and_equal_values_have_the_answers_of_postgresql(postgres):
    seeds = range(orders.FIRST_SEED, orders.FIRST_SEED + 200)
    counts, reports = rounds.run(seeds, postgres)
    assert not reports, "\n".join(reports)
    assert counts["equal to PostgreSQL"] > 0.9 * len(seeds)


def test_shrinking_keeps_only_what_fails():
    def value(text):
        return pieces.piece(text, "0")

    text = f"SELECT {value(value('a') + ' + ' + value('bad'))}, {value('b')}{pieces.piece(' WHERE c')}"
    assert pieces.plain(pieces.shrink(text, lambda text: "bad" in text)) == "SELECT bad, 0"
