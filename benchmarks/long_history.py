"""Times the reads of a year of aggregates and alarms, and a week's report, on a local cluster of the preset.

It needs `cmake --build build/release --target fill_history`, and 3 GB of disk space.
"""

import argparse
import contextlib
import functools
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sized
from pathlib import Path

import gridse
from cluster_processes import DEFAULT_EXECUTABLE, start_process, wait_until_ready

DAY_MS = 86_400_000
RUN_COUNT = 3


def evict_stores_from_page_cache(directory: Path) -> None:
    for path in directory.glob("data/store-*/blobs-v*/*.blobs*"):
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def print_times(directory: Path, title: str, read_rows: Callable[[], Sized]) -> None:
    """Only the first read is from the disk."""
    evict_stores_from_page_cache(directory)
    durations_s = []
    for _ in range(RUN_COUNT):
        start_s = time.monotonic()
        row_count = len(read_rows())
        durations_s.append(time.monotonic() - start_s)
    print(f"{title}: {row_count} rows in {', '.join(f'{value:.3f}' for value in durations_s)} s", flush=True)


def write_backup(arguments: argparse.Namespace, directory: Path) -> None:
    """Write `directory`/backup, and what fill_history prints as `directory`/history.json."""
    preset = ("--preset", "cuvara", "--scale", str(arguments.scale))
    subprocess.run([arguments.gridse, "generate", *preset, "--snapshots=0", "--output", directory], check=True)
    cluster_file = directory / "source/cluster.json"
    up = ("up", "--network", directory / "input.json", "--data-dir", cluster_file.parent)
    with start_process(arguments.gridse, *up, "--base-port", arguments.base_port, stdout=subprocess.DEVNULL) as nodes:
        wait_until_ready(cluster_file, [nodes])
        replay = [arguments.gridse, "replay", *preset, "--snapshots=4", "--cluster", cluster_file]
        subprocess.run(replay, check=False, stdout=subprocess.DEVNULL)
        (directory / "backup").mkdir()
        command = [arguments.gridse.with_name("fill_history"), "--cluster", cluster_file]
        command += ["--network", directory / "input.json", "--output", directory / "backup"]
        command += [f"--intervals={arguments.intervals}", f"--alarms={arguments.alarms}"]
        (directory / "history.json").write_bytes(subprocess.check_output(command))


def measure_reads(cluster_file: Path, bus_id: int, end_ms: int) -> None:
    time_reads = functools.partial(print_times, cluster_file.parent)
    with gridse.Client.from_cluster_file(cluster_file, timeout_s=60) as client:
        for day_count in (365, 7):
            read_rows = functools.partial(client.get_aggregates, end_ms - day_count * DAY_MS, end_ms - 1, bus=bus_id)
            time_reads(f"one bus's aggregates of {day_count} days", read_rows)
        for title, first_age, last_age in [("an old day", 365, 364), ("the last week", 7, 0), ("the year", 366, 0)]:
            from_ms, to_ms = end_ms - first_age * DAY_MS, end_ms - last_age * DAY_MS
            time_reads(f"alarms of {title}", functools.partial(client.get_alarm_log, from_ms, to_ms))
        time_reads("one feeder's alarms of the year", functools.partial(client.get_alarm_log, 0, end_ms, feeder=7))
    command = [sys.executable, "-m", "gridse.reporting", f"--cluster={cluster_file}", f"--to={end_ms}"]
    evict_stores_from_page_cache(cluster_file.parent)
    for _ in range(RUN_COUNT):
        start_s = time.monotonic()
        subprocess.run([*command, f"--output={cluster_file.with_name('week.html')}"], check=True)
        print(f"a week's report: {time.monotonic() - start_s:.1f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gridse", type=Path, default=DEFAULT_EXECUTABLE)
    parser.add_argument("--scale", type=float, default=1, help="of the preset, up to 1")
    parser.add_argument("--intervals", type=int, default=144, help="to simulate, which then repeat")
    parser.add_argument("--alarms", type=int, default=1_000_000, help="in the year")
    parser.add_argument("--directory", type=Path, help="keeps the backup there, or uses the one that is there")
    parser.add_argument("--base-port", type=int, default=7400)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="gridse-history.") as name:
        directory = arguments.directory or Path(name)
        if not (directory / "history.json").exists():
            write_backup(arguments, directory)
        history = json.loads((directory / "history.json").read_text())
        print(f"aggregates: {365 * history['bytes_per_day'] / 1e9:.1f} GB per year and copy", flush=True)
        cluster_file = Path(name, "restored/cluster.json")
        up = ("up", "--await-restore", "--network", directory / "input.json", "--data-dir", cluster_file.parent)
        with start_process(
            arguments.gridse, *up, f"--base-port={arguments.base_port}", stdout=subprocess.DEVNULL
        ) as nodes:
            while not cluster_file.exists() and nodes.poll() is None:
                time.sleep(0.1)
            restore = [arguments.gridse, "backup", "restore", directory / "backup", "--cluster", cluster_file]
            subprocess.run(restore, check=True)
            wait_until_ready(cluster_file, [nodes])
            measure_reads(cluster_file, history["bus_id"], history["end_ms"])


if __name__ == "__main__":
    main()
