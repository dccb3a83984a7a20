"""Times a store's restart, from SIGKILL until all stores are synchronized, while snapshots and switches are replayed.

The first run fills DATA_DIRECTORY with as many blobs per snapshot as the Cuvara preset has. They are tiny, because a
restart reads no content; an hour takes 0.5 GB. It needs the CMake target fill_store.
"""

import json
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import BUILD_DIRECTORY, Cluster, make_parser, run_cluster

SEGMENT_SPAN_MS = 600_000
HOUR_MS = 3_600_000
BLOBS_PER_SNAPSHOT = 410
STORE_NAMES = ("store-0", "store-1", "store-2")
# Each store is paused for this long before it is killed, so that it misses writes.
OUTAGE_S = 5


def fill_store(directory: Path, end_id: int, hour_count: int, sparse_day_count: int) -> None:
    first_id = end_id - hour_count * HOUR_MS
    sparse_range = (first_id - sparse_day_count * 24 * HOUR_MS, first_id, SEGMENT_SPAN_MS, len(STORE_NAMES))
    for arguments in (sparse_range, (first_id, end_id, 2000, BLOBS_PER_SNAPSHOT)):
        subprocess.run([BUILD_DIRECTORY / "fill_store", directory, *map(str, arguments)], check=True)


def time_synchronization(cluster: Cluster) -> float:
    start_time = time.monotonic()
    cluster.wait_until_healthy()
    return time.monotonic() - start_time


def time_restart(cluster: Cluster, store_name: str) -> float:
    (pid,) = (
        node["pid"] for node in json.loads(cluster.cluster_file.read_text())["nodes"] if node["name"] == store_name
    )
    os.kill(pid, signal.SIGSTOP)
    time.sleep(OUTAGE_S)
    os.kill(pid, signal.SIGKILL)
    return time_synchronization(cluster)


def main() -> None:
    parser = make_parser(__doc__, snapshot_count=100_000, period_ms=2000)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--hours", type=int, default=1, help="the length of the history")
    parser.add_argument("--sparse-days", type=int, default=0, help="further history with three blobs per segment")
    options = parser.parse_args()
    if not options.data_directory.exists():
        with run_cluster(options, options.data_directory):
            pass
        # The history ends in the future, so that the current segment is full, which is the worst case.
        end_id = (int(time.time() * 1000) // SEGMENT_SPAN_MS + 5) * SEGMENT_SPAN_MS
        directories = [options.data_directory / "cluster/data" / name for name in STORE_NAMES]
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda path: fill_store(path, end_id, options.hours, options.sparse_days), directories))
    with run_cluster(options, options.data_directory) as cluster:
        print(f"start of all stores: {time_synchronization(cluster):.1f} s", flush=True)
        with cluster.start_replay(f"--snapshots={options.snapshots}", "--switch-every=1"):
            for name in STORE_NAMES:
                print(f"restart of {name}: {time_restart(cluster, name):.1f} s", flush=True)


if __name__ == "__main__":
    main()
