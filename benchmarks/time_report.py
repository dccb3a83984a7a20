"""Prints where the time of a replay went, from each machine's output of trace_summary.py and each replayer's record.

Times are milliseconds after the snapshot's time, as medians over the snapshots. The shares are those of the nodes that
had finished by the 90% mark. The last column has the activities in which the last node exceeded their mean.
"""

import argparse
import collections
import gzip
import json
import math
import statistics
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any, NamedTuple

from trace_summary import BINS_PER_PERIOD, PHASES

READER_PHASE = "reader"
PUBLISHED_OUTCOME = 0


class Finish(NamedTuple):
    end_ms: float
    node: str
    budget_ms: dict[str, float]
    fixed_work_ms: float


# By phase and snapshot ID, in the order of `end_ms`.
Finishes = dict[str, dict[int, list[Finish]]]


def collect_finishes(machines: list[dict[str, Any]], record_files: list[Path]) -> Finishes:
    finishes: Finishes = {name: collections.defaultdict(list) for name in [*(p.name for p in PHASES), READER_PHASE]}
    for machine in machines:
        for node in machine["nodes"]:
            for snapshot_id, phase, end_ms, budget_ms in node["phases"]:
                finishes[phase][snapshot_id].append(Finish(end_ms, node["name"], budget_ms, machine["fixed_work_ms"]))
    for path in record_files:
        for snapshot_id, outcome, *fields in map(json.loads, path.read_text().splitlines()[1:]):
            if outcome == PUBLISHED_OUTCOME and snapshot_id in finishes[PHASES[0].name]:
                finishes[READER_PHASE][snapshot_id].append(Finish(fields[1], path.stem, {}, 0))
    return {
        phase: {snapshot_id: sorted(rows, key=lambda row: row.end_ms) for snapshot_id, rows in snapshots.items()}
        for phase, snapshots in finishes.items()
        if snapshots
    }


def take_fraction(rows: list[Finish], fraction: float) -> list[Finish]:
    return rows[: math.ceil(len(rows) * fraction)]


def sum_values(mappings: Iterable[Mapping[str, float]], divisor: float = 1) -> dict[str, float]:
    sums: dict[str, float] = collections.defaultdict(float)
    for mapping in mappings:
        for key, value in mapping.items():
            sums[key] += value / divisor
    return sums


def format_largest(values: Mapping[str, float], count: int, unit: str = "") -> str:
    largest = sorted(values.items(), key=lambda item: -item[1])[:count]
    return ", ".join(f"{name} {value:.0f}{unit}" for name, value in largest if value >= 0.5)


def format_phase(phase: str, snapshots: list[list[Finish]]) -> str:
    marks = [statistics.median(take_fraction(rows, mark)[-1].end_ms for rows in snapshots) for mark in (0.5, 0.9, 1)]
    typical = [row.budget_ms for rows in snapshots for row in take_fraction(rows, 0.9)]
    typical_ms = sum_values(typical, len(typical))
    last_ms = sum_values((rows[-1].budget_ms for rows in snapshots), len(snapshots))
    shares = {activity: 100 * duration_ms / sum(typical_ms.values()) for activity, duration_ms in typical_ms.items()}
    reasons = [format_largest({activity: last_ms[activity] - typical_ms[activity] for activity in last_ms}, 2, " ms")]
    if typical_work_ms := statistics.median(row.fixed_work_ms for rows in snapshots for row in rows):
        slowness = statistics.median(rows[-1].fixed_work_ms for rows in snapshots) / typical_work_ms
        reasons += [f"machine {slowness:.1f} times as slow"] if slowness > 1.05 else []
    node, count = collections.Counter(rows[-1].node for rows in snapshots).most_common(1)[0]
    reasons.append(f"{node} in {count} of {len(snapshots)}")
    node_count = statistics.median_low(map(len, snapshots))
    cells = [phase, node_count, *map(round, marks), format_largest(shares, 5, "%"), "; ".join(filter(None, reasons))]
    return f"| {' | '.join(map(str, cells))} |"


def format_costs(machines: list[dict[str, Any]]) -> Iterator[str]:
    nodes = [node for machine in machines for node in machine["nodes"] if node["costs"]]
    yield "| Role | Nodes | CPU ms | Main thread | Busiest node | Disk ms | Messages | Sent kB |"
    yield "|---|---|---|---|---|---|---|---|"
    for role in sorted({node["role"] for node in nodes}):
        costs = [node["costs"] for node in nodes if node["role"] == role]
        cpu_ms, disk_ms, messages, sent_kb = (
            sum_values(cost.get(name, {}) for cost in costs)
            for name in ("cpu_ms", "disk_ms", "sent_messages", "sent_kb")
        )
        figures = [len(costs), cpu_ms["total"], cpu_ms["main thread"], max(cost["cpu_ms"]["total"] for cost in costs)]
        figures += [disk_ms["total"], sum(messages.values()), sum(sent_kb.values())]
        yield f"| {role} | {' | '.join(f'{figure:.0f}' for figure in figures)}: {format_largest(sent_kb, 3)} |"
    bin_ms = machines[0]["period_ms"] / BINS_PER_PERIOD
    core_count = sum(machine["core_count"] for machine in machines)
    busy = sum_values((node["costs"]["cpu_ms_by_bin"] for node in nodes), core_count * bin_ms / 100)
    percentages = " ".join(f"{busy[str(index)]:.0f}" for index in range(BINS_PER_PERIOD))
    yield f"\nThe nodes' share of {core_count} cores in each {bin_ms:.0f} ms of the period, in percent: {percentages}"


def format_report(machines: list[dict[str, Any]], record_files: list[Path]) -> Iterator[str]:
    yield "| Phase | Nodes | Half | 90% | Last | Time of the first 90% | Why the last was last |"
    yield "|---|---|---|---|---|---|---|"
    for phase, snapshots in collect_finishes(machines, record_files).items():
        yield format_phase(phase, list(snapshots.values()))
    yield ""
    yield from format_costs(machines)


def format_snapshots(machines: list[dict[str, Any]], record_files: list[Path]) -> Iterator[str]:
    finishes = collect_finishes(machines, record_files)
    yield f"half/90%/last of: {', '.join(finishes)}"
    for snapshot_id in sorted(finishes[PHASES[0].name]):
        phases = (snapshots.get(snapshot_id, []) for snapshots in finishes.values())
        marks = ([take_fraction(rows, mark)[-1].end_ms for mark in (0.5, 0.9, 1) if rows] for rows in phases)
        yield " ".join([str(snapshot_id), *("/".join(f"{mark:.0f}" for mark in row) or "-" for row in marks)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=Path, nargs="+", required=True, help="the outputs of trace_summary.py")
    parser.add_argument("--records", type=Path, nargs="*", default=[], help="the files of `gridse replay --record`")
    parser.add_argument("--each-snapshot", action="store_true", help="print the marks of every snapshot instead")
    options = parser.parse_args()
    machines = [json.loads(gzip.decompress(path.read_bytes())) for path in options.machines]
    print(*(format_snapshots if options.each_snapshot else format_report)(machines, options.records), sep="\n")


if __name__ == "__main__":
    main()
