"""Objects of JSON that have the keys of the one before are read in a quicker way, with the same values and positions."""
import json
import random

import psycopg
import pytest

VALUES = {"n": [1, -20, None], "text": ["", "a", 'a "long" é string', None], "list": [[], [1, 2], None], "other": [2.5, {"n": 7}]}


def test_runs_of_objects_with_the_same_keys(start_cluster, tmp_path):
    draw, text, expected = random.Random(1), "", []
    while len(expected) < 20_000:
        keys, indent = draw.sample(sorted(VALUES), draw.randint(0, 4)), draw.choice([None, None, 1])
        for _ in range(draw.randint(1, 6)):
            row = {key: draw.choice(VALUES[key]) for key in keys} | {"id": len(expected)}
            text += json.dumps(row, indent=indent).replace("[1, 2]", "[1,\n2]") + "\n"
            expected.append((row["id"], row.get("n"), row.get("text"), row.get("list")))
    (tmp_path / "good.json").write_text(text)
    (tmp_path / "bad.json").write_text(text + '{"id": 1}\n{"id": 2}\n{"id": 3x}\n')
    cluster = start_cluster(workers=1)
    cluster.query(f"CREATE LOCATION files '{tmp_path}'")
    assert cluster.query(f"SELECT id, n, text, list FROM '{tmp_path}/good.json' ORDER BY id") == expected
    bad_line = text.count("\n") + 3
    with pytest.raises(psycopg.Error, match=f"line {bad_line}\\b"):
        cluster.query(f"SELECT max(id) FROM '{tmp_path}/bad.json'")
