"""What the clusters of 084df81f hold beyond the older ones: computed columns, definitions over CSV, and ended jobs."""

# Each folder has the columns that its definitions declare, the option that they give, and its files.
CSV_FOLDERS = {
    "headed": ("", None, {"a.csv": "id,depot\n1,Leeds\n2,York\n", "b.csv": "id,depot\n3,Hull\n"}),
    "headed_words": ("", None, {"a.csv": "name,city\nAnn,Kiel\nBob,Ulm\n"}),
    "headed_declared": ("id int, depot text", None, {"a.csv": "id,depot\n1,Leeds\n"}),
    "headed_renamed": ("n int, place text", None, {"a.csv": "id,depot\n1,Leeds\n"}),
    "headed_years": ("", True, {"a.csv": "shop,2023\nAnn,5\n"}),
    "headless": ("", None, {"a.csv": "1,Leeds\n2,York\n"}),
    "headless_declared": ("id int, depot text", None, {"a.csv": "1,Leeds\n2,York\n"}),
    "headless_words": ("", False, {"a.csv": "Ann,Kiel\nBob,Ulm\n"}),
}
SHARES = "SELECT id, part / whole AS share, part / whole * price AS cost, avg(price) OVER () AS mean FROM shares"
KEPT = ["kept_shares", *(f"{name}_kept" for name in CSV_FOLDERS)]
QUESTIONS = [
    *(f"SELECT * FROM {name}" for name in ("stored_shares", "from_a_job", *KEPT)),
    *(f"SELECT * FROM {name}{kind}" for name in CSV_FOLDERS for kind in ("", "_view")),
    "SELECT job_id, user_name, state, sql, result, sqlstate FROM system.jobs",
]


def definitions(lake):
    yield f"CREATE LOCATION exports '{lake}/exports' WITH (writable = true)"
    yield "CREATE TABLE shares (id int, part numeric(9, 2), whole numeric(9, 2), price numeric(9, 2))"
    yield "INSERT INTO shares VALUES (1, 1, 3, 19.99), (2, 2, 7, 0.25), (3, 1000000, 0.03, 1)"
    yield f"CREATE TABLE stored_shares AS {SHARES}"
    yield f"CREATE MATERIALIZED VIEW kept_shares AS {SHARES}"
    for name, (columns, header, _) in CSV_FOLDERS.items():
        option = "" if header is None else f" WITH (header = {header})"
        arguments = (f", columns => '{columns}'" if columns else "") + ("" if header is None else f", header => {header}")
        yield f"CREATE EXTERNAL TABLE {name} {columns and f'({columns})'} LOCATION '{lake / name}'{option}"
        yield f"CREATE VIEW {name}_view AS SELECT * FROM read_csv('{lake / name}'{arguments})"
        yield f"CREATE MATERIALIZED VIEW {name}_kept AS SELECT * FROM {name}_view"


def jobs(lake):
    """Each job's statement, by its id. The last one fails."""
    return {
        "create": "CREATE TABLE from_a_job AS SELECT id FROM shares",
        "insert": "INSERT INTO from_a_job SELECT id + 3 FROM shares",
        "file": f"COPY shares TO '{lake}/exports/shares.csv' (HEADER)",
        "folder": f"COPY shares TO '{lake}/exports/shares/'",
        "failed": "INSERT INTO from_a_job SELECT 1 / (id - 1) FROM shares",
    }
