"""A gateway serves a network file above 256 MiB if it has the memory."""

import time
import uuid

from gridse_check.reference.dataset import write_dataset
from small_networks import Feeder

from .harness import wait_until

LIMIT_MIB = 256


def test_network_and_a_topology_version_without_an_estimate_are_readable(start_cluster, tmp_path):
    network = Feeder(node_count=3)
    path = tmp_path / "input.json"
    write_dataset(path, network.dataset)
    with path.open("a") as file:
        file.write(" " * (LIMIT_MIB << 20))
    cluster = start_cluster("--workers", "2", network=path)
    update = {"line": [{"id": network.lines[1], "from_status": 0}]}

    def post_two_changes():
        """Return the first change if both start at one snapshot, so that no estimate can use its version."""
        request = {"update": update, "effective_time_ms": int(time.time() * 1000) + 2000}
        first, second = (
            cluster.exchange_json("POST", "/v1/topology/changes", json=request | {"request_id": str(uuid.uuid4())})
            for _ in range(2)
        )
        is_early = time.time() * 1000 < request["effective_time_ms"] - 500
        return is_early and first["effective_snapshot_id"] == second["effective_snapshot_id"] and first

    def read_version():
        response = cluster.send_request("GET", f"/v1/topology/{change['topology_version']}")
        return [response] * (response.status_code != 503)

    change = wait_until(post_two_changes, "two changes start at one snapshot")
    (response,) = wait_until(read_version, "the version's snapshot is decided")
    assert response.ok, response.text
    for path in ("topology/latest/network", "models/latest/network"):
        assert len(cluster.exchange_json("GET", f"/v1/{path}")["data"]["node"]) == 3
