"""A transaction that has copied an attached table drops it only with the rows that it read."""
import threading

import psycopg
import pytest
from harness import wait_until
from lake.parties import admits_doubt, error_of, kill_coordinator
from lake.proxy import lose_the_answer
from pyiceberg.exceptions import RESTError

MOVE = "BEGIN; CREATE TABLE copied AS SELECT * FROM lake.sales.t {}; DROP TABLE lake.sales.t; COMMIT"


def move(lake, version=""):
    error = error_of(lake.cluster, MOVE.format(version))
    assert not lake.catalog.rules, "a fault did not happen"
    return error


def is_rename(request):
    return request.path.endswith("/rename")


def is_drop(request):
    return request.method == "DELETE"


def names(lake):
    return sorted(name for _, name in lake.theirs.list_tables("sales"))


@pytest.mark.parametrize("version", ["", "FOR VERSION AS OF 'main'"])
def test_a_row_that_comes_after_the_last_look_keeps_the_table(lake, version):
    lake.make([1])
    lake.catalog.once(lambda request: is_rename(request) or is_drop(request), lambda _: lake.append([2]))
    assert isinstance(move(lake, version), psycopg.errors.SerializationFailure)
    assert (names(lake), lake.their_numbers()) == (["t"], [1, 2])
    assert move(lake, version) is None
    assert (names(lake), lake.our_numbers("copied")) == ([], [1, 2])
    lake.make([3])
    assert lake.our_numbers() == [3]


def test_a_write_just_before_the_drop_itself_is_refused(lake):
    table, refusals = lake.make([1]), []

    def write(_):
        try:
            table.append(table.scan().to_arrow())
        except RESTError as refusal:
            refusals.append(refusal)

    lake.catalog.once(is_drop, write)
    assert move(lake) is None
    assert "NoSuchTable" in str(refusals) and names(lake) == []


@pytest.mark.parametrize("matches", [is_rename, is_drop])
def test_a_drop_outlasts_a_lost_answer(lake, matches):
    lake.make([1])
    lake.catalog.once(matches, lose_the_answer)
    assert move(lake) is None
    assert names(lake) == []


@pytest.mark.parametrize("matches, status", [(is_rename, 501), (is_drop, 403), (is_drop, 504)])
def test_a_drop_that_fails_leaves_the_table_under_its_name(lake, matches, status):
    lake.make([1])
    lake.catalog.once(matches, lambda _: (status, {}, b"{}"))
    error = move(lake)
    assert error and not admits_doubt(error)
    assert (names(lake), lake.their_numbers()) == (["t"], [1])


def test_a_successor_gives_the_name_back(lake):
    lake.make([1])
    is_dead = threading.Event()

    def write_rename_and_stop(request):
        lake.append([2])
        answer = request.forward()
        kill_coordinator(lake.cluster, is_dead)
        return answer

    lake.catalog.once(is_rename, write_rename_and_stop)
    assert move(lake) and is_dead.wait(10)
    assert "t" not in names(lake)
    lake.cluster.restore()
    wait_until(lambda: names(lake) == ["t"], "the table to get its name back")
    assert lake.their_numbers() == [1, 2]


def test_a_rename_that_lands_late_is_undone(lake):
    lake.make([1])
    held = []
    lake.catalog.once(is_rename, lambda request: held.append(request) or (504, {}, b"{}"))
    assert move(lake)
    lake.append([2])
    assert held[0].forward()[0] < 300
    wait_until(lambda: names(lake) == ["t"], "the table to get its name back")
    assert lake.their_numbers() == [1, 2]


def test_a_table_whose_name_was_taken_meanwhile_is_kept_and_named(lake):
    lake.make([1])
    lake.make([3], "sales.other")

    def write_rename_and_take_the_name(request):
        lake.append([2])
        answer = request.forward()
        lake.theirs.rename_table("sales.other", "sales.t")
        return answer

    lake.catalog.once(is_rename, write_rename_and_take_the_name)
    error = move(lake)
    aside, _ = names(lake)
    assert aside in str(error)
    assert (lake.our_numbers(f"lake.sales.{aside}"), lake.our_numbers()) == ([1, 2], [3])
