"""Draws docs/benchmarks.svg from the figures in docs/benchmarks.md, which are repeated here. It needs matplotlib."""
from pathlib import Path

import matplotlib.pyplot as plt
from matplotlib.axes import Axes

OURS, OTHERS = "#1f6feb", "#9aa4b1"
MAIN_JOB_SECONDS = {"Trino 476, no kill": 29.8, "DuckDB, no kill": 5.6, "Crossdock, a kill": 2.7}
OVER_THE_FASTEST = {"JSON, arrays, dates, text": 0.75, "Analysts' queries": 0.57, "TPC-DS": 0.52, "TPC-H": 0.70}


def main_job(axes: Axes) -> None:
    colours = [OURS if name.startswith("Crossdock") else OTHERS for name in MAIN_JOB_SECONDS]
    axes.bar_label(axes.barh(list(MAIN_JOB_SECONDS), list(MAIN_JOB_SECONDS.values()), color=colours), padding=3)
    axes.set(title="200 million events on 32 cores, warm", xlabel="seconds", xlim=(0, 35))


def suites(axes: Axes) -> None:
    axes.bar_label(axes.barh(list(OVER_THE_FASTEST), list(OVER_THE_FASTEST.values()), color=OURS), fmt="%.2f", padding=3)
    axes.axvline(1, color=OTHERS)
    axes.set(title="Beside the fastest other engine for each query", xlabel="our time over its time", xlim=(0, 1.1))


plt.rcParams.update({"axes.spines.top": False, "axes.spines.right": False, "svg.fonttype": "none", "svg.hashsalt": ""})
figure, panels = plt.subplots(1, 2, figsize=(10, 2.6), layout="constrained")
for draw, axes in zip([main_job, suites], panels):
    draw(axes)
figure.savefig(Path(__file__).resolve().parents[1] / "docs/benchmarks.svg", metadata={"Date": None})
