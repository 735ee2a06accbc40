"""Trino's dialect gives the answers that were recorded from Trino 476, or refuses by name. See `trino_dialect/`."""
import re

import pytest
from imports import CRATES
from trino_dialect import answers, recorded


@pytest.mark.parametrize("path", recorded.FILES, ids=lambda path: path.stem)
def test_answers_are_trinos(cluster, path):
    connections, failures = {}, []
    for _, zone, case, answer in recorded.lines_of(path):
        if case is None:
            continue
        assert answer is not None, f"not recorded: {case}"
        if zone not in connections:
            connections[zone] = answers.connect(cluster, zone)
        verdicts = [answers.verdict(connections[zone], sql, answer) for sql in answers.statements(case)]
        verdict, got = min(verdicts, key=lambda verdict: verdict[0])
        if recorded.MARKS.get(verdict) != re.match("!?", case)[0]:
            failures.append(f"{verdict}: {case}\n    {got}\n    Trino: {answer}")
    for connection in connections.values():
        connection.close()
    assert not failures, "\n".join(failures)


def test_every_declared_function_has_a_case_that_gives_a_value():
    declarations = (CRATES / "sql/src/trino/functions.sql").read_text().replace("\n ", " ")
    declared = {name for names in re.findall(r"^([\w $]+)\(", declarations, re.M) for name in names.split() if name[0] != "$"}
    cases = [case for path in recorded.FILES for _, _, case, answer in recorded.lines_of(path) if case and case[0] != "!" and answer != "error"]
    assert declared - set(re.findall(r"(\w+)\(", " ".join(cases).lower())) == set()
