"""Compares Trino's dialect with a real Trino. `python -m trino_dialect --help`, from `tests/`, says how."""
