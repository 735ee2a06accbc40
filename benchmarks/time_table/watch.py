"""Writes this machine's counters as CSV ten times a second, until it is stopped. It needs only Python.

    python3 benchmarks/time_table/watch.py eth0 > records/machines/HOST.csv

Start it after the machine's nodes. HOST is their --host.
"""
import contextlib
import os
import sys
import time
from pathlib import Path

TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")


def find_nodes() -> list[Path]:
    nodes = []
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (process / "comm").read_text().startswith("crossdock"):
                nodes.append(process)
    return nodes


def count_node_ticks(nodes: list[Path], latest: dict[Path, int]) -> int:
    """A node that has died keeps its last count."""
    for node in nodes:
        with contextlib.suppress(OSError):
            latest[node] = sum(map(int, (node / "stat").read_text().rpartition(")")[2].split()[11:13]))
    return sum(latest.values())


def count_link_bytes(interface: str) -> list[int]:
    return [int(Path(f"/sys/class/net/{interface}/statistics/{way}_bytes").read_text()) for way in ("rx", "tx")]


def count_tcp() -> list[int]:
    names, counts = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    return [int(counts[names.index(name)]) for name in ("ActiveOpens", "InSegs", "OutSegs", "RetransSegs")]


def count_disk_milliseconds() -> int:
    return max((int(line.split()[12]) for line in Path("/proc/diskstats").read_text().splitlines()), default=0)


def main() -> None:
    nodes = find_nodes()
    latest: dict[Path, int] = {}
    print("time,core_s,busy_s,nodes_s,disk_s,received_mb,sent_mb,stolen_s,connects,received_segments,sent_segments,retransmissions")
    while True:
        ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
        idle = ticks[3] + ticks[4]
        seconds = [count / TICKS_A_SECOND for count in (sum(ticks), sum(ticks) - idle, count_node_ticks(nodes, latest))]
        link_bytes = count_link_bytes(sys.argv[1])
        values = [time.time(), *seconds, count_disk_milliseconds() / 1000, *(count / 1e6 for count in link_bytes)]
        values += [ticks[7] / TICKS_A_SECOND, *count_tcp()]
        print(",".join(f"{value:.2f}" for value in values), flush=True)
        time.sleep(0.1)


if __name__ == "__main__":
    main()
