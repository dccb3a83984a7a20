"""Overloads a local cluster, and reports what it publishes, its memory and its recovery.

The capacity is the largest scale of the preset at which the cluster, confined to --cores cores, has 90% hits. A cluster
of --factor times that scale then starts on all cores, is confined for --snapshots snapshots, and is released again.
"""

import argparse
import contextlib
import json
import os
import re
import signal
import statistics
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from cluster_processes import DEFAULT_EXECUTABLE, start_preset_cluster, start_process

PERIOD_S = 2
DEADLINE_MS = 1500
# Before and after the confinement.
NORMAL_SNAPSHOT_COUNT = 5
CAPACITY_SNAPSHOT_COUNT = 10
SCALE_STEP = 1.25
THROTTLING_PERIOD_S = 0.02
ROLES = ("gateway", "worker", "coordinator", "store", "consensus")


@dataclass
class Snapshot:
    line: str  # from `gridse replay`
    resident_mb: float

    def find_number(self, pattern: str) -> float:
        match = re.search(pattern, self.line)
        return float(match[1]) if match else 0

    def is_hit(self) -> bool:
        return " hit " in self.line

    def get_wait_ms(self) -> float:
        return self.find_number(r"wait +([\d.]+) ms")

    def compute_bus_fraction(self) -> float:
        """Return the fraction of the buses whose value was received within the deadline."""
        bus_count = self.find_number(r"(\d+) buses")
        if bus_count == 0 or self.get_wait_ms() > DEADLINE_MS:
            return 0
        return 1 - self.find_number(r"(\d+) withheld") / bus_count


def list_processes(cluster_file: Path, roles: tuple[str, ...]) -> list[Path]:
    """Return the /proc directories of the nodes with `roles`, and of their children."""
    group_ids = {node["pid"] for node in json.loads(cluster_file.read_text())["nodes"] if node["role"] in roles}
    directories = []
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(ProcessLookupError):
            if os.getpgid(int(directory.name)) in group_ids:
                directories.append(directory)
    return directories


def set_affinity(processes: list[Path], cores: list[int]) -> None:
    for process in processes:
        for thread in (process / "task").iterdir():
            os.sched_setaffinity(int(thread.name), cores)


def measure_peak_memory_mb(processes: list[Path], end_time: float) -> float:
    page_count = 0
    while True:
        page_count = max(page_count, sum(int((process / "statm").read_text().split()[1]) for process in processes))
        if time.time() >= end_time:
            return page_count * os.sysconf("SC_PAGE_SIZE") / 1e6
        time.sleep(0.05)


@contextlib.contextmanager
def throttle_processes(processes: list[Path], duty_cycle: float) -> Iterator[None]:
    stop_event = threading.Event()

    def send_signals() -> None:
        if duty_cycle == 1:
            return
        # At normal priority, a busy host delays each SIGSTOP by more than a short duty cycle lasts.
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        while not stop_event.is_set():
            for signal_number, fraction in ((signal.SIGSTOP, 1 - duty_cycle), (signal.SIGCONT, duty_cycle)):
                for process in processes:
                    os.kill(int(process.name), signal_number)
                time.sleep(fraction * THROTTLING_PERIOD_S)

    with ThreadPoolExecutor() as executor:
        future = executor.submit(send_signals)
        try:
            yield
        finally:
            stop_event.set()
            future.result()


def run_cluster(arguments: argparse.Namespace, scale: float, confined_count: int) -> list[Snapshot]:
    """Replay `confined_count` confined snapshots, with NORMAL_SNAPSHOT_COUNT normal ones before and after them."""
    gridse, preset = arguments.gridse, ("--preset", "cuvara", "--scale", str(scale))
    all_cores = sorted(os.sched_getaffinity(0))
    snapshot_count = confined_count + 2 * NORMAL_SNAPSHOT_COUNT
    with contextlib.ExitStack() as stack:
        cluster_file = stack.enter_context(start_preset_cluster(gridse, preset, "--base-port", arguments.base_port))
        replay_options = (
            "--cluster",
            cluster_file,
            *preset,
            "--snapshots",
            snapshot_count,
            "--frames",
            arguments.frames,
            "--frames-per-request",
            arguments.frames_per_request,
        )
        replay = stack.enter_context(start_process(gridse, "replay", *replay_options))
        lines = (line.rstrip() for line in replay.stdout or () if " snapshot " in line)
        first_line = next(lines)
        start_time = int(first_line.split()[2]) / 1000
        processes = list_processes(cluster_file, ROLES)
        confined_cores = all_cores[: arguments.cores]
        set_affinity([Path(f"/proc/{replay.pid}")], all_cores[arguments.cores :])
        throttling = stack.enter_context(contextlib.ExitStack())
        confined_processes = list_processes(cluster_file, arguments.roles)
        resident_mb = []
        for next_index in range(1, snapshot_count + 1):
            resident_mb.append(measure_peak_memory_mb(processes, start_time + next_index * PERIOD_S - 0.1))
            if next_index == NORMAL_SNAPSHOT_COUNT:
                set_affinity(confined_processes, confined_cores)
                throttling.enter_context(throttle_processes(confined_processes, arguments.duty_cycle))
            elif next_index == NORMAL_SNAPSHOT_COUNT + confined_count:
                set_affinity(confined_processes, all_cores)
                throttling.close()
        return list(map(Snapshot, [first_line, *lines], resident_mb))


def measure_capacity(arguments: argparse.Namespace) -> float:
    scale = 0.4 * arguments.cores
    is_served_by_scale: dict[float, bool] = {}
    while len(set(is_served_by_scale.values())) < 2:
        confined = run_cluster(arguments, scale, CAPACITY_SNAPSHOT_COUNT)[NORMAL_SNAPSHOT_COUNT:-NORMAL_SNAPSHOT_COUNT]
        print(f"scale {scale:.2f}: {format_summary(confined)}", flush=True)
        is_served_by_scale[scale] = sum(map(Snapshot.is_hit, confined)) >= 0.9 * len(confined)
        scale *= SCALE_STEP if is_served_by_scale[scale] else 1 / SCALE_STEP
    return max(scale for scale, is_served in is_served_by_scale.items() if is_served)


def format_summary(snapshots: list[Snapshot]) -> str:
    waits_ms = [wait_ms for wait_ms in map(Snapshot.get_wait_ms, snapshots) if wait_ms]
    skip_count = sum("skipped" in snapshot.line for snapshot in snapshots)
    return (
        f"{len(snapshots)} snapshots, {sum(map(Snapshot.is_hit, snapshots))} hits, {len(waits_ms)} published "
        f"({sum(wait_ms > DEADLINE_MS for wait_ms in waits_ms)} late), {skip_count} reported as skipped; "
        f"{statistics.mean(map(Snapshot.compute_bus_fraction, snapshots)):.1%} of the bus values on time; "
        f"wait p50 {statistics.median(waits_ms or [0]):.0f} ms, max {max(waits_ms, default=0):.0f} ms; "
        f"peak memory {max(snapshot.resident_mb for snapshot in snapshots):.0f} MB"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gridse", type=Path, default=DEFAULT_EXECUTABLE)
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--cores", type=int, default=1)
    parser.add_argument("--roles", nargs="+", choices=ROLES, default=ROLES, help="the roles to confine (default: all)")
    parser.add_argument(
        "--duty-cycle", type=float, default=1, help="the fraction of time that confined nodes run; needs CAP_SYS_NICE"
    )
    parser.add_argument("--frames", choices=("binary", "json"), default="binary")
    parser.add_argument("--frames-per-request", type=int, default=1)
    parser.add_argument("--capacity", type=float, help="the scale that an earlier run measured")
    parser.add_argument("--factor", type=float, default=5)
    parser.add_argument("--snapshots", type=int, default=30)
    arguments = parser.parse_args()
    capacity = arguments.capacity or measure_capacity(arguments)
    snapshots = run_cluster(arguments, capacity * arguments.factor, arguments.snapshots)
    for snapshot in snapshots:
        print(f"{snapshot.resident_mb:6.0f} MB  {snapshot.line}")
    print(f"capacity: scale {capacity:.2f}; offered: scale {capacity * arguments.factor:.2f}")
    print("before:", format_summary(snapshots[:NORMAL_SNAPSHOT_COUNT]))
    print("overload:", format_summary(snapshots[NORMAL_SNAPSHOT_COUNT:-NORMAL_SNAPSHOT_COUNT]))
    print("its second half:", format_summary(snapshots[len(snapshots) // 2 : -NORMAL_SNAPSHOT_COUNT]))
    print("from the second snapshot after it:", format_summary(snapshots[1 - NORMAL_SNAPSHOT_COUNT :]))


if __name__ == "__main__":
    main()
