"""A differential fuzzer: random queries over awkward tables, answered by a real cluster and by other engines.

    tables       the data, in many small files
    expressions  random values and conditions of a given type
    queries      random queries that have exactly one right answer
    reports      the keyed joins and selective filters that make the optimiser and the scans work
    pieces       marks the parts of a query's text, so that a failing one can be shrunk
    engines      the cluster and its judges, and what counts as the same answer
    rounds       runs a range of seeds while forcing strategies, spills and retries

Run it from tests/ with `python -m fuzz --help`.
"""
