"""Runs seeds on a cluster of their own. A seed alone decides its tables, its query and its settings."""
import tempfile
import threading
from collections import Counter
from contextlib import closing, contextmanager
from pathlib import Path
from random import Random

from harness import Cluster

from . import orders, queries, tables
from .engines import TIME_LIMIT_S, DuckDB, Failure, PostgreSQL, answer, describe, same_answer
from .pieces import plain, shrink
from .tables import SEEDS_PER_ROUND

SHRUNK_PER_ROUND = 3
# In bytes. `None` leaves the choice to the cluster.
SETTINGS = {
    "task_bytes": [None, 40_000, 40_000, 8000, 8000, 8000, 2000, 2000, 500],
    "broadcast_bytes": [None, None, 1000, 0, 0],
    "first_attempt_bytes": [None, 256_000, 96_000, 48_000, 32_000, 16_000],
}
SECONDS_BETWEEN_KILLS = 1
# What the cluster's own records must show, each in some query.
EVIDENCE = {
    "returned rows": ("queries", "result_rows > 0 AND sql NOT LIKE '%system.%'"),
    "broadcast a join's side": ("stages", "plan LIKE '%(broadcast one side%'"),
    "joined by partitions": ("stages", "tasks > 1 AND plan LIKE '% join (%' AND plan NOT LIKE '%Scan %' AND plan NOT LIKE '%(broadcast%'"),
    "split a hot partition": ("stages", "plan LIKE '%(split hot partition%'"),
    "aggregated in two phases": ("stages", "plan ILIKE '%partial%'"),
    "sorted by ranges": ("stages", "plan LIKE '%divided into % ranges%'"),
    "sent a scout": ("stages", "plan LIKE '%the answer of a scout%'"),
    "made a shortlist": ("stages", "plan LIKE '%Shortlist%'"),
    "spilled": ("tasks", "state = 'committed' AND spilled_bytes > 0"),
    "retried with more memory": ("tasks", "cause = 'out of memory'"),
    "retried after a worker was killed": ("tasks", "cause = 'worker lost'"),
}
# These are counted too, but need the large tables, or are too rare for every round to have them.
RARER_EVIDENCE = {
    "scouted a filtered scan": ("stages", "plan LIKE '%Limit:%Scan %' AND plan NOT LIKE '%Sort:%'"
                                          " AND query_id IN (SELECT query_id FROM system.queries WHERE sql NOT LIKE '%(SELECT%')"),
    "aggregated below a join": ("stages", "plan LIKE '%sum_carry%' AND plan NOT LIKE '%Expand%'"),
}
UNJUDGED, WRONG = "no judge could answer", "WRONG"
TIMED_OUT = "57014"


def generate(seed):
    return (orders if orders.is_order_seed(seed) else queries).generate(seed)


def settings_of(seed):
    random = Random(f"settings {seed}")
    scale = 1 if seed < tables.FIRST_VAST_SEED else 200
    chosen = {name: random.choice(values) for name, values in SETTINGS.items()}
    return "; ".join(f"SET crossdock.{name} = '{'auto' if size is None else size * scale}'" for name, size in chosen.items())


def account(query, text, ours, answers):
    return "\n".join([f"  {plain(text)}", f"  Crossdock: {ours if isinstance(ours, Failure) else f'{len(ours)} rows'}",
                      *(f"  {name}: {describe(query, ours, its)}" for name, its in answers.items())])


class Round:
    def __init__(self, cluster, connection, judges):
        self.cluster, self.connection, self.judges, self.seed = cluster, connection, judges, None

    def verdict(self, query, text):
        """The first judge to agree settles it. Also returns our answer, and those of the judges."""
        ours, answers = answer(self.connection, plain(text)), {}
        for judge in self.judges:
            answers[judge.name] = judge.answer(plain(text))
            if same_answer(query, ours, answers[judge.name]):
                others = [f"{name} {'failed' if isinstance(its, Failure) else 'differed'}" for name, its in answers.items()]
                return ", ".join([f"equal to {judge.name}", *others[:-1]]), ours, answers
        if isinstance(ours, Failure) and ours.startswith("XX"):
            return WRONG, ours, answers
        if isinstance(ours, Failure) and ours[:5] == str(answers["PostgreSQL"])[:5]:
            return "failed as PostgreSQL does", ours, answers
        return UNJUDGED if all(isinstance(its, Failure) for its in answers.values()) else WRONG, ours, answers

    def check(self, seed):
        """The verdict, and an account of the answers if ours is wrong."""
        self.seed = seed
        self.connection.execute(settings_of(seed))
        query = generate(seed)
        verdict, ours, answers = self.verdict(query, query.text)
        return verdict, verdict == WRONG and account(query, query.text, ours, answers)

    def shrunk(self, seed):
        """An account of the shortest query on which the same engines fail. `None` if it cannot be repeated quickly."""
        def outcome(text):
            verdict, ours, answers = self.verdict(query, text)
            return verdict, [isinstance(its, Failure) and its[:5] for its in (ours, *answers.values())]

        self.connection.execute(settings_of(seed))
        query = generate(seed)
        first = outcome(query.text)
        if first[0] != WRONG or TIMED_OUT in first[1]:
            return None
        text = shrink(query.text, lambda text: outcome(text) == first)
        return account(query, text, *self.verdict(query, text)[1:])

    def evidence(self):
        return {f"queries that {what}": self.cluster.value(f"SELECT count(DISTINCT query_id) FROM system.{table} WHERE {test}")
                for what, (table, test) in (EVIDENCE | RARER_EVIDENCE).items()}


def load(cluster, name, files, partition_key):
    if not partition_key:
        return cluster.load(name, files)
    cluster.load(f"loaded_{name}", files)
    columns = ", ".join(f"{column} {about[1]}" for column, about in tables.COLUMNS.items())
    cluster.query(f"CREATE TABLE {name} ({columns}) PARTITION BY ({partition_key})")
    for half in range(2):
        cluster.query(f"INSERT INTO {name} SELECT * FROM loaded_{name} WHERE id % 2 = {half}")


@contextmanager
def started(seed, postgres_address, postgres_first=False):
    """The round that holds this seed, with its tables in every engine."""
    first_seed = seed - seed % SEEDS_PER_ROUND
    data = tables.tables(first_seed)
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(folder, workers=3)
        try:
            for name, table in data.items():
                tables.write_files(first_seed, name, table, Path(folder, "data", name))
            cluster.restore()
            for name in data:
                load(cluster, name, Path(folder, "data", name), tables.layout(first_seed, name)[1])
            postgres = PostgreSQL(data, postgres_address)
            with cluster.connect(prepare_threshold=None) as connection, closing(postgres.connection):
                connection.execute(f"SET statement_timeout = '{TIME_LIMIT_S}s'")
                judges = [DuckDB(data), postgres]
                if orders.is_order_seed(seed):
                    judges = [postgres]
                    for engine in connection, postgres.connection:
                        engine.execute(f"SET TimeZone = '{orders.zone_of(first_seed)}'")
                yield Round(cluster, connection, judges[::-1] if postgres_first else judges)
        finally:
            cluster.stop()


@contextmanager
def killing_workers(round):
    """Kills a worker that is running an attempt, wipes its disk and restarts it, again and again. No query may fail
    of that, so it keeps to what is promised: most workers are up."""
    cluster, is_over, kills = round.cluster, threading.Event(), Counter()

    def kill():
        while not is_over.wait(0.01):
            busy = next((worker for worker in cluster.workers if worker.attempt_threads()), None)
            if busy:
                # Attempts here end within a millisecond. Paused, the worker is sure to die holding some.
                busy.pause()
                is_over.wait(0.05)
                kills[round.seed] += 1
                busy.restart(wipe_disk=True)
                is_over.wait(SECONDS_BETWEEN_KILLS)
                cluster.wait_for_workers(len(cluster.workers))

    killer = threading.Thread(target=kill)
    killer.start()
    try:
        yield
    finally:
        is_over.set()
        killer.join()


def run(seeds, postgres_address, postgres_first=False):
    """Runs seeds of one round. Returns counts of verdicts and of evidence, and a report for each wrong seed."""
    with started(seeds[0], postgres_address, postgres_first) as round:
        with killing_workers(round):
            verdicts = {seed: round.check(seed) for seed in seeds}
        counts = Counter(verdict for verdict, _ in verdicts.values()) + Counter(round.evidence())
        wrong = [(seed, first) for seed, (_, first) in verdicts.items() if first]
        shrunk = {seed: round.shrunk(seed) for seed, _ in wrong[:SHRUNK_PER_ROUND]}
        return counts, [f"seed {seed}{'' if shrunk.get(seed) else ', not shrunk'}: {settings_of(seed)}\n{shrunk.get(seed) or first}"
                        for seed, first in wrong]
