"""Switching can make a network denser than the limit that applies to its file."""

import itertools
import time

from gridse_check.reference.dataset import write_dataset
from test_network_shapes import build_network

from .harness import wait_until

NODE_COUNT = 150
PERIOD_MS = 2000


def test_status_names_a_mesh_that_switching_has_made_too_dense(start_cluster, tmp_path):
    edges = list(itertools.pairwise(range(NODE_COUNT + 1)))
    tie_edges = [edge for edge in itertools.combinations(range(1, NODE_COUNT + 1), 2) if edge not in edges]
    dataset = build_network(edges + tie_edges).dataset
    ties = dataset["line"][len(edges) :]
    for tie in ties:
        tie["from_status"] = 0
    write_dataset(tmp_path / "input.json", dataset)
    cluster = start_cluster("--workers", "2", network=tmp_path / "input.json")
    voltage = dataset["node"][0]["u_rated"]
    frame = {
        "sym_voltage_sensor": [{"id": sensor["id"], "u_measured": voltage} for sensor in dataset["sym_voltage_sensor"]]
    }

    def set_ties(status):
        update = {"line": [{"id": int(tie["id"]), "from_status": status} for tie in ties]}
        request = {"request_id": f"status-{status}", "update": update}
        return cluster.exchange_json("POST", "/v1/topology/changes", json=request)["effective_snapshot_id"]

    def run_snapshot(first_snapshot_id):
        """Return the distinct values of whether a zone is stale, and whether the status names a dense mesh."""
        # An early frame gives a loaded machine time to reach the dense level before the cutoff.
        snapshot_id = max((int(time.time() * 1000) // PERIOD_MS + 3) * PERIOD_MS, first_snapshot_id)
        cluster.send_request("POST", f"/v1/snapshots/{snapshot_id}/streams/default", json=frame)
        outcome = cluster.exchange_json("GET", f"/v1/estimates/{snapshot_id}?wait_ms=30000")
        status = cluster.send_request("GET", "/v1/status").json()
        problems = status["problems"]
        assert status["nodes_healthy"] == (not problems)  # The cluster has no telemetry.
        stale_flags = {zone["status"] == "stale" for zone in outcome.get("zones", [])}
        return stale_flags, any("too densely meshed" in problem for problem in problems)

    def is_mesh_named():
        stale_flags, is_named = run_snapshot(closing_id)
        assert stale_flags != {False}
        return is_named

    closing_id = set_ties(1)
    wait_until(is_mesh_named, "the mesh is refused and named")
    opening_id = set_ties(0)
    wait_until(lambda: run_snapshot(opening_id) == ({False}, False), "all zones are estimated without a problem")
