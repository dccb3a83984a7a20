"""Replays the Cuvara preset against a new local cluster, and prints the wait by stage and the CPU time by role.

Options that are not listed here go to `gridse replay`. The exit status is 1 unless every snapshot is an accurate hit.
"""

import argparse
import collections
import contextlib
import itertools
import json
import os
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

# Of the RMS error against the truth to the RMS of the published standard deviations.
MAX_ERROR_RATIO = 1.1
IDLE_MEASUREMENT_S = 0.5
# The times after a snapshot at which a worker is paused, in turn. They cover all of its stages.
PAUSE_OFFSETS_MS = range(0, 30, 3)


def read_cpu_ms(pid: int) -> float:
    # The clock ID that clock_getcpuclockid(3) returns.
    return time.clock_gettime(~pid << 3 | 2) * 1000


def read_cpu_ms_by_role(cluster: dict[str, Any]) -> dict[str, float]:
    times: dict[str, float] = collections.defaultdict(float)
    for node in cluster["nodes"]:
        children = Path(f"/proc/{node['pid']}/task/{node['pid']}/children").read_text()
        times[node["role"]] += sum(read_cpu_ms(int(pid)) for pid in [node["pid"], *children.split()])
    return times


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


def fetch_stage_medians(cluster: dict[str, Any]) -> dict[str, float]:
    headers = {"Authorization": f"Bearer {cluster['token']}"}
    request = urllib.request.Request(f"{cluster['gateways'][0]}/v1/timings", headers=headers)
    with urllib.request.urlopen(request) as body:
        rows = [timing["stages_ms"] for timing in json.load(body)["timings"]]
    return {stage: statistics.median(row[stage] for row in rows if stage in row) for stage in rows[0]}


def format_figures(figures: dict[str, float]) -> str:
    return ", ".join(f"{name} {value:.0f}" for name, value in figures.items())


def print_cpu_times(label: str, start: dict[str, float], end: dict[str, float], divisor: float) -> None:
    times = {role: (end[role] - start[role]) / divisor for role in start}
    print(f"{label}: {format_figures(times | {'total': sum(times.values())})}")


def measure_replay(command: list[str], cluster: dict[str, Any], summary_file: Path) -> bool:
    """Return whether every snapshot was an accurate hit. The CPU times exclude the first snapshot."""
    with subprocess.Popen([*command, "--summary", summary_file], stdout=subprocess.PIPE, text=True) as replay:
        waits = (match[1] for line in replay.stdout or () if (match := re.search(r"wait +([\d.]+) ms", line)))
        first_wait = next(waits)
        start_times = read_cpu_ms_by_role(cluster)
        later_count = len(list(waits))
    print_cpu_times("CPU ms per snapshot", start_times, read_cpu_ms_by_role(cluster), later_count)
    time.sleep(IDLE_MEASUREMENT_S)
    start_times = read_cpu_ms_by_role(cluster)
    time.sleep(IDLE_MEASUREMENT_S)
    print_cpu_times("idle CPU ms per second", start_times, read_cpu_ms_by_role(cluster), IDLE_MEASUREMENT_S)
    with contextlib.suppress(urllib.error.HTTPError):  # The tag `baseline` has no timings.
        print(f"median stages, ms: {format_figures(fetch_stage_medians(cluster))}")
    summary = json.loads(summary_file.read_text())
    percentiles = ", ".join(
        f"{name} {summary[f'wait_{name}_ms'] or float('inf'):.1f}" for name in ("p50", "p99", "max")
    )
    print(f"wait, ms: first {first_wait}, {percentiles}")
    print(f"hits: {summary['hit_count']} of {summary['snapshot_count']}, RMS error {summary['rms_error_pu']:.2e} pu")
    return bool(summary["hit_rate"] == 1 and summary["rms_error_pu"] <= MAX_ERROR_RATIO * summary["rms_sigma_pu"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gridse", default=str(Path(__file__).parents[1] / "build/release/gridse"))
    parser.add_argument("--snapshots", default="100")
    parser.add_argument("--scale", default="1")
    parser.add_argument("--pause-worker", action="store_true", help="pause one worker during each snapshot")
    for name in ("--period-ms", "--workers", "--base-port"):
        parser.add_argument(name, action="append", dest="up_options", type=f"{name}={{}}".format, metavar="N")
    options, replay_options = parser.parse_known_args()
    preset = ["--preset", "cuvara", "--scale", options.scale]
    with tempfile.TemporaryDirectory(prefix="gridse-latency.") as directory:
        cluster_file = Path(directory, "cluster/cluster.json")
        generate_command = [options.gridse, "generate", *preset, "--snapshots", "0", "--output", directory]
        subprocess.run(generate_command, check=True, stdout=subprocess.DEVNULL)
        up_command = [options.gridse, "up", "--network", f"{directory}/input.json", "--data-dir", cluster_file.parent]
        replay_command = [options.gridse, "replay", "--cluster", str(cluster_file), *preset]
        replay_command += ["--snapshots", options.snapshots, *replay_options]
        with subprocess.Popen(up_command + (options.up_options or []), stdout=subprocess.DEVNULL) as supervisor:
            stop = threading.Event()
            try:
                while supervisor.poll() is None and not cluster_file.exists():
                    time.sleep(0.1)
                cluster = json.loads(cluster_file.read_text())
                if options.pause_worker:
                    threading.Thread(target=pause_worker_periodically, args=(cluster, stop)).start()
                sys.exit(0 if measure_replay(replay_command, cluster, Path(directory, "summary.json")) else 1)
            finally:
                stop.set()
                supervisor.terminate()


if __name__ == "__main__":
    main()
