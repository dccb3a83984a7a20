"""The readers that run beside the writers. `interval` is the mean pause between two polls, in periods."""

import contextlib
import itertools
import json
import random
from http import HTTPStatus

from gridse_check.promises.record import Kind
from gridse_check.promises.workload.client import ClusterClient, Request
from gridse_check.promises.workload.requests import (
    build_aggregates_request,
    build_detail_requests,
    build_estimate_request,
    build_history_request,
    build_latest_request,
    sample_bus_ids,
)
from gridse_check.promises.workload.schedule import Schedule

MAX_EVENTS_PER_SUBSCRIPTION = 6
MAX_READER_BYTES_PER_S = 2e6
HISTORY_INTERVAL_FACTOR = 3


def _limit_read_rate(schedule: Schedule, body: bytes) -> None:
    schedule.stop_event.wait(len(body) / MAX_READER_BYTES_PER_S)


def poll_latest(
    client: ClusterClient, schedule: Schedule, rng: random.Random, name: str, gateways: list[int], interval: float
) -> None:
    rotation = itertools.cycle(gateways)
    while schedule.sleep_periods(rng.uniform(0, 2 * interval)):
        response = client.send_request(build_latest_request(name), next(rotation))
        _limit_read_rate(schedule, response.body)


def race_gateways(client: ClusterClient, schedule: Schedule, rng: random.Random) -> None:
    """Waits for each outcome at one gateway, and reads at once from another, which may not have been notified yet."""
    name = "racing reader"
    while schedule.sleep_until(snapshot_id := schedule.get_current_snapshot_id() + schedule.period_ms):
        gateways = client.shuffle_gateways(rng)
        client.send_request(build_estimate_request(name, snapshot_id, schedule.period_ms), gateways[0])
        requests = build_latest_request(name), build_estimate_request(name, snapshot_id)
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


def poll_aggregates(client: ClusterClient, schedule: Schedule, rng: random.Random, bus_ids: list[int]) -> None:
    sampled_ids = sample_bus_ids(bus_ids, schedule.first_snapshot_id)
    schedule.sleep_until(schedule.first_snapshot_id + schedule.period_ms)
    while schedule.sleep_periods(rng.uniform(0, 4)):
        snapshot_ids = range(schedule.first_snapshot_id, schedule.get_current_snapshot_id() + 1, schedule.period_ms)
        request = build_aggregates_request("aggregate reader", rng.choice(sampled_ids), snapshot_ids)
        client.send_request(request, rng.choice(client.gateway_indices))


def reread_history(
    client: ClusterClient, schedule: Schedule, rng: random.Random, gateway_index: int, interval: float
) -> None:
    """Reads a recent or an arbitrary earlier snapshot, and one of its details or the history of one of its buses."""
    name = f"history reader {gateway_index}"
    schedule.sleep_until(schedule.first_snapshot_id + schedule.period_ms)
    while schedule.sleep_periods(rng.uniform(0, 2 * HISTORY_INTERVAL_FACTOR * interval)):
        snapshot_ids = range(schedule.first_snapshot_id, schedule.get_current_snapshot_id() + 1, schedule.period_ms)
        snapshot_id = rng.choice(rng.choice([snapshot_ids, snapshot_ids[-4:]]))
        status, body = client.send_request(build_estimate_request(name, snapshot_id), gateway_index)
        if status == HTTPStatus.OK and "zones" in (outcome := json.loads(body)):
            history_request = build_history_request(name, rng.choice(outcome["buses"]["id"]), snapshot_ids[-16:])
            client.send_request(rng.choice([*build_detail_requests(name, outcome), history_request]), gateway_index)
        _limit_read_rate(schedule, body)
