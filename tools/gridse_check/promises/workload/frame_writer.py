"""Sends frames open-loop, with the irregularities that the API permits."""

import contextlib
import heapq
import itertools
import random
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from enum import Enum, auto
from typing import NamedTuple
from urllib.parse import quote

from gridse_check.promises.record import Kind
from gridse_check.promises.workload.client import ClusterClient, Request, get_time_ms
from gridse_check.promises.workload.schedule import Schedule

CONNECTIONS_PER_GATEWAY = 8
EARLY_PERIODS = 1
# One Python process cannot send hundreds of frames before the cutoff, so it sends the other streams ahead of time.
MAX_ON_TIME_STREAMS = 20
# Bounds the queue of a gateway that does not answer.
MAX_QUEUE_DELAY_PERIODS = 4


class Irregularity(Enum):
    DUPLICATE_FRAMES = auto()
    MISSING_STREAM = auto()
    EARLY_FRAMES = auto()
    CONFLICTING_STREAM = auto()
    NO_FRAMES = auto()
    SINGLE_GATEWAY = auto()
    LATE_STREAM = auto()


class Transmission(NamedTuple):
    time_ms: float
    gateway_index: int
    request: Request


def build_frame_request(snapshot_id: int, stream: str, body: bytes) -> Request:
    return Request("writer", Kind.FRAME, f"/v1/snapshots/{snapshot_id}/streams/{quote(stream)}", snapshot_id, body)


def _plan_transmissions(
    schedule: Schedule, snapshot_id: int, irregularity: Irregularity | None, gateways: list[int], rng: random.Random
) -> Iterator[Transmission]:
    scenario = schedule.get_scenario(snapshot_id)
    on_time_streams = rng.sample(list(scenario.frames), min(len(scenario.frames), MAX_ON_TIME_STREAMS))
    for stream, frame in scenario.frames.items():
        bodies = dict.fromkeys(gateways, frame)
        offsets_in_periods = [rng.uniform(0, 0.02) if stream in on_time_streams else rng.uniform(-0.5, 0)]
        match irregularity, stream == on_time_streams[0]:
            case (Irregularity.NO_FRAMES, _) | (Irregularity.MISSING_STREAM, True):
                continue
            case Irregularity.DUPLICATE_FRAMES, _ if stream in on_time_streams:
                offsets_in_periods += [rng.uniform(0, 0.1), rng.uniform(0.1, 2)]
            case Irregularity.EARLY_FRAMES, _:
                offsets_in_periods = [-EARLY_PERIODS]
            case Irregularity.LATE_STREAM, True:
                offsets_in_periods = [rng.uniform(0.15, 0.45)]
            case Irregularity.CONFLICTING_STREAM, True:
                bodies[gateways[-1]] = scenario.conflicting_frames[stream]
            case Irregularity.SINGLE_GATEWAY, _:
                bodies = {rng.choice(gateways): frame}
        for offset, (gateway_index, body) in itertools.product(offsets_in_periods, bodies.items()):
            request = build_frame_request(snapshot_id, stream, body)
            yield Transmission(snapshot_id + offset * schedule.period_ms, gateway_index, request)


def _iterate_transmissions(schedule: Schedule, gateway_indices: range, rng: random.Random) -> Iterator[Transmission]:
    """Yields in the order of `time_ms`. Every second snapshot has an irregularity."""
    irregularities = itertools.cycle([item for irregularity in Irregularity for item in (None, irregularity)])
    pending: list[Transmission] = []
    for snapshot_id in schedule.iterate_snapshot_ids():
        while pending and pending[0].time_ms < snapshot_id - EARLY_PERIODS * schedule.period_ms:
            yield heapq.heappop(pending)
        gateways = rng.sample(gateway_indices, min(2, len(gateway_indices)))
        pending += _plan_transmissions(schedule, snapshot_id, next(irregularities), gateways, rng)
        heapq.heapify(pending)


def write_frames(client: ClusterClient, schedule: Schedule, rng: random.Random) -> None:
    def send_frame(transmission: Transmission) -> None:
        if get_time_ms() < transmission.time_ms + MAX_QUEUE_DELAY_PERIODS * schedule.period_ms:
            client.send_request(transmission.request, transmission.gateway_index)

    with contextlib.ExitStack() as stack:
        pools = [stack.enter_context(ThreadPoolExecutor(CONNECTIONS_PER_GATEWAY)) for _ in client.gateway_indices]
        for transmission in _iterate_transmissions(schedule, client.gateway_indices, rng):
            if not schedule.sleep_until(transmission.time_ms):
                return
            pools[transmission.gateway_index].submit(send_frame, transmission)
