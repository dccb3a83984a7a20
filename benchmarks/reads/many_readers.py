"""Replays the Cuvara preset without readers and then with 1,000, and prints the waits, CPU times and memory.

Fails unless every snapshot is an accurate hit and every reader got the bytes that a later request returns.
"""

import collections
import functools
import math
import random
import tempfile
import time
import zlib
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

from load_generator import READER_KINDS, Reader, Response, run_readers
from local_cluster import Cluster, make_parser, run_cluster

# The five most popular feeders get 70% of the readers.
ZIPF_EXPONENT = 1.5
START_DELAY_MS = 3000
# Of the RMS error against the truth to the RMS of the published standard deviations.
MAX_ERROR_RATIO = 1.1
ROLES = ("gateway", "worker", "coordinator", "store", "consensus")


def schedule_snapshots(cluster: Cluster, snapshot_count: int) -> range:
    first_id = math.ceil((1000 * time.time() + START_DELAY_MS) / cluster.period_ms) * cluster.period_ms
    return range(first_id, first_id + snapshot_count * cluster.period_ms, cluster.period_ms)


def make_readers(cluster: Cluster, snapshot_ids: range) -> list[Reader]:
    connection = cluster.connect_gateway()
    bus_ids = connection.fetch_json("/v1/estimates/latest")["buses"]["id"]
    feeders = connection.fetch_json("/v1/topology/latest")["feeders"]
    feeder_ids = [feeder["id"] for feeder in feeders if len(feeder["zone_ids"]) > 1]  # Omits the busbars.
    weights = [(index + 1) ** -ZIPF_EXPONENT for index in range(len(feeder_ids))]
    generator = random.Random(1)
    kinds = [kind for kind, (count, _) in READER_KINDS.items() for _ in range(count)]
    return [
        Reader(
            kind, cluster, index % 2, snapshot_ids, generator.choices(feeder_ids, weights)[0], generator.choice(bus_ids)
        )
        for index, kind in enumerate(kinds)
    ]


def divide_readers(readers: list[Reader], process_count: int) -> list[list[Reader]]:
    """The readers of `latest` get their own process, so that their times exclude waits for a subscriber's GIL."""
    others = [reader for reader in readers if reader.kind != "latest"]
    groups = [others[index :: process_count - 1] for index in range(process_count - 1)]
    return [*groups, [reader for reader in readers if reader.kind == "latest"]]


def measure_replay(label: str, cluster: Cluster, snapshot_ids: range) -> Any:
    start_cpu_ms = cluster.read_cpu_ms("gateway")
    summary = cluster.replay_snapshots(f"--start-time-ms={snapshot_ids[0]}", f"--snapshots={len(snapshot_ids)}")
    cpu_ms = (cluster.read_cpu_ms("gateway") - start_cpu_ms) / len(snapshot_ids)
    memory_mb = {role: round(cluster.read_memory_mb(role)) for role in ROLES}
    if summary["hit_rate"] < 1 or summary["rms_error_pu"] > MAX_ERROR_RATIO * summary["rms_sigma_pu"]:
        raise RuntimeError(f"expected only accurate hits, got {summary}")
    print(f"{label}: gateways {cpu_ms:.0f} CPU ms per snapshot, memory {sum(memory_mb.values())} MB {memory_mb}")
    print_percentiles("replayer", len(snapshot_ids), summary["wait_p50_ms"], summary["wait_p99_ms"])
    return summary


def print_percentiles(kind: str, count: int, p50_ms: float, p99_ms: float) -> None:
    print(f"  {kind:16} {count:7} responses, p50 {p50_ms:6.1f} ms, p99 {p99_ms:6.1f} ms", flush=True)


def report_responses(cluster: Cluster, responses_by_kind: dict[str, list[Response]]) -> None:
    connection = cluster.connect_gateway()

    @functools.cache
    def fetch_checksum(path: str, media_type: str) -> int:
        connection.send_request(path, media_type)
        return zlib.crc32(connection.read_response())

    for kind, responses in responses_by_kind.items():
        if delays_ms := sorted(response.delay_ms for response in responses):
            count = len(delays_ms)
            print_percentiles(kind, count, delays_ms[count // 2], delays_ms[math.ceil(0.99 * count) - 1])
        for response in responses:
            if response.checksum != fetch_checksum(response.reference_path, response.media_type):
                raise RuntimeError(f"a response of the kind {kind!r} differs from GET {response.reference_path}")


def main() -> None:
    parser = make_parser(__doc__, snapshot_count=100, period_ms=500)
    parser.add_argument("--processes", type=int, default=16, help="of the load generator")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, run_cluster(options, Path(directory)) as cluster:
        cluster.replay_snapshots("--snapshots=3")  # Warm-up.
        unloaded = measure_replay("no readers", cluster, schedule_snapshots(cluster, options.snapshots))
        snapshot_ids = schedule_snapshots(cluster, options.snapshots)
        readers = make_readers(cluster, snapshot_ids)
        responses_by_kind = collections.defaultdict(list)
        with ProcessPoolExecutor(options.processes) as processes:
            results = processes.map(run_readers, divide_readers(readers, options.processes))
            loaded = measure_replay(f"{len(readers)} readers", cluster, snapshot_ids)
            for result in results:
                for kind, responses in result:
                    responses_by_kind[kind].extend(responses)
        report_responses(cluster, responses_by_kind)
    print(f"increase of the replayer's p99: {loaded['wait_p99_ms'] - unloaded['wait_p99_ms']:.1f} ms")


if __name__ == "__main__":
    main()
