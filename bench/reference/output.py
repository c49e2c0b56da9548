"""The table and the plot of a list of runs."""

import statistics
from pathlib import Path

from reference.measurement import Result

Results = dict[str, list[Result]]  # By case, in the order of the rounds.


def format_number(value: float) -> str:
    return f"{value:.0f}" if abs(value) >= 100 else f"{round(value, 2):.3g}"


def compute_median(results: list[Result], figure: str) -> float | None:
    values = [result.figures[figure] for result in results if figure in result.figures]
    return statistics.median(values) if values else None


def format_table(results: Results) -> str:
    """One column per case, with the value of every round. The last rows give medians relative to the first case."""
    figures = dict.fromkeys(name for runs in results.values() for result in runs for name in result.figures)
    rows = [["figure", *results], ["---"] * (len(results) + 1)]
    for name in figures:
        cells = [[format_number(run.figures[name]) for run in runs if name in run.figures] for runs in results.values()]
        rows.append([name, *map(", ".join, cells)])
    rows.append(["violations", *(", ".join(str(len(run.violations)) for run in runs) for runs in results.values())])
    for name in ("p99_ms", "commands_per_s", "server_cores", "server_mib"):
        medians = [compute_median(runs, name) for runs in results.values()]
        if len(medians) > 1 and (base := medians[0]):
            rows.append([f"{name} ratio", *(format_number(median / base) if median else "" for median in medians)])
    widths = [max(map(len, column)) for column in zip(*rows)]
    return "".join(f"| {' | '.join(map(str.ljust, row, widths))} |\n" for row in rows)


def plot_latency(results: Results, title: str, plot_file: Path) -> None:
    from matplotlib.figure import Figure  # type: ignore[import]

    figure = Figure(figsize=(10, 4.5), layout="constrained")
    axes = figure.subplots()
    for case_index, (case, runs) in enumerate(results.items()):
        for round_index, result in enumerate(runs):
            axes.plot(result.timeline_ms, color=f"C{case_index}", linewidth=1, label=None if round_index else case)
    axes.set(title=title, xlabel="Seconds of load", ylabel="Highest latency of each second (ms)", ylim=(0, None))
    axes.grid(alpha=0.3)
    axes.legend(loc="upper left", bbox_to_anchor=(1, 1))
    figure.savefig(plot_file, dpi=110)
