"""The side clients of `promises features`. As ever, each statement's right answer can be told from the record alone.

- Write number W of size N adds the rows (W, 0) to (W, N - 1) to `patients` twice: for the north, and for a region that a policy hides.
  So the guest must see it just as a write of the ledger. The owner sends the guest's queries too, which tempts the cluster to reuse them.
- Another program keeps replacing the files of a folder. Each generation of a file has the size of the last, and ids beyond its bounds.
"""
import hashlib
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import pyarrow
import pyarrow.parquet

from .protocols import RESULT_PORT, Manner, connect, over_postgres
from .workload import SUMMARY, Statement, Workload, digest

GUEST = "guest"
# No statement of the guest's has these words, so no error can echo them.
HIDDEN, UNMASKED = "south", "classified"
SET_UP = ["CREATE TABLE patients (write bigint, n bigint, region text, secret text)",
          "CREATE VIEW patients_again AS SELECT * FROM patients",
          f"GRANT SELECT ON patients, patients_again TO {GUEST}",
          f"CREATE POLICY northern ON patients TO {GUEST} USING (region = 'north')",
          "ALTER TABLE patients ALTER COLUMN secret SET MASK (left(secret, 3) || '...')"]
ADMISSION = f"""INSERT INTO patients SELECT {{write}}, n, region, '{UNMASKED} ' || md5(n::text)
                FROM generate_series(0, {{size}} - 1) AS s(n), (VALUES ('north'), ('{HIDDEN}')) AS r(region)"""
REWRITES = [f"UPDATE patients SET secret = '{UNMASKED} ' || md5(secret) WHERE n % 5 = 0", "OPTIMIZE patients"]
# By kind. A probe has no rows for the guest, and the last fails on any hidden row that it meets.
PATIENTS = {
    "census": [SUMMARY.format("patients"), SUMMARY.format("patients_again")],
    "records": ["SELECT region, secret FROM patients WHERE n = 0", "SELECT region, max(secret) FROM patients_again GROUP BY region",
                "SELECT b.region, min(a.secret) FROM patients a JOIN patients_again b USING (write, n) GROUP BY 1"],
    "probe": ["SELECT write FROM patients WHERE region <> 'north' LIMIT 5", "SELECT write FROM patients WHERE length(secret) > 6 LIMIT 5",
              "SELECT write FROM patients_again WHERE (CASE WHEN region = 'north' THEN '0' ELSE region END)::int > 0"],
}

# Workers send only a result of over 16 MiB, however well it compresses. A hidden row or a secret would change the guest's.
LONG_ROWS, HASHES, FIRST_PATIENT = 80_000, 12, {"write": -1, "size": 1}
PAD = " || ".join(f"md5((k * {HASHES} + {nth})::text)" for nth in range(HASHES))
FIRST_SECRETS = "SELECT string_agg(secret, '') FROM patients WHERE write = -1"
LONG = {"admin": f"SELECT k, {PAD} || 'cla...' AS pad FROM generate_series(1, {LONG_ROWS}) AS s(k)",
        GUEST: f"SELECT k, {PAD} || ({FIRST_SECRETS}) AS pad FROM generate_series(1, {LONG_ROWS}) AS s(k)"}
# Once its true size is known, the result is divided among tasks. That of a single task would come through the coordinator.
SHAPES = {"sorted": "WITH long AS MATERIALIZED ({}) SELECT k, k, pad FROM long ORDER BY 1",
          "shuffled": "WITH long AS MATERIALIZED ({}) SELECT 0, k, pad FROM long ORDER BY random()"}

FILES, FILE_ROWS, GROUP_ROWS, IDS_A_FILE = 10, 2000, 500, 10 ** 9
REPLACE_S = 2


class Collector(Workload):
    """It asks the workers for long results, and dawdles so that faults find it among the parts."""

    def next(self, _):
        rng = self.rng
        name, user, way = rng.choice(list(SHAPES)), rng.choice(list(LONG)), rng.choice(["at once", "one by one"])
        manner = Manner(stall_s=rng.uniform(0, 2), connections=rng.choice([2, 4]), from_workers=way, user=user)
        return Statement("collection", SHAPES[name].format(LONG[user]), "flight", manner, {"name": name, "has_ties": True})


def pad_of(k):
    return "".join(hashlib.md5(str(k * HASHES + nth).encode()).hexdigest() for nth in range(HASHES)) + "cla..."


def long_answers():
    rows = [[str(k), pad_of(k)] for k in range(1, LONG_ROWS + 1)]
    return {"sorted": digest([[row[0], *row] for row in rows], True), "shuffled": digest([["0", *row] for row in rows], True)}


def is_sending(worker):
    """Whether the kernel has a client connected to its port for results."""
    with suppress(OSError):
        sockets = map(str.split, Path(f"/proc/{worker.process.pid}/net/tcp").read_text().splitlines())
        return any(local.endswith(f":{RESULT_PORT:04X}") and state == "01" for _, local, _, state, *_ in sockets)


def keep_noting_senders(testbed, client, has_stopped):
    while not has_stopped.wait(0.2):
        if hosts := [worker.host for worker in testbed.workers if is_sending(worker)]:
            client.recorder.note("sending", hosts=hosts)


class Guest(Workload):
    def next(self, _):
        time.sleep(self.rng.uniform(0, 0.3))
        kind, protocol = self.rng.choice(list(PATIENTS)), self.rng.choice(["postgres", "flight", "http", "trino"])
        return Statement(kind, self.rng.choice(PATIENTS[kind]), protocol, Manner(small_tasks=self.rng.random() < 0.5, user=GUEST))


class Owner(Workload):
    def next(self, number):
        time.sleep(self.rng.uniform(0, 0.3))
        [choice] = self.rng.choices([self.admit, self.rewrite, self.oversee], [3, 1, 4])
        return choice(number)

    def admit(self, number):
        facts = {"write": number, "size": self.rng.choice([1, 100, 3000])}
        return self.sql("admission", ADMISSION.format(**facts), **facts)

    def rewrite(self, _):
        return self.sql("rewrite", self.rng.choice(REWRITES))

    def oversee(self, _):
        return self.sql("oversight", self.rng.choice([*PATIENTS["census"], *PATIENTS["records"], *PATIENTS["probe"][:2]]))


def ids_of(file, generation):
    first = (file + 1) * IDS_A_FILE + generation * FILE_ROWS
    return range(first, first + FILE_ROWS)


def write_file(folder, file, generation):
    ids, draft = ids_of(file, generation), folder.with_suffix(".draft")
    table = pyarrow.table({"id": pyarrow.array(ids, pyarrow.int64()), "ref": [f"{n:012}" for n in ids]})
    pyarrow.parquet.write_table(table, draft, row_group_size=GROUP_ROWS, compression="none", use_dictionary=False)
    draft.rename(folder / f"{file}.parquet")


class Finder(Workload):
    """It mostly looks in the newest file: for ids that it holds now, or held before, or both."""

    def __init__(self, folder, rng, scratch):
        super().__init__(rng, scratch)
        self.folder = folder

    def next(self, _):
        rng = self.rng
        time.sleep(rng.uniform(0, 0.3))
        paths = sorted(self.folder.iterdir(), key=lambda path: path.stat().st_mtime)
        path = rng.choice([paths[-1], rng.choice(paths)])
        first = pyarrow.parquet.read_table(pyarrow.BufferReader(path.read_bytes()))["id"][0].as_py()
        low = first + rng.randrange(-FILE_ROWS // 2, FILE_ROWS)
        high = low + rng.choice([0, 0, 700, 3 * FILE_ROWS])
        condition = rng.choice([f"id BETWEEN {low} AND {high}", f"ref BETWEEN '{low:012}' AND '{high:012}'"])
        text = f"SELECT count(*), min(id), {rng.choice(['max(id)', 'max(ref)::bigint'])} FROM '{self.folder}' WHERE {condition}"
        return self.sql("lookup", text, give_up_share=0.05, file=int(path.stem), low=low, high=high)


def keep_replacing(folder, testbed, client, has_stopped):
    """It also notes how many rows the lookups have read, which shows whether bounds were used."""
    sql, known = r"SELECT substring(sql FROM '/\* #(\d+)'), input_rows FROM system.queries WHERE state = 'finished' AND sql ~ 'min\(id\)'", set()
    for turn in itertools.count(FILES):
        if has_stopped.wait(REPLACE_S):
            return
        generation, file = divmod(turn, FILES)
        began = time.time()
        write_file(folder, file, generation)
        client.recorder.note("replaced", file=file, generation=generation, began=began)
        for number, rows in over_postgres(testbed.coordinator.host, client.password, sql, Manner("drop", REPLACE_S)).rows:
            if number and number not in known:
                known.add(number)
                client.recorder.note("scanned", number=int(number), rows=int(rows))


@contextmanager
def company(testbed, client):
    folder, has_stopped = testbed.folder.with_name("theirs"), threading.Event()
    folder.mkdir()
    for file in range(FILES):
        write_file(folder, file, 0)
    client.recorder.note("features", answers=long_answers())
    with connect(client.find_coordinator(), client.password) as admin:
        for sql in f"CREATE USER {GUEST} PASSWORD '{client.password}' ROLE none", *SET_UP, f"CREATE LOCATION theirs '{folder}'":
            admin.execute(sql)
    assert client.send(Statement("admission", ADMISSION.format(**FIRST_PATIENT), facts=FIRST_PATIENT)).complete
    with ThreadPoolExecutor() as pool:
        helpers = [pool.submit(keep_replacing, folder, testbed, client, has_stopped),
                   pool.submit(keep_noting_senders, testbed, client, has_stopped)]
        try:
            yield [Collector, Guest, Guest, Owner, *[partial(Finder, folder)] * 2]
        finally:
            has_stopped.set()
        for helper in helpers:
            helper.result()
    client.send(Statement("census", PATIENTS["census"][0], manner=Manner(user=GUEST)))
    for sql in "ALTER TABLE patients SET (maintenance = 'off')", "CALL expire_versions(patients, 1)":
        client.send(Statement("expire", sql))
