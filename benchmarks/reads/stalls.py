"""Measures for how long each large read delays a gateway's other requests, and how much memory it takes.

A second process sends trivial requests in a row. The stall is the longest time from one reply to the next. Other load
on the machine lengthens it, so it is also given as the CPU time of the gateway's main thread between two replies.
The first run fills DATA_DIRECTORY. Every run starts the cluster anew, so that no cache answers.
"""

import argparse
import contextlib
import json
import multiprocessing
import re
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from http import HTTPStatus
from http.client import HTTPConnection
from itertools import pairwise
from multiprocessing.connection import Connection as Pipe
from pathlib import Path
from urllib.parse import urlsplit

from local_cluster import Cluster, make_parser, run_cluster

HISTORY_LIMIT = 50_000
EVENT_COUNT = 20
# Close to the size limit of an update.
LINES_PER_LARGE_CHANGE = 15_000


def get_gateway_directory(cluster: Cluster) -> Path:
    return Path(f"/proc/{cluster.list_process_ids('gateway')[0]}")


def probe_gateway(cluster: Cluster, pipe: Pipe) -> None:
    """Sends None once it runs, and the longest wall and CPU times in ms once it has received a message."""
    connection, statistics_file = cluster.connect_gateway(), get_gateway_directory(cluster) / "schedstat"

    def send_probe() -> tuple[int, int]:
        connection.send_request("/readyz")
        connection.read_response()
        return time.perf_counter_ns(), int(statistics_file.read_text().split()[0])

    samples = [send_probe()]
    pipe.send(None)
    while not pipe.poll(0.001):
        samples.append(send_probe())
    samples.append(send_probe())
    pipe.send([max(end - start for start, end in pairwise(times)) / 1e6 for times in zip(*samples, strict=True)])


def read_peak_memory_mb(cluster: Cluster) -> float:
    status = (get_gateway_directory(cluster) / "status").read_text()
    return int(re.findall(r"VmHWM:\s+(\d+)", status)[0]) * 1024 / 1e6


def measure_read(cluster: Cluster, name: str, run_read: Callable[[], int]) -> None:
    """`run_read` returns the number of bytes received."""
    (get_gateway_directory(cluster) / "clear_refs").write_text("5")  # Resets VmHWM.
    start_memory_mb = read_peak_memory_mb(cluster)
    pipe, probe_pipe = multiprocessing.Pipe()
    probe = multiprocessing.Process(target=probe_gateway, args=(cluster, probe_pipe), daemon=True)
    probe.start()
    pipe.recv()
    start_time = time.perf_counter()
    byte_count = run_read()
    duration_ms = 1000 * (time.perf_counter() - start_time)
    pipe.send(None)
    wall_ms, cpu_ms = pipe.recv()
    probe.join()
    print(
        f"{name:42} {byte_count / 1e6:7.1f} MB in {duration_ms:6.0f} ms; stall {wall_ms:6.1f} ms, "
        f"CPU {cpu_ms:6.1f} ms; memory {read_peak_memory_mb(cluster) - start_memory_mb:+.0f} MB",
        flush=True,
    )


def read_path(cluster: Cluster, path: str) -> int:
    connection = cluster.connect_gateway()
    connection.send_request(path)
    return len(connection.read_response())


def read_old_events(cluster: Cluster) -> int:
    connection = cluster.connect_gateway()
    connection.send_request("/v1/events?after=0&values=true")
    connection.read_response()
    return sum(len(connection.read_event()[1]) for _ in range(EVENT_COUNT))


def create_backup(cluster: Cluster) -> int:
    with tempfile.TemporaryDirectory(dir=cluster.cluster_file.parent) as directory:
        command = [f"{cluster.executable}", "backup", "create", directory, f"--cluster={cluster.cluster_file}"]
        subprocess.run(command, check=True, capture_output=True)
        return sum(path.stat().st_size for path in Path(directory).rglob("*"))


def post_changes(cluster: Cluster, change_count: int, lines_per_change: int) -> None:
    """Each change repeats the current states."""
    description = json.loads(cluster.cluster_file.read_text())
    network = cluster.connect_gateway().fetch_json("/v1/topology/latest/network")
    rows = [dict(zip(network["attributes"]["line"], row, strict=True)) for row in network["data"]["line"]]
    lines = [{"id": row["id"], "from_status": row["from_status"]} for row in rows[:lines_per_change]]
    for index in range(change_count):
        body = json.dumps({"request_id": f"{lines_per_change}-{index}", "update": {"line": lines}})
        headers = {"Authorization": f"Bearer {description['token']}", "Content-Type": "application/json"}
        with contextlib.closing(HTTPConnection(urlsplit(description["gateways"][0]).netloc)) as connection:
            connection.request("POST", "/v1/topology/changes", body, headers)
            if (response := connection.getresponse()).status != HTTPStatus.OK:
                raise ConnectionError(f"expected status 200, got {response.status}: {response.read()!r}")


def measure_reads(cluster: Cluster, options: argparse.Namespace) -> None:
    latest = cluster.connect_gateway(1).fetch_json("/v1/estimates/latest")
    last_id, bus_id = latest["snapshot_id"], latest["buses"]["id"][-1]
    for count in (options.snapshots, HISTORY_LIMIT):
        path = f"/v1/buses/{bus_id}/history?from={last_id - (count - 1) * cluster.period_ms}&to={last_id}"
        measure_read(cluster, f"history of {count} snapshots", partial(read_path, cluster, path))
        print(f"  rows: {dict(Counter(cluster.connect_gateway(1).fetch_json(path)['history']['status']))}")
    paths = [f"/v1/estimates/latest{view}" for view in ("", "/sensors", "/flows", "/inputs", "/audit")]
    paths += [f"/v1/topology/{view}" for view in ("latest", "latest/network", "changes")]
    for path in [*paths, "/v1/alarms", "/v1/status", "/metrics", "/v1/backup/checkpoint"]:
        measure_read(cluster, path, partial(read_path, cluster, path))
    measure_read(cluster, f"{EVENT_COUNT} old events with values", partial(read_old_events, cluster))
    measure_read(cluster, "backup", partial(create_backup, cluster))


def main() -> None:
    parser = make_parser(__doc__, snapshot_count=300, period_ms=1000)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--switch-every", type=int, default=1)
    options = parser.parse_args()
    if not options.data_directory.exists():
        with run_cluster(options, options.data_directory) as cluster:
            cluster.replay_snapshots(f"--snapshots={options.snapshots}", f"--switch-every={options.switch_every}")
            post_changes(cluster, 10, LINES_PER_LARGE_CHANGE)
            post_changes(cluster, 1000, 1)
    with run_cluster(options, options.data_directory) as cluster:
        cluster.wait_until_healthy()
        measure_reads(cluster, options)


if __name__ == "__main__":
    main()
