"""No import cycle has over five files, but for those that are listed here, which may only shrink."""
import pytest
from imports import CRATES, Crate, cycles, leaves

MOST_FILES = 5
LARGER = {"catalog": 68, "coordinator": 10, "crossdock": 6, "datafile": 6, "expression": 56, "frontend": 6,
          "operators": 37, "plan": 8, "scheduler": 26, "sql": 47, "storage": 10, "worker": 6}


@pytest.mark.parametrize("crate", sorted(folder.name for folder in CRATES.iterdir()))
def test_a_crate_has_no_large_import_cycle(crate):
    largest = max(map(len, cycles(Crate(crate).imports())), default=0)
    assert largest <= LARGER.get(crate, MOST_FILES), f"see: python tests/imports.py {crate}"
    assert crate not in LARGER or largest == LARGER[crate], "the cycle has shrunk, so lower its figure in LARGER"


def test_a_cycle_is_found_and_what_only_uses_it_is_left_out():
    assert cycles({"a": {"b"}, "b": {"c"}, "c": {"a", "d"}, "d": set(), "e": {"a"}}) == [{"a", "b", "c"}]
    assert list(leaves("crate::a::{self, b::{C as D}, E}")) == [(("crate", "a"), "a"), (("crate", "a", "b", "C"), "D"), (("crate", "a", "E"), "E")]
