"""Records what the checks of telemetry need besides the devices' own reports."""

import json
import random

from gridse_check.promises.devices.sources import Source
from gridse_check.promises.record import Kind
from gridse_check.promises.workload.client import ClusterClient, Request, Response
from gridse_check.promises.workload.schedule import Schedule


def record_sources(client: ClusterClient, sources: list[Source]) -> None:
    body = json.dumps({"sources": sources}).encode()
    client.record_operation(Request("devices", Kind.SOURCES, "sources", body=body), 0, 0, Response(None, b""))


def poll_sources(client: ClusterClient, schedule: Schedule, rng: random.Random, gateway_index: int) -> None:
    while schedule.sleep_periods(rng.uniform(0, 1)):
        client.send_request(Request(f"source poller {gateway_index}", Kind.TELEMETRY, "/v1/telemetry"), gateway_index)
