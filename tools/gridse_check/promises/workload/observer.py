"""Directs the readers at one scope or one area of a cluster that something else loads."""

import json
import random
from collections.abc import Iterable

from gridse_check.promises.bodies import Document
from gridse_check.promises.grid import Scope
from gridse_check.promises.record import Kind
from gridse_check.promises.workload.client import ClusterClient, Request, Response
from gridse_check.promises.workload.frame_writer import build_frame_request
from gridse_check.promises.workload.schedule import Schedule


def _read_areas(client: ClusterClient, rng: random.Random, timeout_s: float) -> list[Document]:
    request = Request("observer", Kind.AREAS, "/v1/areas")
    return json.loads(client.retry_request(request, client.shuffle_gateways(rng), timeout_s))["areas"]


def select_scope(client: ClusterClient, scope: Scope, rng: random.Random, timeout_s: float) -> None:
    """Selects the gateways of the scope's areas, and one other gateway if there is one."""
    areas = _read_areas(client, rng, timeout_s)
    if not (own_areas := [area for area in areas if set(area["streams"]) & set(scope.streams)]):
        raise ValueError("the cluster has none of the scope's streams")
    own_urls = {url for area in own_areas for url in area["gateways"]}
    other_urls = sorted({url for area in areas for url in area["gateways"]} - own_urls)
    # Without `area`, the other gateway would search every area for the feeders.
    ids_by_name = {"area": [area["id"] for area in own_areas], "feeder": scope.feeder_ids}
    read_filter = "&".join(f"{name}={','.join(map(str, ids))}" for name, ids in ids_by_name.items())
    client.select_targets(sorted(own_urls) + rng.sample(other_urls, min(1, len(other_urls))), read_filter)


def select_area(client: ClusterClient, area_id: int, rng: random.Random, timeout_s: float) -> None:
    areas = _read_areas(client, rng, timeout_s)
    if area_id not in range(len(areas)):
        raise ValueError(f"expected an area from 0 to {len(areas) - 1}, got {area_id}")
    client.select_targets(areas[area_id]["gateways"], f"area={area_id}")


def record_replayed_frames(client: ClusterClient, schedule: Schedule, snapshot_ids: Iterable[int]) -> None:
    """Records the frames that the replayer generates from the same seed, as requests without a known response."""
    for snapshot_id in snapshot_ids:
        for stream, body in schedule.get_scenario(snapshot_id).frames.items():
            client.record_operation(build_frame_request(snapshot_id, stream, body), 0, snapshot_id, Response(None, b""))
