"""Activates two models in turn. They describe the same network, so the frames fit both."""

import itertools
import json
import random
import uuid

from gridse_check.promises.record import Kind
from gridse_check.promises.workload.client import ClusterClient, Request
from gridse_check.promises.workload.schedule import Schedule

# Exceeds the tolerance of the weights, so that their check notices an estimate with the wrong model.
SIGMA_FACTOR = 1.25


def _scale_sigma(name: str, value: object) -> object:
    return SIGMA_FACTOR * value if name.endswith("_sigma") and isinstance(value, int | float) else value


def build_model_variant(network_bytes: bytes) -> bytes:
    """Multiplies each sigma by SIGMA_FACTOR, and reverses each component so that no element keeps its index."""
    document = json.loads(network_bytes)
    for component, rows in document["data"].items():
        names = document.get("attributes", {}).get(component, [])
        document["data"][component] = [
            {name: _scale_sigma(name, value) for name, value in row.items()}
            if isinstance(row, dict)
            else list(map(_scale_sigma, names, row))
            for row in reversed(rows)
        ]
    return json.dumps(document).encode()


def activate_models(
    client: ClusterClient, schedule: Schedule, rng: random.Random, network_bytes: bytes, interval: int, timeout_s: float
) -> None:
    """Each request is repeated until acknowledged twice. The last one activates `network_bytes` again."""
    for body in itertools.cycle([build_model_variant(network_bytes), network_bytes]):
        if not schedule.sleep_periods(interval * rng.uniform(0.5, 1.5)) and body is not network_bytes:
            return
        request = Request("administrator", Kind.ACTIVATION, f"/v1/models?request_id=checker-{uuid.uuid4()}", body=body)
        for _ in range(2):
            client.retry_request(request, client.shuffle_gateways(rng), timeout_s)
