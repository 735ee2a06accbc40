"""The record: files of JSON lines, each with its `event` and the wall-clock time `at` which it happened."""
import json
import os
import socket
import time
from pathlib import Path

from harness import paths_under


class Recorder:
    """Each line is one write, so threads may share a recorder, and a crash loses no earlier line."""

    def __init__(self, folder):
        Path(folder).mkdir(parents=True, exist_ok=True)
        self._file = open(Path(folder) / f"{socket.gethostname()}-{os.getpid()}.jsonl", "ab", buffering=0)

    def note(self, event, **fields):
        line = json.dumps({"event": event, "at": time.time()} | fields, separators=(",", ":"))
        self._file.write(f"{line}\n".encode())


def read_record(folder):
    """Every event under `folder`, in order of time. A line that is still being written is left out."""
    lines = (line for path in paths_under(folder, "*.jsonl") for line in path.read_text().split("\n")[:-1])
    return sorted(map(json.loads, lines), key=lambda event: event["at"])
