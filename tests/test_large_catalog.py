"""A catalog that has outgrown its root, so that most of it lies in a base beside that."""
import json

import psycopg
import pytest
from harness import wait_until
from test_damage import flip

PASSWORD = "a-long-phrase"
PADDING = "x" * 20_000


def bases_of(store):
    return sorted((store.dir / "objects/catalog/bases").glob("*.json"))


def create_views(cluster, names):
    cluster.query("; ".join(f"CREATE OR REPLACE VIEW {name} AS SELECT '{name}' AS name, '{PADDING}' AS padding" for name in names))


def state_of(cluster):
    return [sorted(cluster.query(sql), key=repr) for sql in [
        "SELECT table_schema, table_name, table_type FROM information_schema.tables",
        "SELECT nspname FROM pg_namespace",
        "SELECT schemaname, viewname, md5(definition) FROM pg_views",
        "SELECT * FROM system.grants",
        "SELECT sum(n) FROM t",
    ]]


@pytest.fixture
def large(start_cluster, request):
    cluster = start_cluster(workers=1, stores=getattr(request, "param", 1))
    cluster.query(f"CREATE TABLE t AS SELECT 1 AS n; CREATE USER eve PASSWORD '{PASSWORD}' ROLE none")
    cluster.query("CREATE SCHEMA s; GRANT SELECT ON t TO eve")
    create_views(cluster, [f"{schema}.v{number}" for schema in ("public", "s") for number in range(10)])
    assert all(bases_of(store) for store in cluster.stores)
    return cluster


def test_every_kind_of_change_outlasts_a_restart_and_the_root_stays_small(large):
    [store], seen_bases = large.stores, set()
    changes = [
        "INSERT INTO t VALUES (2)", "REVOKE SELECT ON t FROM eve", "DROP VIEW v0", "GRANT SELECT ON v1 TO eve",
        "ALTER VIEW v1 RENAME TO v0", "CREATE OR REPLACE VIEW v2 AS SELECT 'other' AS name, '' AS padding",
        "DROP SCHEMA s CASCADE", "CREATE SCHEMA s",
    ]
    changes += [[f"s.w{batch}_{number}" for number in range(9)] for batch in range(6)]
    for change in changes:
        large.query(change) if isinstance(change, str) else create_views(large, change)
        expected = state_of(large)
        large.coordinator.kill()
        assert state_of(large.restore()) == expected, change
        assert (store.dir / "objects/catalog/root.json").stat().st_size <= 256 << 10
        seen_bases |= set(bases_of(store))
    create_views(large, [f"last{number}" for number in range(15)])
    wait_until(lambda: len(bases_of(store)) == 1, "the old bases to be deleted")
    assert len(seen_bases) > 2


@pytest.mark.parametrize("large", [2], indirect=True)
@pytest.mark.parametrize("position", [0, 1])
@pytest.mark.parametrize("harm", ["a flipped bit", "a deleted base", "an empty disk"])
def test_a_store_gets_its_base_back_from_the_other(large, position, harm):
    large.query("INSERT INTO t VALUES (2)")
    expected, store = state_of(large), large.stores[position]
    large.coordinator.kill()
    [base] = bases_of(store)
    {"a flipped bit": lambda: flip(base, 80_000), "a deleted base": base.unlink, "an empty disk": lambda: store.restart(wipe_disk=True)}[harm]()
    assert state_of(large.restore()) == expected
    large.coordinator.kill()
    large.stores[1 - position].restart(wipe_disk=True)
    assert state_of(large.restore()) == expected


@pytest.mark.parametrize("large, position", [(1, 0), (2, 0), (2, 1)], indirect=["large"])
def test_a_running_coordinator_mends_a_base(large, position):
    [base], expected = bases_of(large.stores[position]), state_of(large)
    sound = base.read_bytes()
    for harm in lambda: flip(base, 80_000), base.unlink:
        harm()
        wait_until(lambda: base.exists() and base.read_bytes() == sound, "the base to be written again")
    large.coordinator.kill()
    assert state_of(large.restore()) == expected


def test_a_damaged_base_without_a_copy_stops_the_coordinator_and_is_left_as_it_is(large):
    expected = state_of(large)
    large.coordinator.kill()
    [base] = bases_of(large.stores[0])
    flip(base, 80_000)
    assert large.coordinator.start().wait() != 0
    assert f"{base.name} is damaged" in large.coordinator.log().splitlines()[-1]
    flip(base, 80_000)
    assert state_of(large.restore()) == expected


def test_a_right_that_is_only_in_the_base_is_kept_and_can_be_revoked(large):
    assert json.loads((large.stores[0].dir / "objects/catalog/root.json").read_text())["acls"] == []
    large.coordinator.kill()
    assert large.restore().connect("eve", PASSWORD).execute("SELECT n FROM t").fetchall() == [(1,)]
    large.query("REVOKE SELECT ON t FROM eve")
    large.coordinator.kill()
    with pytest.raises((psycopg.errors.InsufficientPrivilege, psycopg.errors.UndefinedTable)):
        large.restore().connect("eve", PASSWORD).execute("SELECT n FROM t")
