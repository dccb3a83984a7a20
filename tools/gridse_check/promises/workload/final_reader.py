"""Reads everything again after the load has ended."""

import contextlib
import itertools
import random
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from gridse_check.promises.bodies import Document, decode_body
from gridse_check.promises.grid import Grid
from gridse_check.promises.record import FINAL_READER, Kind
from gridse_check.promises.workload.alarm_operator import LOG_PATH, SETTINGS_PATH
from gridse_check.promises.workload.client import ClusterClient, Request, UnavailableError
from gridse_check.promises.workload.requests import (
    build_aggregates_request,
    build_calibration_paths,
    build_detail_requests,
    build_estimate_request,
    build_history_request,
    sample_bus_ids,
)

AUDIT_INTERVAL = 4
THREAD_COUNT = 4
MAX_IDS_PER_FILTER = 1000

ReadBody = Callable[[Request], bytes | None]
"""Returns None if the read failed."""

ReadDetails = Callable[[Document, ReadBody], None]


def read_neighbors(
    estimate: Document, zone_bodies: list[bytes | None], bus_ids: set[int], read_body: ReadBody
) -> list[bytes]:
    """Reads the buses of `zone_bodies` and of `bus_ids` that the filtered `estimate` lacks."""
    snapshot_id, bodies = estimate["snapshot_id"], []
    zone_bus_ids = (decode_body(body)["buses"]["id"] for body in zone_bodies if body)
    ids = list(map(str, sorted(bus_ids.union(*zone_bus_ids).difference(estimate["buses"]["id"]))))
    for start in range(0, len(ids), MAX_IDS_PER_FILTER):
        path = f"/v1/estimates/{snapshot_id}?bus={','.join(ids[start : start + MAX_IDS_PER_FILTER])}"
        if body := read_body(Request(FINAL_READER, Kind.NEIGHBORS, path, snapshot_id)):
            bodies.append(body)
    return bodies


def read_grid_details(grid: Grid, calibration_paths: set[str], estimate: Document, read_body: ReadBody) -> None:
    """Reads what the independent solve needs, and a sample of zones. `calibration_paths` collects those read so far."""
    path = f"/v1/topology/{estimate['topology_version']}?bus={estimate['buses']['id'][0]}"
    topology = read_body(Request(FINAL_READER, Kind.TOPOLOGY, path, estimate["snapshot_id"]))
    if not grid.is_three_phase:
        path = f"/v1/estimates/{estimate['snapshot_id']}/weights"
        read_body(Request(FINAL_READER, Kind.WEIGHTS, path, estimate["snapshot_id"]))
    details = [(request.kind, read_body(request)) for request in build_detail_requests(FINAL_READER, estimate)]
    views = [estimate]
    if grid.scope:
        zone_bodies = [body for kind, body in details if kind == Kind.ZONE]
        neighbor_ids = grid.find_neighbors(estimate["buses"]["id"])
        views += map(decode_body, read_neighbors(estimate, zone_bodies, neighbor_ids, read_body))
    for path in build_calibration_paths(grid, decode_body(topology or b"{}"), views).values():
        if path not in calibration_paths:
            calibration_paths.add(path)
            read_body(Request(FINAL_READER, Kind.CALIBRATION, path))


class FinalReader:
    """After one read has failed for `timeout_s`, the others get one attempt. The checks report the failures."""

    def __init__(self, client: ClusterClient, timeout_s: float) -> None:
        self._client = client
        self._timeout_s = timeout_s
        self._suspect_ids: set[int] = set()
        # A gateway answers one such request at a time.
        self._weights_locks = [threading.Lock() for _ in client.gateway_indices]

    def _read_body(self, gateway_index: int, request: Request) -> bytes | None:
        try:
            with self._weights_locks[gateway_index] if request.kind == Kind.WEIGHTS else contextlib.nullcontext():
                return self._client.retry_request(request, [gateway_index], self._timeout_s)
        except UnavailableError:
            self._timeout_s = 0
            return None

    def _read_outcome(self, read_details: ReadDetails, snapshot_id: int) -> bool:
        request = build_estimate_request(FINAL_READER, snapshot_id)
        bodies = [(index, body) for index in self._client.gateway_indices if (body := self._read_body(index, request))]
        if not bodies:
            return False
        gateway_index, body = random.Random(snapshot_id).choice(bodies)
        outcome = decode_body(body)
        if is_published := "zones" in outcome:
            if any(zone["suspect"] for zone in outcome["zones"]):
                self._suspect_ids.add(snapshot_id)
            read_details(outcome, partial(self._read_body, gateway_index))
        return is_published

    def read_outcomes(self, snapshot_ids: range, read_details: ReadDetails) -> list[int]:
        """Reads each outcome from every gateway and its details from one. Returns the IDs of the estimates."""
        with ThreadPoolExecutor(THREAD_COUNT) as pool:
            is_published = pool.map(partial(self._read_outcome, read_details), snapshot_ids)
            return list(itertools.compress(snapshot_ids, is_published))

    def read_histories(self, bus_ids: list[int], snapshot_ids: range, has_aggregates: bool) -> None:
        sampled_ids = sample_bus_ids(bus_ids, snapshot_ids[0])
        for bus_id, index in zip(sampled_ids, itertools.cycle(self._client.gateway_indices)):
            self._read_body(index, build_history_request(FINAL_READER, bus_id, snapshot_ids))
            if has_aggregates:
                self._read_body(index, build_aggregates_request(FINAL_READER, bus_id, snapshot_ids))

    def read_alarms(self) -> None:
        for index in self._client.gateway_indices:
            self._read_body(index, Request(FINAL_READER, Kind.ALARMS, "/v1/alarms"))
            self._read_body(index, Request(FINAL_READER, Kind.ALARM_LOG, LOG_PATH))
            self._read_body(index, Request(FINAL_READER, Kind.ALARM_SETTINGS, SETTINGS_PATH))

    def audit_estimates(self, snapshot_ids: list[int], has_all_suspect: bool) -> None:
        """Audits a sample and, with `has_all_suspect`, each estimate that `read_outcomes` has found suspect."""
        audited_ids = sorted({*snapshot_ids[::AUDIT_INTERVAL], *(self._suspect_ids if has_all_suspect else ())})
        gateway_count = len(self._client.gateway_indices)

        def audit_share(index: int) -> None:
            for key in audited_ids[index::gateway_count]:
                self._read_body(index, Request(FINAL_READER, Kind.AUDIT, f"/v1/estimates/{key}/audit", key))

        with ThreadPoolExecutor(gateway_count) as pool:
            list(pool.map(audit_share, self._client.gateway_indices))
