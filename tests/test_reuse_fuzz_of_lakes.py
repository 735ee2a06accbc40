"""Plays random queries of a folder, a registered table and an attached one, some of whose files have false statistics,
while their files, locations, rights and limits change. `REUSE_SEEDS=100` plays more than the usual two sequences.

Every statement must end alike on a cluster that reuses work and one that does not, and every answer must be DuckDB's.
"""
import itertools
import os
import random
import struct
from collections import Counter

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from lake.catalogs import KEYS, Warehouse
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.catalog.sql import SqlCatalog

STEPS = 250
PASSWORD = "a-long-phrase"
FILE_ROWS = 40
OVER_THE_LIMIT = "54001"
SCHEMA = pa.schema([("id", pa.int64()), ("kind", pa.int64()), ("amount", pa.int64()), ("note", pa.string())])
WINDOWS = ["true", "id >= {low}", "id < {high}", "id BETWEEN {low} AND {high}", "id > 500000", "kind = {kind}", "kind = {kind} AND id > {high}"]
# Only `note` is large enough for a limit. No query that reads it may end early, so each always scans as much.
QUERIES = [
    "SELECT count(*), sum(amount), min(id), max(id) FROM {source} s WHERE {window}",
    "SELECT kind, count(*), sum(id) FROM {source} s WHERE {window} GROUP BY 1 ORDER BY 1",
    "SELECT kind, max(left(note, 8)) FROM {source} s WHERE {window} GROUP BY 1 ORDER BY 1",
    "SELECT min(right(note, 8)) FROM {source} s WHERE {window}",
    "SELECT max(id) FROM {source} s",
    "SELECT count(*) FROM {source} s",
    "SELECT id, amount FROM {source} s WHERE {window} ORDER BY id DESC LIMIT 5 OFFSET {offset}",
    "SELECT count(*), sum(s.amount - o.amount) FROM {source} s JOIN (SELECT * FROM {other} o WHERE {window}) o USING (id)",
    "SELECT count(*) FROM {source} s WHERE id >= (SELECT max(id) FROM {other} o WHERE {window})",
]
# These are asked throughout, so that every change of a limit or of trust meets a query that it affects.
STEADY_TILES = [f"SELECT count(*), min(right(note, 8)) FROM {{{source}}} WHERE {window}"
                for source in ("folder", "registered", "attached") for window in ("true", "id > {high}")]


def parquet_with_false_maximum(rows):
    """Its statistics leave out the last `id`."""
    sink = pa.BufferOutputStream()
    pq.write_table(rows, sink, use_dictionary=False)
    data = sink.getvalue().to_pybytes()
    footer = len(data) - 8 - struct.unpack("<I", data[-8:-4])[0]
    stated, hidden = (struct.pack("<q", value) for value in rows["id"].to_pylist()[-2:])
    assert hidden in data[footer:]
    return data[:footer] + data[footer:].replace(hidden, stated)


class Play:
    def __init__(self, clusters, warehouse, folder, seed):
        self.random, self.folder, self.warehouse = random.Random(seed), folder, warehouse
        self.log, self.counts = [], Counter()
        self.model = duckdb.connect()
        self.names = {"folder": f"'{folder}/files/'", "registered": "registered", "attached": "lake.sales.t"}
        self.numbers = {source: itertools.count() for source in self.names}
        self.trusted = set()
        # What undoes each change that has closed something.
        self.repairs = []
        for cluster in clusters:
            cluster.query(f"CREATE USER ann PASSWORD '{PASSWORD}' ROLE none")
        self.sessions = {user: [cluster.connect(*login, prepare_threshold=None) for cluster in clusters]
                         for user, login in {"admin": (), "ann": ("ann", PASSWORD)}.items()}
        self.set_up()

    def set_up(self):
        (self.folder / "files").mkdir()
        catalogs = {"registered": SqlCatalog("other", uri="sqlite:///:memory:", warehouse=f"file://{self.folder}"),
                    "attached": RestCatalog("theirs", **self.warehouse.properties)}
        self.tables = {}
        for source, catalog in catalogs.items():
            catalog.create_namespace("sales")
            self.tables[source] = catalog.create_table("sales.t", SCHEMA)
        for source in self.names:
            self.model.from_arrow(SCHEMA.empty_table()).create(source)
            for _ in range(6):
                self.add_file(source)
        self.open_location()
        self.attach()
        self.administer(f"CALL register_table(registered, '{self.tables['registered'].metadata_location}')",
                        "ALTER TABLE registered SET (maintenance = 'off')", "GRANT SELECT ON registered TO ann")

    def file_of(self, source, number):
        """Every third file has a row that its statistics deny. The model gets the rows, in place of those that the file had."""
        ids = list(range(number * FILE_ROWS, (number + 1) * FILE_ROWS))
        is_false = number % 3 == 1
        ids[-1] += 1_000_000 * is_false
        rows = pa.table([ids, [n % 5 for n in ids], [self.random.randrange(100) for _ in ids],
                         [self.random.randbytes(5000).hex() for _ in ids]], schema=SCHEMA)
        self.model.execute(f"DELETE FROM {source} WHERE id IN {ids}")
        self.model.from_arrow(rows).insert_into(source)
        if is_false:
            return parquet_with_false_maximum(rows)
        pq.write_table(rows, sink := pa.BufferOutputStream())
        return sink.getvalue().to_pybytes()

    def add_file(self, source):
        number = next(self.numbers[source])
        if source == "folder":
            self.write_to_folder(number)
            return
        table = self.tables[source]
        url = f"{table.location()}/data/{number}.parquet"
        with table.io.new_output(url).create() as output:
            output.write(self.file_of(source, number))
        table.add_files([url])

    def write_to_folder(self, number):
        (self.folder / f"files/{number}.parquet").write_bytes(self.file_of("folder", number))

    def trust(self, what, is_trusted):
        (self.trusted.add if is_trusted else self.trusted.discard)(what)
        return f"trust_statistics = {str(is_trusted).lower()}"

    def open_location(self, *options, is_trusted=False):
        options = ", ".join([*options, self.trust("location", is_trusted)])
        self.administer(f"CREATE OR REPLACE LOCATION files '{self.folder}' WITH ({options})")

    def attach(self, is_trusted=False):
        server = self.warehouse.server
        client, secret = self.warehouse.properties["credential"].split(":")
        self.administer(f"""CREATE OR REPLACE CATALOG lake '{server.catalog_url}' WITH (warehouse = 's3://{self.warehouse.name}', {KEYS},
                            client_id = '{client}', client_secret = '{secret}', endpoint = '{server.url}',
                            {self.trust('catalog', is_trusted)})""", "GRANT SELECT ON CATALOG lake TO ann")

    def trust_table(self, is_trusted=False):
        option = f"trust_statistics = {str(is_trusted).lower()}"
        if self.alike(f"ALTER TABLE registered SET ({option})") is None:
            self.trust("table", is_trusted)

    def outcomes(self, user, sql):
        """On each cluster: the rows, or a SQLSTATE, or None. The second cannot even reuse a plan."""
        self.log.append(f"{user}: {sql}")
        texts = [sql, sql.replace("SELECT", f"SELECT /* {len(self.log)} */", 1)]
        for connection, text in zip(self.sessions[user], texts, strict=True):
            try:
                cursor = connection.execute(text)
                yield cursor.fetchall() if cursor.description else None
            except psycopg.Error as error:
                self.log.append(f"    {error}")
                assert error.sqlstate in ("42501", "42704", "42P01", "3D000", OVER_THE_LIMIT), self.story()
                yield error.sqlstate

    def story(self):
        return "\n".join(self.log[-30:])

    def alike(self, sql):
        reusing, plain = self.outcomes("admin", sql)
        assert reusing == plain, self.story()
        return plain

    def administer(self, *statements):
        for sql in statements:
            assert self.alike(sql) is None, self.story()

    def change_rows(self):
        choice = self.random.choice(["folder", "attached", "overwrite", "DELETE FROM registered", "UPDATE registered SET amount = amount + 1"])
        self.log.append(f"a change of rows: {choice}")
        if choice in self.names:
            self.add_file(choice)
        elif choice == "overwrite":
            self.write_to_folder(self.random.randrange(6))
        else:
            sql = f"{choice} WHERE id = {self.random.choice([1_000_079, *self.random.sample(range(240), 4)])}"
            if self.alike(sql) is None:
                self.model.execute(sql)

    def restrict(self):
        def statements(sql, repair):
            return lambda: self.alike(sql), lambda: self.alike(repair)

        granted = self.random.choice(["registered", "CATALOG lake"])
        limit = statements(f"ALTER ROLE ann SET max_scanned_mib = {self.random.choice([1, 1, 2, 3])}", "ALTER ROLE ann RESET max_scanned_mib")
        change, repair = self.random.choice([
            limit, limit, limit,
            statements(f"REVOKE SELECT ON {granted} FROM ann", f"GRANT SELECT ON {granted} TO ann"),
            (lambda: self.alike("DROP LOCATION files"), self.open_location),
            (lambda: self.open_location("administrators_only"), self.open_location),
            (lambda: self.open_location(f"except = '{self.folder}/files:{self.folder}/sales/t/data'"), self.open_location),
            (lambda: self.alike("DROP CATALOG lake"), self.attach),
            (lambda: self.open_location(is_trusted=True), self.open_location),
            (lambda: self.attach(is_trusted=True), self.attach),
            (lambda: self.trust_table(is_trusted=True), self.trust_table),
        ])
        change()
        self.repairs.append(repair)

    def tile(self):
        """A query of a dashboard, whose numbers are yet to be chosen."""
        template = self.random.choice(QUERIES).replace("{window}", self.random.choice(WINDOWS))
        for place in "{source}", "{other}":
            template = template.replace(place, f"{{{self.random.choice(list(self.names))}}}")
        return template

    def ask(self, tile):
        choose = self.random.choice
        numbers = {"low": choose([30, 100]), "high": choose([130, 210]), "kind": choose([1, 2, 3, 4]), "offset": choose([0, 5, 10])}
        reusing, plain = self.outcomes(choose(["admin", "ann", "ann"]), tile.format(**numbers, **self.names))
        expected = self.model.execute(tile.format(**numbers, **{source: source for source in self.names})).fetchall()
        # What is reused is not scanned, so it does not count towards the limit.
        if plain != OVER_THE_LIMIT and str in (type(reusing), type(plain)):
            assert reusing == plain, self.story()
        trusted_by = {"{folder}": {"location"}, "{registered}": {"location", "table"}, "{attached}": {"catalog"}}
        if not any(source in tile and self.trusted & switches for source, switches in trusted_by.items()):
            for rows in reusing, plain:
                assert isinstance(rows, str) or rows == expected, self.story()
        self.counts[plain if isinstance(plain, str) else "exact" if plain == expected else "misled"] += 1

    def play(self):
        dashboard = [self.tile() for _ in range(5)]
        for _ in range(STEPS):
            draw = self.random.random()
            if draw < 0.08:
                dashboard = [*dashboard[1:], self.tile()]
            elif draw < 0.18:
                self.change_rows()
            elif draw < 0.4:
                self.restrict()
            elif draw < 0.4 + 0.15 * len(self.repairs):
                self.repairs.pop(0)()
            for tile in self.random.choice(dashboard), self.random.choice(STEADY_TILES):
                self.ask(tile)


@pytest.mark.long
@pytest.mark.parametrize("seed", range(int(os.environ.get("REUSE_SEEDS", "2"))))
def test_reuse_changes_no_outcome_on_other_programs_files(start_cluster, seaweedfs, tmp_path, monkeypatch, seed):
    monkeypatch.setenv("no_proxy", "*")
    clusters = [start_cluster(workers=1, reuse=reuse) for reuse in (True, False)]
    play = Play(clusters, Warehouse(seaweedfs), tmp_path, seed)
    play.play()
    reused = "SELECT left(reused, 10) FROM system.queries WHERE reused IS NOT NULL"
    counts = play.counts + Counter(kind for kind, in clusters[0].query(reused))
    print(counts)
    assert counts["the result"] > 20 and counts["exact"] > 100, counts
    assert clusters[1].query(reused) == []
    if seed == 0:
        assert all(counts[what] for what in ("partial ag", "misled", "42501", OVER_THE_LIMIT)), counts
