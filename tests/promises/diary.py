"""A table that is rebuilt from itself by two clients while rows are added to it. No rebuild may lose a row, or bring one back.

Write number W adds the rows (W, 0) to (W, N - 1), as in the ledger: by an `INSERT` that stands alone, or by a `COPY` and
an `INSERT` that make one transaction. The `INSERT` counts what the `COPY` has added, so it must run after those rows have come.
"""
import time

from .protocols import Manner
from .workload import SUMMARY, Statement, Workload

TABLE = "diary"
SET_UP = [f"CREATE TABLE {TABLE} (write bigint, n bigint)"]
ENTRIES = SUMMARY.format(TABLE)
COPY = f"BEGIN; COPY {TABLE} FROM STDIN; INSERT INTO {TABLE} SELECT {{write}}, count(*) FROM {TABLE} WHERE write = {{write}}; {{ending}}"
# It takes long enough for others to write to the table, or to rebuild it too, after a transaction has read it.
DELAY = "SELECT count(*) FROM events JOIN orders USING (order_id)"
FAIR_COPY = f"CREATE TABLE fair_copy AS SELECT * FROM {TABLE}"
TRANSACTIONS = [
    [FAIR_COPY, DELAY, f"DROP TABLE {TABLE}", f"ALTER TABLE fair_copy RENAME TO {TABLE}"],
    [FAIR_COPY, DELAY, f"TRUNCATE {TABLE}", f"INSERT INTO {TABLE} TABLE fair_copy", "DROP TABLE fair_copy"],
    [f"ALTER TABLE {TABLE} ADD COLUMN m bigint", f"UPDATE {TABLE} SET m = n", DELAY,
     f"ALTER TABLE {TABLE} DROP COLUMN n", f"ALTER TABLE {TABLE} RENAME m TO n"],
]
REBUILDS = [f"CREATE OR REPLACE TABLE {TABLE} AS SELECT * FROM {TABLE}", *("; ".join(["BEGIN", *steps, "COMMIT"]) for steps in TRANSACTIONS)]


class Diarist(Workload):
    rebuild_weight = 0

    def next(self, number):
        time.sleep(self.rng.uniform(0, 0.5))
        weights = {self.entry: 4, self.copy: 3, self.rebuild: self.rebuild_weight, self.entries: 2}
        [choice] = self.rng.choices(list(weights), weights.values())
        return choice(number)

    def entry(self, number):
        return self.sql("entry", f"INSERT INTO {TABLE} VALUES ({number}, 0)", write=number, size=1)

    def copy(self, number):
        count, is_rolled_back = self.rng.choice([1, 20]), self.rng.random() < 0.2
        text = COPY.format(write=number, ending="ROLLBACK" if is_rolled_back else "COMMIT")
        manner = Manner(statements=4, copy_data="".join(f"{number}\t{n}\n" for n in range(count)))
        return Statement("copy", text, "postgres", manner, {"write": number, "size": count + 1, "is_rolled_back": is_rolled_back})

    def rebuild(self, _):
        [text] = self.rng.choices(REBUILDS, [3, 2, 1, 1])
        return Statement("rebuild", text, "postgres", Manner(statements=text.count(";") + 1))

    def entries(self, _):
        return self.sql("diary", ENTRIES, is_short=False, give_up_share=0)


class Rebuilder(Diarist):
    rebuild_weight = 6
