"""Reports the scenarios' switching as topology changes: early, mid-flight and late."""

import itertools
import json
import random
import uuid

from gridse_check.promises.bodies import Document
from gridse_check.promises.grid import Grid, SwitchState, extract_switch_state
from gridse_check.promises.record import Kind
from gridse_check.promises.workload.client import ClusterClient, Request
from gridse_check.promises.workload.schedule import Schedule

# When a change is sent, in periods after its snapshot's time. The ranges are used in rotation.
SEND_OFFSET_RANGES = ((-0.6, -0.3), (0, 0.05), (0.8, 1.2), (-0.1, 0), (-0.6, -0.3), (0, 0.2))


def read_topology_log(client: ClusterClient, name: str, timeout_s: float) -> list[Document]:
    changes: list[Document] = []
    while True:
        last_version = changes[-1]["topology_version"] if changes else 0
        request = Request(name, Kind.TOPOLOGY_LOG, f"/v1/topology/changes?after={last_version}")
        if not (page := json.loads(client.retry_request(request, client.gateway_indices, timeout_s))["changes"]):
            return changes
        changes += page


def read_switch_state(client: ClusterClient, timeout_s: float) -> SwitchState:
    state: SwitchState = {}
    for change in read_topology_log(client, "operator", timeout_s):
        state |= extract_switch_state(change["update"])
    return state


def report_switching(
    client: ClusterClient, schedule: Schedule, rng: random.Random, grid: Grid, state: SwitchState, timeout_s: float
) -> None:
    """Sends the changes in order, starting from the cluster's `state`. Each is repeated until acknowledged twice.

    After the run is stopped, it still reports the changes of snapshots that have begun.
    """
    offset_ranges = itertools.cycle(SEND_OFFSET_RANGES)
    for snapshot_id in schedule.iterate_snapshot_ids():
        old_state, state = state, schedule.get_scenario(snapshot_id).switch_state
        update = grid.compute_switch_update(old_state, state)
        offset = rng.uniform(*next(offset_ranges)) if update else 0
        is_running = schedule.sleep_until(snapshot_id + offset * schedule.period_ms)
        if not is_running and snapshot_id > schedule.get_current_snapshot_id():
            return
        if update:
            effective_time_ms = snapshot_id - rng.choice([0, rng.randrange(schedule.period_ms)])
            change = {"request_id": f"checker-{uuid.uuid4()}", "effective_time_ms": effective_time_ms, "update": update}
            request = Request("operator", Kind.CHANGE, "/v1/topology/changes", snapshot_id, json.dumps(change).encode())
            for _ in range(2):
                client.retry_request(request, client.shuffle_gateways(rng), timeout_s)
