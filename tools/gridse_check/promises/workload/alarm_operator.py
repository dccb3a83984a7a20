"""Sets a voltage limit that some buses cross in every snapshot, polls the alarms and acknowledges some."""

import json
import random
import statistics
from http import HTTPStatus

from gridse_check.promises.record import Kind
from gridse_check.promises.workload.client import ClusterClient, Request
from gridse_check.promises.workload.requests import build_latest_request
from gridse_check.promises.workload.schedule import Schedule

NAME = "alarm operator"
SETTINGS_PATH = "/v1/alarms/settings"
# The largest page.
LOG_PATH = "/v1/alarms/log?limit=20000"
ACKNOWLEDGEMENT_PROBABILITY = 0.2
LOG_PROBABILITY = 0.1


def _choose_low_limit(client: ClusterClient, schedule: Schedule, rng: random.Random) -> float | None:
    """Returns the first decile of an estimate's magnitudes, or None if the run is stopped before one has values."""
    while schedule.sleep_periods(0.5):
        status, body = client.send_request(build_latest_request(NAME), client.shuffle_gateways(rng)[0])
        magnitudes = list(filter(None, json.loads(body)["buses"]["u_pu"])) if status == HTTPStatus.OK else []
        if len(magnitudes) > 1:
            return statistics.quantiles(magnitudes, n=10)[0]
    return None


def operate_alarms(client: ClusterClient, schedule: Schedule, rng: random.Random, timeout_s: float) -> None:
    if (low_pu := _choose_low_limit(client, schedule, rng)) is None:
        return
    levels = [{"min_u_rated": 0, "low_pu": low_pu, "high_pu": 1.5}]
    settings = {"voltage_levels": levels, "voltage_deadband_pu": 0, "delay_ms": 0, "significance_sigmas": 0}
    request = Request(NAME, Kind.ALARM_SETTINGS, SETTINGS_PATH, body=json.dumps(settings).encode(), method="PUT")
    client.retry_request(request, client.shuffle_gateways(rng), timeout_s)
    while schedule.sleep_periods(rng.uniform(0, 1)):
        if rng.random() < LOG_PROBABILITY:
            client.send_request(Request(NAME, Kind.ALARM_LOG, LOG_PATH), client.shuffle_gateways(rng)[0])
        status, body = client.send_request(Request(NAME, Kind.ALARMS, "/v1/alarms"), client.shuffle_gateways(rng)[0])
        alarms = json.loads(body)["alarms"] if status == HTTPStatus.OK else []
        if alarms and rng.random() < ACKNOWLEDGEMENT_PROBABILITY:
            path = f"/v1/alarms/{rng.choice(alarms)['id']}/acknowledgement"
            request = Request(NAME, Kind.ACKNOWLEDGEMENT, path, method="POST")
            client.send_request(request, client.shuffle_gateways(rng)[0])
