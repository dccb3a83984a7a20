"""The reads of an estimate that several readers send."""

import random

from gridse_check.promises.bodies import Document
from gridse_check.promises.grid import Grid
from gridse_check.promises.record import Kind
from gridse_check.promises.workload.client import Request

MAX_ZONE_READS_PER_SNAPSHOT = 32
HISTORY_COUNT = 8
# The limit of the API.
MAX_HISTORY_ROW_COUNT = 50_000


def build_latest_request(name: str) -> Request:
    return Request(name, Kind.LATEST, "/v1/estimates/latest")


def build_estimate_request(name: str, snapshot_id: int, wait_ms: int = 0) -> Request:
    query = f"?wait_ms={wait_ms}" if wait_ms else ""
    return Request(name, Kind.ESTIMATE, f"/v1/estimates/{snapshot_id}{query}", snapshot_id)


def build_zone_request(name: str, snapshot_id: int, zone_id: int) -> Request:
    return Request(name, Kind.ZONE, f"/v1/estimates/{snapshot_id}/zones/{zone_id}", snapshot_id)


def build_history_request(name: str, bus_id: int, snapshot_ids: range) -> Request:
    ids = snapshot_ids[-MAX_HISTORY_ROW_COUNT:]
    return Request(name, Kind.HISTORY, f"/v1/buses/{bus_id}/history?from={ids[0]}&to={ids[-1]}")


def build_aggregates_request(name: str, bus_id: int, snapshot_ids: range) -> Request:
    """Selects no interval that begins before the range of `build_history_request`."""
    ids = snapshot_ids[-MAX_HISTORY_ROW_COUNT:]
    return Request(name, Kind.AGGREGATES, f"/v1/aggregates?bus={bus_id}&from={ids[0]}&to={ids[-1]}")


def build_calibration_paths(grid: Grid, topology: Document, views: list[Document]) -> dict[int | None, str]:
    """Returns one path for the whole network or, in a scope, one for each feeder of `views`, by its ID."""
    version = topology.get("topology_version" if "has_kept_causes" in topology else "calibration_version")
    if version is None:
        return {}
    if not grid.scope:
        return {None: f"/v1/topology/{version}/calibration"}
    feeder_ids = sorted({zone["feeder_id"] for view in views for zone in view["zones"]})
    return {key: f"/v1/topology/{topology['topology_version']}/calibration?feeder={key}" for key in feeder_ids}


def sample_bus_ids(bus_ids: list[int], first_snapshot_id: int) -> list[int]:
    """Returns the buses whose histories and aggregates are read."""
    return random.Random(first_snapshot_id).sample(bus_ids, min(len(bus_ids), HISTORY_COUNT))


def sample_zone_ids(estimate: Document) -> list[int]:
    """The sample depends only on the estimate, so that all readers read the same zones."""
    zone_ids = [zone["id"] for zone in estimate["zones"]]
    return random.Random(estimate["snapshot_id"]).sample(zone_ids, min(len(zone_ids), MAX_ZONE_READS_PER_SNAPSHOT))


def build_detail_requests(name: str, estimate: Document) -> list[Request]:
    """Returns the reads of the inputs, the rejected sensors, the flows, the other formats and a sample of zones."""
    snapshot_id = estimate["snapshot_id"]
    path = f"/v1/estimates/{snapshot_id}"
    kinds = Kind.INPUTS, Kind.FROZEN, Kind.SENSORS, Kind.FLOWS
    requests = [Request(name, kind, f"{path}/{kind}", snapshot_id) for kind in kinds]
    requests += [Request(name, kind, path, snapshot_id) for kind in (Kind.CSV, Kind.BINARY)]
    return requests + [build_zone_request(name, snapshot_id, zone_id) for zone_id in sample_zone_ids(estimate)]
