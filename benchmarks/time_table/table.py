"""Says where a run's time went, as Markdown, from the records of run.py and watch.py. It needs only Python.

    python3 benchmarks/time_table/table.py records/calm.json records/machines

A machine has finished a stage when the last winner that ran on it has. Shares are means over the workers' machines, from the
stage's start until nine tenths of those that took part have finished.
"""
import argparse
import bisect
import csv
import json
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path
from statistics import mean, median
from typing import Any

Counters = list[dict[str, float]]


@dataclass
class Attempt:
    machine: str
    state: str
    cause: str
    started: float
    ended: float
    rows: int
    cpu: float
    waited: float


def read_counters(path: Path) -> Counters:
    with path.open() as file:
        return [{name: float(value) for name, value in row.items()} for row in csv.DictReader(file) if all(row.values())]


def growth(counters: Counters, start: float, end: float) -> dict[str, float]:
    def at(moment: float) -> dict[str, float]:
        index = min(max(bisect.bisect(counters, moment, key=lambda row: row["time"]), 1), len(counters) - 1)
        before, after = counters[index - 1], counters[index]
        share = min(max((moment - before["time"]) / (after["time"] - before["time"]), 0), 1)
        return {name: value + share * (after[name] - value) for name, value in before.items()}

    first = at(start)
    return {name: value - first[name] for name, value in at(end).items()}


def describe_use(machines: list[Counters], start: float, end: float) -> list[str]:
    """Crossdock's share of the cores; others' share; the time with a disk request in flight; MB/s in and out."""
    grown = [use for use in (growth(counters, start, end) for counters in machines) if use["core_s"] > 0]
    if not grown:
        return [""] * 4
    return [
        f"{mean(use['nodes_s'] / use['core_s'] for use in grown):.0%}",
        f"{mean(max(use['busy_s'] - use['nodes_s'], 0) / use['core_s'] for use in grown):.0%}",
        f"{mean(use['disk_s'] / use['time'] for use in grown):.0%}",
        " and ".join(f"{mean(use[name] / use['time'] for use in grown):.0f}" for name in ("received_mb", "sent_mb")),
    ]


def describe_attempts(attempts: list[Attempt]) -> str:
    """The network's share is for input and for pushes. The rest is starting, and waiting for a core."""
    total = sum(attempt.ended - attempt.started for attempt in attempts) or 1
    cpu, waited = sum(attempt.cpu for attempt in attempts) / total, sum(attempt.waited for attempt in attempts) / total
    return f"{cpu:.0%}, {waited:.0%}, {max(1 - cpu - waited, 0):.0%}"


def describe_last(last: Attempt, attempts: list[Attempt]) -> str:
    winners = [attempt for attempt in attempts if attempt.state == "committed"]
    usual_rows = median(attempt.rows for attempt in winners) or 1
    usual_pace = median(attempt.cpu / max(attempt.rows, 1) for attempt in winners) or 1
    return (
        f"{last.machine}, {last.cause} attempt from {last.started:.1f} to {last.ended:.1f}: {last.rows / usual_rows:.1f} times the usual rows, "
        f"{last.cpu / max(last.rows, 1) / usual_pace:.1f} times the CPU a row, {last.cpu:.2f} s computing, {last.waited:.2f} s waiting for the network"
    )


def describe_machine(counters: Counters, start: float, end: float) -> str:
    use = defaultdict(float, growth(counters, start, end))
    return (
        f"{use['received_mb']:.0f} MB in and {use['sent_mb']:.0f} out, {use['received_segments']:.0f} and {use['sent_segments']:.0f} segments, "
        f"{use['retransmissions']:.0f} sent again, {use['connects']:.0f} connects, {use['busy_s'] - use['nodes_s']:.1f} s of other CPU, "
        f"{use['stolen_s']:.1f} of it stolen"
    )


def read_attempts(stage: dict[str, Any], hosts: dict[str, str], offset: float) -> list[Attempt]:
    return [
        Attempt(hosts.get(f"w{worker}", "a new worker"), state, cause, started + offset, ended + offset, rows, cpu, waited)
        for _, _, worker, state, cause, started, ended, rows, _, _, cpu, waited, *_ in stage["attempts"]
        if ended is not None
    ]


def print_row(*cells: object) -> None:
    print("|", " | ".join(f"{cell:.1f}" if isinstance(cell, float) else str(cell) for cell in cells), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("record", type=Path)
    parser.add_argument("machines", type=Path, help="the folder of watch.py's files")
    options = parser.parse_args()
    record = json.loads(options.record.read_text())
    query, began = record["query"], record["began"]
    hosts = {worker["id"]: worker["host"] for worker in record["workers"]}
    counters = {path.stem: read_counters(path) for path in options.machines.glob("*.csv")}
    machines = [rows for host, rows in counters.items() if host in hosts.values()]
    offset = query["submitted"] - began

    print(f"{record['ended'] - began:.1f} s in all, {query['cpu']:.0f} CPU s in tasks, {query['fetched_bytes'] / 1e9:.1f} GB from the stores.\n")
    print_row("Stage", "Tasks", "GB out", "Start", "Half", "90%", "Last", "Crossdock's CPU", "Other CPU", "Disk", "MB/s in and out",
              "Attempts compute, wait for the network, other")
    print("|---" * 12 + "|")
    tails = []
    for stage in query["stages"]:
        attempts = read_attempts(stage, hosts, offset)
        winners = defaultdict(list)
        for attempt in attempts:
            if attempt.state == "committed":
                winners[attempt.machine].append(attempt)
        lasts = sorted((max(own, key=lambda attempt: attempt.ended) for own in winners.values()), key=lambda attempt: attempt.ended)
        if not lasts:
            continue
        start, (half, most) = stage["started"] + offset, (lasts[len(lasts) * tenths // 10].ended for tenths in (5, 9))
        use = describe_use(machines, began + start, began + most)
        print_row(stage["number"], stage["tasks"], stage["output_bytes"] / 1e9, start, half, most, lasts[-1].ended, *use, describe_attempts(attempts))
        causes = Counter(f"{attempt.cause} and {attempt.state}" for attempt in attempts)
        tails.append(f"- Stage {stage['number']}: " + ", ".join(f"{count} {cause}" for cause, count in causes.most_common()))
        for last in [*lasts[:-4:-1], lasts[len(lasts) // 2]]:
            tails.append(f"  - {describe_last(last, attempts)}")
            if last.machine in counters:
                tails.append(f"    ({describe_machine(counters[last.machine], began + start, began + lasts[-1].ended)})")
    print("\nThe attempts, the last three machines, and the median one:\n", *tails, sep="\n")


if __name__ == "__main__":
    main()
