"""Draws docs/benchmarks.svg from the figures in docs/benchmarks.md, which are repeated here. It needs matplotlib."""
from pathlib import Path

import matplotlib.pyplot as plt

OURS, OTHERS, FAULT = "#1f6feb", "#9aa4b1", "#d1620b"
MAIN_JOB_SECONDS = {"Trino 476, no kill": 29.8, "Our baseline, a kill": 21.1, "DuckDB, no kill": 4.8,
                    "Crossdock, a kill": 3.4}
# For each number of workers, with a million orders each: seconds without a fault, and with a machine destroyed.
SCALING_SECONDS = {16: ([4.25, 3.53, 3.77, 3.76, 3.60], []), 64: ([5.47, 5.34, 4.91, 4.87, 5.12], []),
                   600: ([36.53, 36.65, 44.52], [35.00, 40.32, 40.50])}
# For each rate: the median and the 99th percentile.
LATENCY_MILLISECONDS = {32: (15, 69), 125: (12, 56), 250: (13, 57), 500: (18, 97), 750: (42, 420), 1000: (553, 1782),
                        1250: (1359, 3385)}


def main_job(axes):
    colours = [OURS if name.startswith("Crossdock") else OTHERS for name in MAIN_JOB_SECONDS]
    axes.bar_label(axes.barh(list(MAIN_JOB_SECONDS), list(MAIN_JOB_SECONDS.values()), color=colours), padding=3)
    axes.set(title="200 million events on 32 cores", xlabel="seconds", xlim=(0, 35))


def scaling(axes):
    for kind, (label, colour, marker) in enumerate([("no faults", OURS, "o"), ("a machine destroyed", FAULT, "x")]):
        runs = [(workers, seconds) for workers, kinds in SCALING_SECONDS.items() for seconds in kinds[kind]]
        axes.scatter(*zip(*runs), color=colour, marker=marker, label=label, s=22)
    axes.set(title="A million orders for each worker", xlabel="workers", ylabel="seconds", xscale="log", ylim=(0, 60))
    axes.set_xticks(list(SCALING_SECONDS), list(SCALING_SECONDS))
    axes.minorticks_off()
    axes.legend(frameon=False, loc="upper left")


def latency(axes):
    median, tail = zip(*LATENCY_MILLISECONDS.values())
    axes.plot(list(LATENCY_MILLISECONDS), tail, ".-", color=FAULT, label="99th percentile")
    axes.plot(list(LATENCY_MILLISECONDS), median, ".-", color=OURS, label="median")
    axes.set(title="Short queries, with a burst of 300", xlabel="queries a second", ylabel="milliseconds", yscale="log")
    axes.set_yticks([10, 100, 1000], [10, 100, 1000])
    axes.legend(frameon=False)


plt.rcParams.update({"axes.spines.top": False, "axes.spines.right": False, "svg.fonttype": "none", "svg.hashsalt": ""})
figure, panels = plt.subplots(1, 3, figsize=(12, 3.3), layout="constrained")
for draw, axes in zip([main_job, scaling, latency], panels):
    draw(axes)
figure.savefig(Path(__file__).resolve().parents[1] / "docs/benchmarks.svg", metadata={"Date": None})
