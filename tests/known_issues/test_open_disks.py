"""Open bugs of stores' disks. Each test asserts what should hold."""
import os

import pytest
from harness import wait_until
from test_sound_copies import ATTRIBUTE, READ, ROWS, change_a_number, with_a_foreign_file
from test_store_upkeep import NO_CACHE, data_files, rows_or_error, stop


def start_with_a_flipped_bit_and_no_checksums(cluster, store):
    [file] = data_files(store)
    stop(cluster.coordinator)
    stop(store, *cluster.workers)
    os.removexattr(file, ATTRIBUTE)
    change_a_number(file)
    cluster.restore()
    wait_until(lambda: ATTRIBUTE in os.listxattr(file), "the checksums")


@pytest.mark.xfail(reason="journal/bugs/store-serves-damaged-bytes.md")
def test_two_copies_whose_checksums_differ_give_no_wrong_answer(start_cluster, monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    cluster = with_a_foreign_file(start_cluster(workers=1, stores=2, worker_options=NO_CACHE))
    for store in cluster.stores:
        [file] = data_files(store)
        sound, checksums = file.read_bytes(), os.getxattr(file, ATTRIBUTE)
        start_with_a_flipped_bit_and_no_checksums(cluster, store)
        answer = rows_or_error(cluster, READ)
        assert answer == ROWS or "XX001" in answer
        file.write_bytes(sound)
        os.setxattr(file, ATTRIBUTE, checksums)


@pytest.mark.xfail(reason="journal/bugs/store-serves-damaged-bytes.md")
def test_a_file_that_got_its_checksums_with_a_flipped_bit_can_be_copied_again(start_cluster, monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    cluster = with_a_foreign_file(start_cluster(workers=1, worker_options=NO_CACHE))
    [file] = data_files(cluster.stores[0])
    sound = file.read_bytes()
    start_with_a_flipped_bit_and_no_checksums(cluster, cluster.stores[0])
    file.write_bytes(sound)
    assert rows_or_error(cluster, READ) == ROWS
