"""Real Crossdock clusters for tests, and DuckDB to compare their answers with."""
from .answers import check_answer
from .background import Relay, Running
from .cluster import BINARY, ROOT, Cluster, Node, crossdock
from .reading import Reading
from .reference import Reference, harrowgate_query
from .waiting import require, wait_until

__all__ = ["BINARY", "ROOT", "Cluster", "Node", "Reading", "Reference", "Relay", "Running", "check_answer", "crossdock",
           "harrowgate_query", "require", "wait_until"]
