"""Times the history of a bus over 1,800 snapshots of the Cuvara preset, each with a switching operation.

The first run fills DATA_DIRECTORY, which takes about 13 GB. Every run then starts the cluster anew, so that the first
history finds no cache in any process. Fails unless a sample of each history equals the estimates.
"""

import collections
import json
import os
import random
import statistics
from pathlib import Path
from typing import Any

from load_generator import time_request
from local_cluster import Cluster, Connection, make_parser, run_cluster

BUS_COUNT = 6
CHECKED_ROW_COUNT = 20


def check_history(connection: Connection, bus_id: int, history: dict[str, list[Any]]) -> None:
    rows = [dict(zip(history, values, strict=True)) for values in zip(*history.values(), strict=True)]
    for row in random.sample([row for row in rows if row["status"] != "skipped"], CHECKED_ROW_COUNT):
        estimate = connection.fetch_json(f"/v1/estimates/{row['snapshot_id']}?bus={bus_id}")
        expected = estimate | {name: values[0] for name, values in estimate["buses"].items()}
        if not row.items() <= expected.items():
            raise RuntimeError(f"bus {bus_id}: the history has {row}, the estimate has {expected}")


def measure_histories(cluster: Cluster, snapshot_count: int) -> None:
    connection, reference_connection = cluster.connect_gateway(0), cluster.connect_gateway(1)
    latest = reference_connection.fetch_json("/v1/estimates/latest")
    query = f"from={latest['snapshot_id'] - (snapshot_count - 1) * cluster.period_ms}&to={latest['snapshot_id']}"
    times_ms, histories = [], {}
    start_cpu_ms = {role: cluster.read_cpu_ms(role) for role in ("gateway", "store")}
    for bus_id in random.Random(1).sample(latest["buses"]["id"], BUS_COUNT):
        time_ms, body = time_request(connection, f"/v1/buses/{bus_id}/history?{query}")
        times_ms.append(time_ms)
        histories[bus_id] = json.loads(bytes(body))["history"]
    cpu_ms = {role: round((cluster.read_cpu_ms(role) - start) / BUS_COUNT) for role, start in start_cpu_ms.items()}
    for bus_id, history in histories.items():
        check_history(reference_connection, bus_id, history)
    print(f"rows: {dict(collections.Counter(history['status']))}; CPU ms per history: {cpu_ms}")
    first_ms, *other_ms = times_ms
    print(f"first {first_ms:.0f} ms; other buses: median {statistics.median(other_ms):.0f}, max {max(other_ms):.0f} ms")


def evict_page_cache(directory: Path) -> None:
    for path in directory.rglob("*.blobs*"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def main() -> None:
    parser = make_parser(__doc__, snapshot_count=1800, period_ms=250)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--from-disk", action="store_true", help="repeat after evicting the files from the page cache")
    options = parser.parse_args()
    if not options.data_directory.exists():
        with run_cluster(options, options.data_directory) as cluster:
            cluster.replay_snapshots(f"--snapshots={options.snapshots}", "--switch-every=1")
    with run_cluster(options, options.data_directory) as cluster:
        # Restarted stores compare their inventories, which a restart of a gateway does not cause.
        cluster.wait_until_healthy()
        measure_histories(cluster, options.snapshots)
        if options.from_disk:
            evict_page_cache(options.data_directory)
            measure_histories(cluster, options.snapshots)


if __name__ == "__main__":
    main()
