"""The files in `cases/`. A line is `case ==> answer`, a comment, or `ZONE name` for the session's zone from there on.

A case that begins with `!` is one that Crossdock refuses by name. Any other must give Trino's answer.
"""
import json
import pathlib

FILES = sorted(pathlib.Path(__file__).with_name("cases").glob("*.txt"))
MARKS = {"same": "", "refused": "!"}


def lines_of(path):
    """Yields each line, with its zone and its case and answer if it has them."""
    zone = "UTC"
    for line in path.read_text().split("\n")[:-1]:
        if line.startswith("ZONE "):
            zone = line.removeprefix("ZONE ")
        case, _, answer = line.partition(" ==> ")
        is_case = line and not line.startswith(("--", "ZONE "))
        yield line, zone, case if is_case else None, json.loads(answer) if is_case and answer else None


def line_for(case, answer):
    return f"{case} ==> {json.dumps(answer, ensure_ascii=False, separators=(',', ':'))}"
