"""Reads every bus of one area in every estimate, and the zones at its borders. It needs no file of the network."""

import json
import random

from gridse_check.promises.bodies import Document
from gridse_check.promises.record import FINAL_READER, Kind
from gridse_check.promises.workload.client import ClusterClient, Request
from gridse_check.promises.workload.final_reader import ReadBody, read_neighbors
from gridse_check.promises.workload.requests import (
    build_estimate_request,
    build_latest_request,
    build_zone_request,
    sample_zone_ids,
)
from gridse_check.promises.workload.schedule import Schedule

# After the usual wait and before the next frames, so that these reads delay neither.
READ_OFFSET_PERIODS = 0.6


def follow_area(client: ClusterClient, schedule: Schedule, rng: random.Random) -> None:
    """Reads each outcome from one gateway, and then `latest` from another."""
    name = "area reader"
    snapshot_id = schedule.first_snapshot_id
    while schedule.sleep_until(snapshot_id + READ_OFFSET_PERIODS * schedule.period_ms):
        gateways = client.shuffle_gateways(rng)
        client.send_request(build_estimate_request(name, snapshot_id, schedule.period_ms), gateways[0])
        client.send_request(build_latest_request(name), gateways[-1])
        snapshot_id = max(snapshot_id + schedule.period_ms, schedule.get_current_snapshot_id())


def read_area_details(area_id: int, estimate: Document, read_body: ReadBody) -> None:
    """Reads a sample of zones, every zone that has a bus of another area, and those buses."""
    snapshot_id, own_ids = estimate["snapshot_id"], set(estimate["buses"]["id"])
    path = f"/v1/topology/{estimate['topology_version']}?area={area_id}"
    zone_ids = set(sample_zone_ids(estimate))
    if body := read_body(Request(FINAL_READER, Kind.TOPOLOGY, path, snapshot_id)):
        zone_ids |= {zone["id"] for zone in json.loads(body)["zones"] if not own_ids >= set(zone["border_bus_ids"])}
    zone_bodies = [read_body(build_zone_request(FINAL_READER, snapshot_id, zone_id)) for zone_id in sorted(zone_ids)]
    read_neighbors(estimate, zone_bodies, set(), read_body)
