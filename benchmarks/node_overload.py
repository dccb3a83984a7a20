"""Overloads some nodes of a local cluster with several areas, and reports what it publishes and its recovery.

Each argument names the nodes of one overload, such as worker-0 or worker-0,worker-1. Each one is throttled until its
CPU time for one snapshot takes --factor times the commit cutoff. That needs CAP_SYS_NICE.
"""

import argparse
import contextlib
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster_processes import DEFAULT_EXECUTABLE, generate_network, read_cpu_ms, start_process, wait_until_ready
from overload import PERIOD_S, Snapshot, format_summary, set_affinity, throttle_processes

HOSTS = ("127.0.0.1", "127.0.0.2", "127.0.0.3")
COMMIT_CUTOFF_MS = 1400
# Before each overload, to measure the CPU time, and after it.
NORMAL_SNAPSHOT_COUNT = 4
RECOVERY_SNAPSHOT_COUNT = 6


@contextlib.contextmanager
def overload_process(pid: int, duty_cycle: float, core: int) -> Iterator[None]:
    processes = [Path(f"/proc/{pid}")]
    set_affinity(processes, [core])
    with throttle_processes(processes, duty_cycle):
        yield
    set_affinity(processes, sorted(os.sched_getaffinity(0)))


@contextlib.contextmanager
def start_cluster(arguments: argparse.Namespace, preset: tuple[str, ...]) -> Iterator[tuple[Path, dict[str, int]]]:
    """Yield the cluster.json of three loopback hosts, and the process ID of each node by name."""
    with tempfile.TemporaryDirectory(prefix="gridse-benchmark.") as directory, contextlib.ExitStack() as stack:
        gridse, site = arguments.gridse, Path(directory, "site")
        init = ["init", "--network", generate_network(gridse, preset, Path(directory)), "--output", site]
        init += ["--retention", "1d", "--tls"]
        init += ["--hosts", ",".join(HOSTS), "--base-port", arguments.base_port, "--area-size", arguments.area_size]
        subprocess.check_output([gridse, *map(str, init)])
        supervisors = [
            stack.enter_context(start_process(gridse, "start", site / "machines" / host, stdout=subprocess.DEVNULL))
            for host in HOSTS
        ]
        wait_until_ready(site / "cluster.json", supervisors)
        pids = {}
        for supervisor in supervisors:
            for pid in subprocess.check_output(["pgrep", "--parent", str(supervisor.pid)], text=True).split():
                command = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                pids[command[command.index("--name") + 1]] = int(pid)
        yield site / "cluster.json", pids


def sleep_for_snapshots(snapshot_count: int) -> None:
    """Return shortly before a snapshot's time."""
    time.sleep((round(time.time() / PERIOD_S) + snapshot_count) * PERIOD_S - 0.1 - time.time())


def run_overload(pids: list[int], factor: float, snapshot_count: int) -> int:
    """Return the ID of the first overloaded snapshot."""
    start_cpu_ms = list(map(read_cpu_ms, pids))
    sleep_for_snapshots(NORMAL_SNAPSHOT_COUNT)
    first_id = round(time.time() / PERIOD_S) * PERIOD_S * 1000
    cores = sorted(os.sched_getaffinity(0))
    with contextlib.ExitStack() as stack:
        for index, (pid, start_ms) in enumerate(zip(pids, start_cpu_ms, strict=True)):
            cpu_ms = (read_cpu_ms(pid) - start_ms) / NORMAL_SNAPSHOT_COUNT
            stack.enter_context(overload_process(pid, cpu_ms / (factor * COMMIT_CUTOFF_MS), cores[index % len(cores)]))
        sleep_for_snapshots(snapshot_count)
    sleep_for_snapshots(RECOVERY_SNAPSHOT_COUNT)
    return first_id


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("nodes", nargs="+")
    parser.add_argument("--gridse", type=Path, default=DEFAULT_EXECUTABLE)
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--scale", default="1")
    parser.add_argument("--area-size", type=int, default=3000)
    parser.add_argument("--factor", type=float, default=5)
    parser.add_argument("--snapshots", type=int, default=30)
    arguments = parser.parse_args()
    preset = ("--preset", "cuvara", "--scale", arguments.scale)
    with start_cluster(arguments, preset) as (cluster_file, pids), ThreadPoolExecutor() as executor:
        print("nodes:", *sorted(pids), flush=True)
        pid_lists = [[pids[name] for name in names.split(",")] for names in arguments.nodes]
        with start_process(arguments.gridse, "replay", "--cluster", cluster_file, *preset) as replay:
            lines = (line.rstrip() for line in replay.stdout or () if " snapshot " in line)
            next(lines)
            reading = executor.submit(list, lines)
            sleep_for_snapshots(2)
            first_ids = [run_overload(pid_list, arguments.factor, arguments.snapshots) for pid_list in pid_lists]
            replay.terminate()
            snapshots = {int(line.split()[2]): Snapshot(line, 0) for line in reading.result()}
    for names, first_id in zip(arguments.nodes, first_ids, strict=True):
        indices = range(arguments.snapshots + RECOVERY_SNAPSHOT_COUNT)
        outcomes = [snapshots.get(first_id + index * PERIOD_S * 1000, Snapshot("", 0)) for index in indices]
        recovery = " ".join("hit" if outcome.is_hit() else "miss" for outcome in outcomes[arguments.snapshots :])
        summary = format_summary(outcomes[: arguments.snapshots]).rpartition(";")[0]
        print(f"{names}: {summary}; afterwards: {recovery}")


if __name__ == "__main__":
    main()
