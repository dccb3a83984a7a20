"""Replays the Cuvara preset against a new local cluster, and prints its start time, wait, CPU time, bytes and memory.

The traffic is that of the whole loopback interface, so it includes the replayer's and any other program's.
Options that are not listed here go to `gridse replay`. The exit status is 1 unless every snapshot is an accurate hit.
"""

import argparse
import collections
import contextlib
import itertools
import json
import math
import os
import re
import signal
import statistics
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

from cluster_processes import DEFAULT_EXECUTABLE, POLL_INTERVAL_S, read_cpu_ms, read_memory_mb, start_preset_cluster

# Of the RMS error against the truth to the RMS of the published standard deviations.
MAX_ERROR_RATIO = 1.1
IDLE_MEASUREMENT_S = 0.5
# The times after a snapshot at which a worker is paused, in turn. They cover all of its stages.
PAUSE_OFFSETS_MS = range(0, 30, 3)
# Not a multiple of the period, so that the kills have different phases.
KILL_INTERVAL_S = 40.7
# Held while a node is restarting.
NODE_LOCK = threading.Lock()
ABSENCES_UNTIL_SILENT = 3
NO_ZONE_QUERY = "zone=-1&allow_absent=true"
MISS_CAUSE_KEYS = ("lost_frame_snapshot_count", "stale_zone_count", "withheld_bus_count", "unmeasured_bus_count")


def sum_by_role(cluster: dict[str, Any], read_figure: Callable[[int], float]) -> dict[str, float]:
    sums: dict[str, float] = collections.defaultdict(float)
    for node in cluster["nodes"]:
        children = Path(f"/proc/{node['pid']}/task/{node['pid']}/children").read_text()
        sums[node["role"]] += sum(read_figure(int(pid)) for pid in [node["pid"], *children.split()])
    return sums | {"total": sum(sums.values())}


def read_transferred_mb(data_directory: Path) -> dict[str, float]:
    loopback_bytes = int(re.findall(r"\blo: *(\d+)", Path("/proc/net/dev").read_text())[0])
    store_files = [path for path in data_directory.glob("**/store-1/**/*.blobs*") if not path.name.endswith("-wal")]
    return {"network": loopback_bytes / 1e6, "one store": sum(path.stat().st_size for path in store_files) / 1e6}


def pause_worker_periodically(cluster: dict[str, Any], stop: threading.Event) -> None:
    """Pause one worker during each snapshot, and resume it in the middle of the period."""
    pid = next(node["pid"] for node in cluster["nodes"] if node["role"] == "worker")
    period_s = cluster["period_ms"] / 1000
    for offset_ms in itertools.cycle(PAUSE_OFFSETS_MS):
        if stop.wait((offset_ms / 1000 - time.time()) % period_s):
            return
        os.kill(pid, signal.SIGSTOP)
        stop.wait(period_s / 2)
        with contextlib.suppress(ProcessLookupError):  # The supervisor may have stopped it.
            os.kill(pid, signal.SIGCONT)


def kill_nodes_periodically(cluster: dict[str, Any], cluster_file: Path, stop: threading.Event) -> None:
    """Kill a store, a coordinator and a worker at once, and update `cluster` when they have been restarted."""
    for index in itertools.cycle(range(2)):
        if stop.wait(KILL_INTERVAL_S):
            return
        names = {f"{role}-{index}" for role in ("store", "coordinator", "worker")}
        killed = {node["name"]: node for node in cluster["nodes"] if node["name"] in names}
        with NODE_LOCK:
            for node in killed.values():
                node["ended_cpu_ms"] = node.get("ended_cpu_ms", 0) + read_cpu_ms(node["pid"])
                os.kill(node["pid"], signal.SIGKILL)
            while killed and not stop.wait(POLL_INTERVAL_S):
                for node in json.loads(cluster_file.read_text())["nodes"]:
                    if node["name"] in killed and node["pid"] != killed[node["name"]]["pid"]:
                        killed.pop(node["name"])["pid"] = node["pid"]


def sum_cpu_times(cluster: dict[str, Any]) -> dict[str, float]:
    with NODE_LOCK:
        sums = sum_by_role(cluster, read_cpu_ms)
        for node in cluster["nodes"]:
            for key in (node["role"], "total"):
                sums[key] += node.get("ended_cpu_ms", 0)
    return sums


def fetch_json(cluster: dict[str, Any], path: str) -> dict[str, Any]:
    headers = {"Authorization": f"Bearer {cluster['token']}"}
    with urllib.request.urlopen(urllib.request.Request(cluster["gateways"][0] + path, headers=headers)) as body:
        return json.load(body)


def print_calibration(cluster: dict[str, Any]) -> None:
    status = fetch_json(cluster, "/v1/calibration")
    change_count = len(fetch_json(cluster, "/v1/calibration/changes")["changes"])
    print(f"calibration: {change_count} changes, {len(status['parts'])} parts, {status['finding_count']} findings")


def print_waits_by_cause(cluster: dict[str, Any], waits_ms: dict[int, float]) -> None:
    """Separate the snapshots that waited for a stream that was not yet silent, or began during such a wait."""
    groups = collections.defaultdict(list)
    history: list[set[str]] = [set()]
    delay_end_ms = 0.0
    for snapshot_id, wait_ms in waits_ms.items():
        missing_streams = set(fetch_json(cluster, f"/v1/estimates/{snapshot_id}?{NO_ZONE_QUERY}")["missing_streams"])
        if not all(missing_streams <= earlier for earlier in history[-ABSENCES_UNTIL_SILENT:]):
            delay_end_ms = snapshot_id + wait_ms
        history.append(missing_streams)
        groups["with" if snapshot_id < delay_end_ms else "without"].append(wait_ms)
    for label, waits in groups.items():
        figures = {f"p{rank}": sorted(waits)[math.ceil(len(waits) * rank / 100) - 1] for rank in (50, 99, 100)}
        print(f"wait of the {len(waits)} {label} a newly dead stream, ms: {format_figures(figures, precision=1)}")


def print_stages(cluster: dict[str, Any]) -> None:
    timings = sorted(fetch_json(cluster, "/v1/timings")["timings"], key=lambda timing: -timing["wait_ms"])
    rows = [timing["stages_ms"] for timing in timings if "delivery" in timing["stages_ms"]]
    for label, selected_rows in (("all", rows), ("the slowest 2%", rows[: len(rows) // 50 + 1])):
        means = {stage: statistics.mean(row[stage] for row in selected_rows) for stage in rows[0]}
        print(f"mean stages of {label}, ms: {format_figures(means, precision=1)}")


def format_figures(figures: dict[str, float], precision: int = 0) -> str:
    return ", ".join(f"{name} {value:.{precision}f}" for name, value in figures.items())


def print_rates(label: str, start: dict[str, float], end: dict[str, float], divisor: float, precision: int = 0) -> None:
    print(f"{label}: {format_figures({name: (end[name] - start[name]) / divisor for name in start}, precision)}")


def measure_replay(command: list[str], cluster: dict[str, Any], summary_file: Path) -> bool:
    """Return whether every snapshot was an accurate hit. The CPU times exclude the first snapshot."""
    with subprocess.Popen([*command, "--summary", summary_file], stdout=subprocess.PIPE, text=True) as replay:
        matches = (re.search(r"snapshot (\d+).* wait +([\d.]+) ms", line) for line in replay.stdout or ())
        waits = ((int(match[1]), float(match[2])) for match in matches if match)
        first_id, first_wait = next(waits)
        start_times = sum_cpu_times(cluster)
        start_sizes = read_transferred_mb(summary_file.parent)
        later_waits = dict(waits)
    later_count = len(later_waits)
    print_rates("CPU ms per snapshot", start_times, sum_cpu_times(cluster), later_count)
    print_rates("MB per snapshot", start_sizes, read_transferred_mb(summary_file.parent), later_count, precision=2)
    with NODE_LOCK:
        print(f"memory, MB: {format_figures(sum_by_role(cluster, read_memory_mb))}")
    time.sleep(IDLE_MEASUREMENT_S)
    start_times = sum_cpu_times(cluster)
    time.sleep(IDLE_MEASUREMENT_S)
    print_rates("idle CPU ms per second", start_times, sum_cpu_times(cluster), IDLE_MEASUREMENT_S)
    with contextlib.suppress(urllib.error.HTTPError):  # The tag `baseline` has no timings.
        print_stages(cluster)
        print_calibration(cluster)
    summary = json.loads(summary_file.read_text())
    percentiles = ", ".join(
        f"{name} {summary[f'wait_{name}_ms'] or float('inf'):.1f}" for name in ("p50", "p99", "max")
    )
    print(f"wait, ms: first {first_wait}, {percentiles}")
    print_waits_by_cause(cluster, {first_id: first_wait} | later_waits)
    print(f"hits: {summary['hit_count']} of {summary['snapshot_count']}, RMS error {summary['rms_error_pu']:.2e} pu")
    if summary["hit_rate"] < 1:
        print(format_figures({key: summary[key] for key in MISS_CAUSE_KEYS if key in summary}))
    for reason, count in summary.get("reason_counts", {}).items():
        print(f"{count} times: {reason}")
    return bool(summary["hit_rate"] == 1 and summary["rms_error_pu"] <= MAX_ERROR_RATIO * summary["rms_sigma_pu"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gridse", default=DEFAULT_EXECUTABLE)
    parser.add_argument("--snapshots", default="100")
    parser.add_argument("--scale", default="1")
    parser.add_argument("--conditions", default="clean")
    parser.add_argument("--pause-worker", action="store_true", help="pause one worker during each snapshot")
    parser.add_argument("--kill-nodes", action="store_true", help="kill a store, a coordinator and a worker every 41 s")
    parser.add_argument(
        "--no-calibration", action="store_true", help="freeze the calibration before the first snapshot"
    )
    for name in ("--period-ms", "--workers", "--base-port"):
        parser.add_argument(name, action="append", dest="up_options", type=f"{name}={{}}".format, metavar="N")
    parser.add_argument("--pin-threads", action="append_const", dest="up_options", const="--pin-threads")
    options, replay_options = parser.parse_known_args()
    preset = ["--preset", "cuvara", "--scale", options.scale, "--conditions", options.conditions]
    with start_preset_cluster(options.gridse, preset, *(options.up_options or [])) as cluster_file:
        replay_command = [options.gridse, "replay", "--cluster", str(cluster_file), *preset]
        replay_command += ["--snapshots", options.snapshots, *replay_options]
        cluster = json.loads(cluster_file.read_text())
        stop = threading.Event()
        try:
            if options.pause_worker:
                threading.Thread(target=pause_worker_periodically, args=(cluster, stop)).start()
            if options.kill_nodes:
                threading.Thread(target=kill_nodes_periodically, args=(cluster, cluster_file, stop)).start()
            if options.no_calibration:
                subprocess.run([options.gridse, "calibration", "freeze", "--cluster", cluster_file], check=True)
            sys.exit(0 if measure_replay(replay_command, cluster, cluster_file.parents[1] / "summary.json") else 1)
        finally:
            stop.set()


if __name__ == "__main__":
    main()
