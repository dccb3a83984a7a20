"""Rolls the calibration back to an earlier one, and lets the rounds resume."""

import json
import random
import uuid
from http import HTTPStatus

from gridse_check.promises.record import Kind
from gridse_check.promises.workload.client import ClusterClient, Request
from gridse_check.promises.workload.schedule import Schedule

NAME = "calibration operator"


def roll_back_calibrations(
    client: ClusterClient, schedule: Schedule, rng: random.Random, interval: int, timeout_s: float
) -> None:
    """Each request is repeated until acknowledged twice. `interval` is in periods."""
    while schedule.sleep_periods(interval * rng.uniform(0.5, 1.5)):
        request = Request(NAME, Kind.CALIBRATION_LOG, "/v1/calibration/changes")
        status, body = client.send_request(request, client.shuffle_gateways(rng)[0])
        if status != HTTPStatus.OK or not (changes := json.loads(body)["changes"]):
            continue
        for action in f"rollback?to={rng.choice(changes)['topology_version']}&", "resume?":
            path = f"/v1/calibration/{action}request_id=checker-{uuid.uuid4()}"
            for _ in range(2):
                request = Request(NAME, Kind.CALIBRATION_CHANGE, path, method="POST")
                client.retry_request(request, client.shuffle_gateways(rng), timeout_s)
