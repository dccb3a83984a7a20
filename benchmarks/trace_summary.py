"""Reduces the event traces of one machine's nodes to the end and the time budget of each snapshot's phases.

A node's phase lasts from the end of its previous one, or from the snapshot's time, until the message that ends it.
Each interval between two events is divided in this order: CPU time, scaled down to the interval if several threads ran;
the main thread's run-queue delay; and the rest by what was pending. src/node/event_trace.h has the input format.
The output is the input of time_report.py.
"""

import argparse
import bisect
import collections
import gzip
import itertools
import json
import os
import re
import socket
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import cache, partial
from pathlib import Path
from typing import Any, NamedTuple

BINS_PER_PERIOD = 20
CORRECTION = r"send (correction_batch|range\.request.*\.correction)"
RANGE_INPUTS = r"frame_notice|factor_batch|shard_batch|range\.\w+|store\.(get|put)_reply"


@dataclass(frozen=True)
class Phase:
    name: str
    role: str
    end_event: str  # A pattern of "EVENT TYPE".
    inputs: str  # A pattern of the message types that the node waits for.
    ends_at_first: bool = False  # Otherwise the last such event ends it.


PHASES = (
    Phase("ingest", "gateway", "send slice_batch", "slice_request"),
    Phase("upward pass", "worker", "send factor_batch", r"slice_batch|factor_request|store\.get_reply"),
    Phase("reduction", "area", r"send range\.result.*\.factor", RANGE_INPUTS),
    Phase("root solve", "coordinator", CORRECTION, RANGE_INPUTS, ends_at_first=True),
    Phase("corrections", "area", CORRECTION, RANGE_INPUTS),
    Phase("downward pass", "worker", "send shard_batch", r"correction_batch|store\.put_reply"),
    Phase("certificates", "area", r"send range\.result.*\.certificate", RANGE_INPUTS),
    Phase("commit", "coordinator", "send commit_notice", f"{RANGE_INPUTS}|etcd", ends_at_first=True),
    Phase("notice", "gateway", "receive commit_notice", "commit_notice", ends_at_first=True),
)


class Event(NamedTuple):
    time_us: int
    process_cpu_us: int
    main_cpu_us: int
    run_queue_us: int
    kind: str
    type: str
    snapshot_id: int
    byte_count: int
    peer: str


def read_events(path: Path) -> Iterator[Event]:
    for line in path.read_text().splitlines():
        # A killed node leaves a partial line.
        if match := re.fullmatch(r"(\d{16}) (\d+) (\d+) (\d+) (\w+) (\S+) (-?\d+) (\d+) (\S+)", line):
            time_us, process_us, main_us, queue_us, kind, type_, snapshot_id, byte_count, peer = match.groups()
            clocks = int(time_us), int(process_us), int(main_us), int(queue_us)
            yield Event(*clocks, kind, type_, int(snapshot_id), int(byte_count), peer)


def divide_intervals(events: list[Event]) -> Iterator[dict[str, float]]:
    """Yield the fractions of the interval after each event, without the idle one."""
    pending: collections.Counter[str] = collections.Counter()
    for start, end in itertools.pairwise(events):
        pending[start.type] += {"submit": 1, "complete": -1}.get(start.kind, 0)
        if end.main_cpu_us < start.main_cpu_us:
            pending.clear()
            yield {"down": 1}
            continue
        main_us = end.main_cpu_us - start.main_cpu_us
        task_us = max(end.process_cpu_us - start.process_cpu_us - main_us, 0)
        total_us = max(end.time_us - start.time_us, main_us + task_us, 1)
        task_activity = "computing" if pending["compute"] else "disk" if pending["disk"] else "background"
        fractions = {"messages": main_us / total_us, task_activity: task_us / total_us}
        rest = 1 - sum(fractions.values())
        queued = rest if pending["compute"] else min(rest, (end.run_queue_us - start.run_queue_us) / total_us)
        fractions["run queue"] = queued
        if pending["disk"]:
            fractions["disk"] = fractions.get("disk", 0) + rest - queued
        yield fractions


@cache
def match_prefix(pattern: str, text: str) -> str | None:
    match = re.match(pattern, text)
    return match and match[0]


class NodeTrace:
    def __init__(self, path: Path, period_ms: int) -> None:
        self.role = path.stem.split("-")[0]
        self.period_ms = period_ms
        self.events = list(read_events(path))
        self.fractions = list(divide_intervals(self.events))

    def get_snapshot_id(self, event: Event) -> int:
        return event.snapshot_id or event.time_us // 1000 // self.period_ms * self.period_ms

    def find_phase_ends(self, phase: Phase) -> dict[int, int]:
        """Return the index of the event that ends `phase`, by snapshot ID."""
        indices = range(len(self.events))
        return {
            self.get_snapshot_id(self.events[index]): index
            for index in (reversed(indices) if phase.ends_at_first else indices)
            if match_prefix(phase.end_event, f"{self.events[index].kind} {self.events[index].type}")
        }

    def measure_phase(self, phase: Phase, start_us: int, end_index: int) -> dict[str, float]:
        """Return the milliseconds by activity. Idle time is named after the input that followed it."""
        budget: dict[str, float] = collections.defaultdict(float)
        cause = "wait: client or timer"
        first_index = max(bisect.bisect(self.events, start_us, key=lambda event: event.time_us), 1)
        for index in range(end_index, first_index - 1, -1):
            event = self.events[index]
            if event.kind == "receive" and (input_type := match_prefix(phase.inputs, event.type)):
                cause = f"wait: {input_type}"
            duration_ms = (event.time_us - max(self.events[index - 1].time_us, start_us)) / 1000
            for activity, fraction in self.fractions[index - 1].items():
                budget[activity] += fraction * duration_ms
            budget[cause] += (1 - sum(self.fractions[index - 1].values())) * duration_ms
        return {activity: round(duration_ms, 1) for activity, duration_ms in budget.items() if duration_ms >= 0.05}

    def summarize_phases(self, snapshot_ids: range) -> Iterator[tuple[int, str, float, dict[str, float]]]:
        start_times_us: dict[int, int] = {}
        for phase in (phase for phase in PHASES if phase.role == self.role):
            for snapshot_id, index in self.find_phase_ends(phase).items():
                if snapshot_id in snapshot_ids:
                    start_us, end_us = start_times_us.get(snapshot_id, snapshot_id * 1000), self.events[index].time_us
                    start_times_us[snapshot_id] = max(start_us, end_us)
                    end_ms = round(end_us / 1000 - snapshot_id, 1)
                    yield snapshot_id, phase.name, end_ms, self.measure_phase(phase, start_us, index)

    def sum_costs(self, snapshot_ids: range) -> dict[str, dict[str, float]]:
        """Return the means per snapshot."""
        costs: dict[str, dict[str, float]] = collections.defaultdict(lambda: collections.defaultdict(float))
        for (start, end), fractions in zip(itertools.pairwise(self.events), self.fractions, strict=True):
            if not snapshot_ids.start <= start.time_us / 1000 < snapshot_ids.stop or "down" in fractions:
                continue
            cpu_ms = (end.process_cpu_us - start.process_cpu_us) / 1000
            costs["cpu_ms"]["total"] += cpu_ms
            costs["cpu_ms"]["main thread"] += (end.main_cpu_us - start.main_cpu_us) / 1000
            costs["disk_ms"]["total"] += fractions.get("disk", 0) * (end.time_us - start.time_us) / 1000
            middle_ms = (start.time_us + end.time_us) // 2000
            costs["cpu_ms_by_bin"][str(middle_ms % self.period_ms * BINS_PER_PERIOD // self.period_ms)] += cpu_ms
            if start.kind == "send":
                message_type = ".".join(start.type.split(".")[:2])
                costs["sent_kb"][message_type] += start.byte_count / 1000
                costs["sent_messages"][message_type] += 1
        return {
            name: {key: round(value / len(snapshot_ids), 2) for key, value in values.items()}
            for name, values in costs.items()
        }


def summarize_node(path: Path, snapshot_ids: range) -> dict[str, Any]:
    trace = NodeTrace(path, snapshot_ids.step)
    phases = list(trace.summarize_phases(snapshot_ids))
    return {"name": path.stem, "role": trace.role, "phases": phases, "costs": trace.sum_costs(snapshot_ids)}


def measure_fixed_work_ms() -> float:
    """Return a figure by which to compare the speeds of machines."""
    start_time = time.process_time()
    sum(number * number for number in range(3_000_000))
    return round((time.process_time() - start_time) * 1000)


def summarize_machine(trace_directory: Path, snapshot_ids: range) -> dict[str, Any]:
    core_count = len(os.sched_getaffinity(0))
    with ProcessPoolExecutor(core_count) as pool:
        nodes = list(pool.map(partial(summarize_node, snapshot_ids=snapshot_ids), trace_directory.glob("*.trace")))
    return {
        "name": socket.gethostname(),
        "core_count": core_count,
        "fixed_work_ms": measure_fixed_work_ms(),
        "period_ms": snapshot_ids.step,
        "nodes": nodes,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trace_directory", type=Path, help="the nodes' GRIDSE_TRACE_DIRECTORY")
    parser.add_argument("--first-snapshot-id", type=int, required=True)
    parser.add_argument("--snapshots", type=int, required=True)
    parser.add_argument("--period-ms", type=int, default=2000)
    parser.add_argument("--output", type=Path, required=True, help="a file of gzip-compressed JSON")
    options = parser.parse_args()
    end_id = options.first_snapshot_id + options.snapshots * options.period_ms
    summary = summarize_machine(options.trace_directory, range(options.first_snapshot_id, end_id, options.period_ms))
    options.output.write_bytes(gzip.compress(json.dumps(summary).encode()))


if __name__ == "__main__":
    main()
