"""Readers, one thread each. They only copy bytes during a delivery, and compute checksums half a period later."""

import random
import time
import zlib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import NamedTuple

from local_cluster import Cluster, Connection

JSON_MEDIA_TYPE = "application/json"
BINARY_MEDIA_TYPE = "application/vnd.gridse.columns"
NETWORK_BUFFER_BYTES = 5 << 20


class Response(NamedTuple):
    delay_ms: float
    # A request that must return the same bytes at any later time.
    reference_path: str
    media_type: str
    checksum: int


@dataclass
class Reader:
    kind: str
    cluster: Cluster
    gateway_index: int
    snapshot_ids: range
    feeder_id: int
    bus_id: int


def sleep_until(time_ms: float) -> None:
    time.sleep(max(0, time_ms / 1000 - time.time()))


def record_estimate(reader: Reader, snapshot_id: int, query: str, media_type: str, body: memoryview) -> Response:
    wait_ms = 1000 * time.time() - snapshot_id
    sleep_until(snapshot_id + reader.cluster.period_ms / 2)
    return Response(wait_ms, f"/v1/estimates/{snapshot_id}?{query}", media_type, zlib.crc32(body))


def subscribe_to_events(reader: Reader, connection: Connection, query: str) -> Iterator[Response]:
    connection.send_request(f"/v1/events?values=true&after={reader.snapshot_ids[0] - 1}&{query}")
    connection.read_response()
    for expected_id in reader.snapshot_ids:
        snapshot_id, body = connection.read_event()
        if snapshot_id != expected_id:
            raise RuntimeError(f"expected the estimate of snapshot {expected_id}, got {snapshot_id}")
        yield record_estimate(reader, snapshot_id, query, JSON_MEDIA_TYPE, body)


def subscribe_to_feeder(reader: Reader, connection: Connection) -> Iterator[Response]:
    return subscribe_to_events(reader, connection, f"feeder={reader.feeder_id}")


def subscribe_to_network(reader: Reader, connection: Connection) -> Iterator[Response]:
    connection.buffer = bytearray(NETWORK_BUFFER_BYTES)
    return subscribe_to_events(reader, connection, "")


def poll_network(reader: Reader, connection: Connection) -> Iterator[Response]:
    connection.buffer = bytearray(NETWORK_BUFFER_BYTES)
    for snapshot_id in reader.snapshot_ids:
        connection.send_request(f"/v1/estimates/{snapshot_id}?wait_ms=20000", BINARY_MEDIA_TYPE)
        yield record_estimate(reader, snapshot_id, "", BINARY_MEDIA_TYPE, connection.read_response())


def stall_subscription(reader: Reader, connection: Connection) -> Iterator[Response]:
    connection.send_request("/v1/events?values=true")
    sleep_until(reader.snapshot_ids.stop)
    yield from ()


def generate_arrivals(reader: Reader, mean_interval_ms: float) -> Iterator[int]:
    """Sleep until each time of a Poisson process, from the second snapshot on."""
    time_ms = reader.snapshot_ids[1]
    while (time_ms := time_ms + int(random.expovariate(1 / mean_interval_ms))) < reader.snapshot_ids.stop:
        sleep_until(time_ms)
        yield time_ms


def time_request(connection: Connection, path: str) -> tuple[float, memoryview]:
    start_time = time.perf_counter()
    connection.send_request(path)
    body = connection.read_response()
    return 1000 * (time.perf_counter() - start_time), body


def poll_latest(reader: Reader, connection: Connection) -> Iterator[Response]:
    query = f"feeder={reader.feeder_id}"
    previous_id = 0
    for _ in generate_arrivals(reader, mean_interval_ms=200):
        delay_ms, body = time_request(connection, f"/v1/estimates/latest?{query}")
        snapshot_id = int(bytes(body[:40]).removeprefix(b'{"snapshot_id":').partition(b",")[0])
        if snapshot_id < previous_id:
            raise RuntimeError(f"latest returned snapshot {snapshot_id} after {previous_id}")
        previous_id = snapshot_id
        yield Response(delay_ms, f"/v1/estimates/{snapshot_id}?{query}", JSON_MEDIA_TYPE, zlib.crc32(body))


def poll_history(reader: Reader, connection: Connection) -> Iterator[Response]:
    """Read the default range of 300 snapshots. It ends at a decided one, so that its bytes cannot change."""
    for time_ms in generate_arrivals(reader, mean_interval_ms=2000):
        path = f"/v1/buses/{reader.bus_id}/history?to={time_ms - 2000}"
        delay_ms, body = time_request(connection, path)
        yield Response(delay_ms, path, JSON_MEDIA_TYPE, zlib.crc32(body))


# By kind: the number of such readers among 1,000, and their behavior.
READER_KINDS: dict[str, tuple[int, Callable[[Reader, Connection], Iterator[Response]]]] = {
    "feeder events": (910, subscribe_to_feeder),
    "network, binary": (25, poll_network),
    "network events": (25, subscribe_to_network),
    "latest": (20, poll_latest),
    "history": (10, poll_history),
    "stalled": (10, stall_subscription),
}


def run_reader(reader: Reader) -> list[Response]:
    return list(READER_KINDS[reader.kind][1](reader, reader.cluster.connect_gateway(reader.gateway_index)))


def run_readers(readers: list[Reader]) -> list[tuple[str, list[Response]]]:
    with ThreadPoolExecutor(len(readers)) as threads:
        return list(zip((reader.kind for reader in readers), threads.map(run_reader, readers), strict=True))
