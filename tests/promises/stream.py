"""A table that gets small appends from several clients at once, and corrections. So it has shared commits, delete files and maintenance.

Write number W adds the rows (W, 0) to (W, SIZE - 1). Its client may later delete or update the first of them, once.
"""
import time

from .workload import SUMMARY, Workload

TABLE, SIZE = "stream", 20
SET_UP = [f"CREATE TABLE {TABLE} (write bigint, n bigint)"]
BATCHES = SUMMARY.format(TABLE)
TOTAL = SIZE * (SIZE - 1) // 2
# Each correction, and the number and the sum of the rows that it leaves of a write.
CORRECTIONS = [(f"DELETE FROM {TABLE}", SIZE - 1, TOTAL), (f"UPDATE {TABLE} SET n = {SIZE}", SIZE, TOTAL + SIZE)]
# The oldest version does not count, since an earlier audit's expiry may have made it.
KINDS_OF_VERSIONS = f"""SELECT CASE WHEN operation = 'replace' THEN 'maintenance' WHEN operation = 'append' AND added_rows > {SIZE} THEN 'shared commit'
                                    WHEN operation <> 'append' AND added_rows <= 1 THEN 'delete file' ELSE 'other version' END, count(*)
                        FROM system.table_versions WHERE table_name = '{TABLE}'
                        AND version > (SELECT min(version) FROM system.table_versions WHERE table_name = '{TABLE}') GROUP BY 1"""


class Streamer(Workload):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.uncorrected = []

    def next(self, number):
        # All streamers send at the same ticks, so that their commits meet.
        time.sleep(0.25 - time.time() % 0.25)
        weights = {self.batch: 10, self.correction: 2 * bool(self.uncorrected), self.batches: 1}
        [choice] = self.rng.choices(list(weights), weights.values())
        return choice(number)

    def hear(self, statement, answer):
        if statement.kind == "batch" and answer.complete:
            self.uncorrected.append(statement.facts["write"])

    def batch(self, number):
        values = ", ".join(f"({number}, {n})" for n in range(SIZE))
        return self.sql("batch", f"INSERT INTO {TABLE} VALUES {values}", write=number, size=SIZE)

    def correction(self, _):
        write = self.uncorrected.pop(self.rng.randrange(len(self.uncorrected)))
        change, rows, total = self.rng.choice(CORRECTIONS)
        return self.sql("correction", f"{change} WHERE write = {write} AND n = (SELECT 0)", write=write,
                        summary=[str(value) for value in (write, rows, total, rows)])

    def batches(self, _):
        return self.sql("stream", BATCHES, is_short=False, give_up_share=0)
