"""Exports, each of the rows of one write and into a folder of its own. Every node must see the same folders."""
import os
import time
from contextlib import suppress

import pyarrow.parquet

from .workload import Workload

SET_UP = "CREATE LOCATION exports '{}' WITH (writable)"


class Exporter(Workload):
    def __init__(self, folder, rng, scratch):
        super().__init__(rng, scratch)
        self.folder = folder

    def next(self, number):
        time.sleep(self.rng.uniform(0, 1))
        source, facts = self.rows(number)
        return self.sql("export", f"COPY ({source}) TO '{self.folder}/{number}'", **facts)


def look_at_exports(folder, recorder):
    """Notes what another program would read in each export's folder, and what is hidden there."""
    found = {}
    for export in folder.iterdir():
        # What a failed export wrote may be deleted at any point of this.
        paths = [os.path.relpath(os.path.join(parent, name), export) for parent, _, names in os.walk(export) for name in names]
        hidden, numbers = [path for path in paths if path[0] in "._" and path != "_SUCCESS"], []
        for path in (path for path in paths if path[0] not in "._"):
            with suppress(FileNotFoundError):
                numbers += pyarrow.parquet.read_table(export / path)["n"].to_pylist()
        if paths:
            summary = [export.name, *map(str, (len(numbers), sum(numbers), len(set(numbers))))]
            found[export.name] = {"summary": summary, "is_marked": "_SUCCESS" in paths, "hidden": hidden}
    recorder.note("exported", folders=found)
