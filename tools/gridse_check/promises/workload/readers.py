"""The readers that run beside the writers, and the final read of everything."""

import contextlib
import itertools
import json
import random
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus

from gridse_check.promises.grid import Grid
from gridse_check.promises.record import FINAL_READER, Kind
from gridse_check.promises.workload.client import ClusterClient, Request, UnavailableError
from gridse_check.promises.workload.schedule import Schedule

MAX_ZONE_READS_PER_SNAPSHOT = 32
MAX_EVENTS_PER_SUBSCRIPTION = 6
AUDIT_INTERVAL = 4
FINAL_READER_THREAD_COUNT = 4
MAX_READER_BYTES_PER_S = 2e6
MAX_IDS_PER_FILTER = 1000


def _build_estimate_request(name: str, snapshot_id: int, query: str = "") -> Request:
    return Request(name, Kind.ESTIMATE, f"/v1/estimates/{snapshot_id}{query}", snapshot_id)


def _build_detail_requests(name: str, snapshot_id: int, estimate_body: bytes) -> list[Request]:
    """Returns the reads of the inputs, the rejected sensors and a sample of zones that depends only on the ID."""
    if not (zones := json.loads(estimate_body).get("zones")):
        return []
    zones = random.Random(snapshot_id).sample(zones, min(len(zones), MAX_ZONE_READS_PER_SNAPSHOT))
    views = [
        (Kind.INPUTS, "inputs"),
        (Kind.SENSORS, "sensors"),
        *((Kind.ZONE, f"zones/{zone['id']}") for zone in zones),
    ]
    return [Request(name, kind, f"/v1/estimates/{snapshot_id}/{suffix}", snapshot_id) for kind, suffix in views]


def _build_neighbor_requests(grid: Grid, estimate_body: bytes, zone_bodies: list[bytes]) -> list[Request]:
    """Returns the reads of the buses that the estimate of a scope lacks, but that are next to it or in its zones."""
    estimate = json.loads(estimate_body)
    snapshot_id, own_ids = estimate["snapshot_id"], estimate["buses"]["id"]
    zone_bus_ids = (json.loads(body)["buses"]["id"] for body in zone_bodies)
    ids = list(map(str, sorted(grid.find_neighbors(own_ids).union(*zone_bus_ids).difference(own_ids))))
    filters = (",".join(ids[start : start + MAX_IDS_PER_FILTER]) for start in range(0, len(ids), MAX_IDS_PER_FILTER))
    path = f"/v1/estimates/{snapshot_id}"
    return [Request(FINAL_READER, Kind.NEIGHBORS, f"{path}?bus={bus_filter}", snapshot_id) for bus_filter in filters]


def _limit_read_rate(schedule: Schedule, body: bytes) -> None:
    schedule.stop_event.wait(len(body) / MAX_READER_BYTES_PER_S)


def poll_latest(client: ClusterClient, schedule: Schedule, rng: random.Random, name: str, gateways: list[int]) -> None:
    rotation = itertools.cycle(gateways)
    while schedule.sleep_periods(rng.uniform(0, 0.1)):
        response = client.send_request(Request(name, Kind.LATEST, "/v1/estimates/latest"), next(rotation))
        _limit_read_rate(schedule, response.body)


def race_gateways(client: ClusterClient, schedule: Schedule, rng: random.Random) -> None:
    """Waits for each outcome at one gateway, and reads at once from another, which may not have been notified yet."""
    name = "racing reader"
    while schedule.sleep_until(snapshot_id := schedule.get_current_snapshot_id() + schedule.period_ms):
        gateways = client.shuffle_gateways(rng)
        client.send_request(_build_estimate_request(name, snapshot_id, f"?wait_ms={schedule.period_ms}"), gateways[0])
        requests = Request(name, Kind.LATEST, "/v1/estimates/latest"), _build_estimate_request(name, snapshot_id)
        client.send_request(rng.choice(requests), gateways[-1])


def follow_events(client: ClusterClient, schedule: Schedule, rng: random.Random, name: str, query: str) -> None:
    """Subscribes to a random gateway for a few events at a time, and resumes by `after` or by Last-Event-ID."""
    last_id = schedule.first_snapshot_id - schedule.period_ms
    while schedule.sleep_periods(rng.choice([0.1, 0.1, 2])):
        path, headers = f"/v1/events?{query}", {"Last-Event-ID": str(last_id)}
        if rng.random() < 0.5:
            path, headers = f"{path}&after={last_id}", {}
        request = Request(name, Kind.SUBSCRIPTION, path, last_id)
        with contextlib.closing(client.iterate_events(request, rng.choice(client.gateway_indices), headers)) as events:
            for event_id in itertools.islice(events, rng.randint(1, MAX_EVENTS_PER_SUBSCRIPTION)):
                last_id = event_id or last_id
                if schedule.stop_event.is_set():
                    return


def reread_history(client: ClusterClient, schedule: Schedule, rng: random.Random, gateway_index: int) -> None:
    """Reads a recent or an arbitrary earlier snapshot, and one of its details."""
    name = f"history reader {gateway_index}"
    schedule.sleep_until(schedule.first_snapshot_id + schedule.period_ms)
    while schedule.sleep_periods(rng.uniform(0, 0.3)):
        snapshot_ids = range(schedule.first_snapshot_id, schedule.get_current_snapshot_id() + 1, schedule.period_ms)
        snapshot_id = rng.choice(rng.choice([snapshot_ids, snapshot_ids[-4:]]))
        status, body = client.send_request(_build_estimate_request(name, snapshot_id), gateway_index)
        if status == HTTPStatus.OK and (requests := _build_detail_requests(name, snapshot_id, body)):
            client.send_request(rng.choice(requests), gateway_index)
        _limit_read_rate(schedule, body)


def read_all_outcomes(client: ClusterClient, grid: Grid, snapshot_ids: range, timeout_s: float) -> None:
    """Reads each outcome from every gateway and its details from one, then audits every AUDIT_INTERVAL-th estimate.

    After one read has failed for `timeout_s`, the others get one attempt. The checks report the failures.
    """

    def read_body(request: Request, gateway_index: int) -> bytes | None:
        nonlocal timeout_s
        try:
            return client.retry_request(request, [gateway_index], timeout_s)
        except UnavailableError:
            timeout_s = 0
            return None

    def read_outcome(snapshot_id: int) -> bool:
        request = _build_estimate_request(FINAL_READER, snapshot_id)
        bodies = [(index, body) for index in client.gateway_indices if (body := read_body(request, index))]
        if not bodies:
            return False
        gateway_index, body = random.Random(snapshot_id).choice(bodies)
        detail_requests = _build_detail_requests(FINAL_READER, snapshot_id, body)
        details = [(request.kind, read_body(request, gateway_index)) for request in detail_requests]
        if grid.scope and details:
            zone_bodies = [detail for kind, detail in details if kind == Kind.ZONE and detail]
            for request in _build_neighbor_requests(grid, body, zone_bodies):
                read_body(request, gateway_index)
        return bool(detail_requests)

    with ThreadPoolExecutor(FINAL_READER_THREAD_COUNT) as pool:
        published_ids = list(itertools.compress(snapshot_ids, pool.map(read_outcome, snapshot_ids)))
    # An audit recomputes the whole network on one gateway.
    audited_ids = [] if grid.scope else published_ids[::AUDIT_INTERVAL]
    for snapshot_id, gateway_index in zip(audited_ids, itertools.cycle(client.gateway_indices)):
        read_body(Request(FINAL_READER, Kind.AUDIT, f"/v1/estimates/{snapshot_id}/audit", snapshot_id), gateway_index)
