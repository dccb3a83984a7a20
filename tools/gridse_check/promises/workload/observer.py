"""Reads one scope of a cluster that `gridse replay` loads, and sends nothing."""

import json
import random
from collections.abc import Iterable

from gridse_check.promises.grid import Scope
from gridse_check.promises.record import Kind
from gridse_check.promises.workload.client import ClusterClient, Request, Response
from gridse_check.promises.workload.frame_writer import build_frame_request
from gridse_check.promises.workload.schedule import Schedule


def select_gateways(client: ClusterClient, scope: Scope, rng: random.Random, timeout_s: float) -> list[str]:
    """Returns the URLs of the gateways of the scope's areas, and of one other gateway if there is one."""
    request = Request("observer", Kind.AREAS, "/v1/areas")
    areas = json.loads(client.retry_request(request, client.shuffle_gateways(rng), timeout_s))["areas"]
    own_urls = {url for area in areas if set(area["streams"]) & set(scope.streams) for url in area["gateways"]}
    other_urls = sorted({url for area in areas for url in area["gateways"]} - own_urls)
    return sorted(own_urls) + rng.sample(other_urls, min(1, len(other_urls)))


def record_replayed_frames(client: ClusterClient, schedule: Schedule, snapshot_ids: Iterable[int]) -> None:
    """Records the frames that the replayer generates from the same seed, as requests without a known response."""
    for snapshot_id in snapshot_ids:
        for stream, body in schedule.get_scenario(snapshot_id).frames.items():
            client.record_operation(build_frame_request(snapshot_id, stream, body), 0, snapshot_id, Response(None, b""))
