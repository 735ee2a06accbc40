"""Drills of a cluster whose stores know no addresses."""
import pytest
from test_drills import forget_addresses
from test_store_upkeep import back_up, start_drill, stop


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="k6a in journal/open-bugs.md")
def test_k6a_a_mixed_list_is_refused_though_only_an_earlier_release_has_served_both_clusters(start_cluster, tmp_path):
    live = start_cluster(workers=1, stores=3)
    drill = start_drill(start_cluster, live, back_up(live, tmp_path / "backup"))
    stop(drill.coordinator, live.coordinator)
    stop(*(stores := [*drill.stores, *live.stores]))
    forget_addresses([store.dir for store in stores])
    for store in stores:
        store.start()
    urls = ",".join([*drill.store_urls[:2], live.store_urls[2]])
    assert "mixes a cluster with a copy" in drill.command("recover", "--store", urls).stderr
