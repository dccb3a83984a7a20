"""Times the reads of one gateway, or loads both with readers, while `gridse up --demo` publishes."""

import argparse
import contextlib
import http.client
import json
import random
import selectors
import statistics
import time
from pathlib import Path
from urllib.parse import urlsplit

JSON_MEDIA_TYPE = "application/json"
BINARY_MEDIA_TYPE = "application/vnd.gridse.columns"


class Gateway:
    def __init__(self, cluster_file: Path, index: int = 0) -> None:
        cluster = json.loads(cluster_file.read_text())
        self.connection = http.client.HTTPConnection(urlsplit(cluster["gateways"][index]).netloc)
        self.authorization = f"Bearer {cluster['token']}"

    def send_request(self, path: str, media_type: str = JSON_MEDIA_TYPE) -> None:
        self.connection.request("GET", path, headers={"Authorization": self.authorization, "Accept": media_type})

    def read_body(self, path: str, media_type: str = JSON_MEDIA_TYPE) -> bytes:
        self.send_request(path, media_type)
        response = self.connection.getresponse()
        body = response.read()
        if response.status != http.HTTPStatus.OK:
            raise RuntimeError(f"GET {path}: {body.decode()}")
        return body

    def time_reads(self, label: str, paths: list[str], media_type: str = JSON_MEDIA_TYPE) -> None:
        times_ms = []
        for path in paths:
            start_time = time.perf_counter()
            size = len(self.read_body(path, media_type))
            times_ms.append(1000 * (time.perf_counter() - start_time))
        print(f"{label:36} {size:9} bytes  median {statistics.median(times_ms):6.1f} ms  max {max(times_ms):6.1f} ms")

    def list_feeder_ids(self) -> list[int]:
        """Return the feeders that have several zones, which omits busbars."""
        feeders = json.loads(self.read_body("/v1/topology/latest"))["feeders"]
        return [feeder["id"] for feeder in feeders if len(feeder["zone_ids"]) > 1]


def measure_reads(gateway: Gateway) -> None:
    feeder_path = f"/v1/estimates/latest?feeder={gateway.list_feeder_ids()[0]}"
    history_path = f"/v1/buses/{json.loads(gateway.read_body(feeder_path))['buses']['id'][0]}/history"
    gateway.time_reads("history, first read", [history_path])
    history = json.loads(gateway.read_body(history_path))["history"]
    outcomes = zip(history["snapshot_id"], history["status"], strict=True)
    published_ids = [snapshot_id for snapshot_id, status in outcomes if status != "skipped"]
    print(f"  ({len(published_ids)} published snapshots; the reads below need at least 30)")
    gateway.time_reads("latest, one feeder", [feeder_path] * 200)
    uncached_ids = iter(published_ids)
    for label, view, media_type in [
        ("binary estimate", "", BINARY_MEDIA_TYPE),
        ("JSON estimate", "", JSON_MEDIA_TYPE),
        ("CSV estimate", "", "text/csv"),
        ("binary flows", "/flows", BINARY_MEDIA_TYPE),
    ]:
        paths = [f"/v1/estimates/{next(uncached_ids)}{view}" for _ in range(5)]
        gateway.time_reads(f"{label}, first read", paths, media_type)
        gateway.time_reads(f"{label}, repeated", paths[-1:] * 20, media_type)


def run_subscribers(cluster_file: Path, subscriber_count: int, duration_s: float) -> None:
    """Subscribe 5% to the whole network, 1% to it without ever reading, and the rest to feeders by Zipf's law."""
    feeder_ids = Gateway(cluster_file).list_feeder_ids()
    weights = [1 / rank for rank in range(1, len(feeder_ids) + 1)]
    with selectors.DefaultSelector() as selector, contextlib.ExitStack() as connections:
        for index, feeder_id in enumerate(random.Random(1).choices(feeder_ids, weights, k=subscriber_count)):
            gateway = Gateway(cluster_file, index % 2)
            connections.callback(gateway.connection.close)
            gateway.send_request("/v1/events?values=true" + ("" if index % 100 < 6 else f"&feeder={feeder_id}"))
            if index % 100 > 0:
                selector.register(gateway.connection.sock, selectors.EVENT_READ, gateway.connection.sock)
        buffer = bytearray(1 << 22)
        byte_count = 0
        deadline = time.monotonic() + duration_s
        while time.monotonic() < deadline:
            byte_count += sum(key.data.recv_into(buffer) for key, _ in selector.select(0.1))
    print(f"{subscriber_count} subscribers received {byte_count / 1e6 / duration_s:.0f} MB/s")


def run_stalled_readers(cluster_file: Path, reader_count: int, duration_s: float) -> None:
    """Request different, nearly whole estimates of random earlier snapshots, and read none of the responses."""
    feeder_ids = Gateway(cluster_file).list_feeder_ids()
    log = json.loads(Gateway(cluster_file).read_body("/v1/snapshots"))
    snapshot_ids = range(log["first_retained_snapshot_id"], log["last_snapshot_id"], log["period_ms"])
    generator = random.Random(1)
    with contextlib.ExitStack() as connections:
        for index in range(reader_count):
            gateway = Gateway(cluster_file, index % 2)
            connections.callback(gateway.connection.close)
            feeders = ",".join(map(str, generator.sample(feeder_ids, len(feeder_ids) - 2)))
            gateway.send_request(f"/v1/estimates/{generator.choice(snapshot_ids)}?allow_absent=true&feeder={feeders}")
        time.sleep(duration_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_file", type=Path)
    parser.add_argument("--subscribers", type=int, help="subscribe instead; the demo's output shows the effect")
    parser.add_argument("--stalled-readers", type=int, help="request this many large estimates instead, and stall")
    parser.add_argument("--duration-s", type=float, default=20)
    arguments = parser.parse_args()
    if arguments.subscribers:
        run_subscribers(arguments.cluster_file, arguments.subscribers, arguments.duration_s)
    elif arguments.stalled_readers:
        run_stalled_readers(arguments.cluster_file, arguments.stalled_readers, arguments.duration_s)
    else:
        measure_reads(Gateway(arguments.cluster_file))


if __name__ == "__main__":
    main()
