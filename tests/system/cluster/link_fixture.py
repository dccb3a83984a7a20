"""Creates a release's fixture of two busbar sections that a link couples, each with an unmetered load."""

import json
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from .release_fixture import MEDIA_TYPES, compute_response_digest, run_cluster

READINGS = {
    "sym_voltage_sensor": [{"id": 20, "u_sigma": 20, "u_measured": 10000}],
    "sym_power_sensor": [{"id": 21, "power_sigma": 1e4, "p_measured": 2e6, "q_measured": 5e5}],
}
CLOSED = {"from_status": 1, "to_status": 1}
NETWORK = {
    "node": [{"id": node_id, "u_rated": 10000} for node_id in (1, 2, 3)],
    "source": [{"id": 4, "node": 1, "status": 1, "u_ref": 1}],
    "line": [CLOSED | {"id": 5, "from_node": 1, "to_node": 2, "r1": 0.5, "x1": 0.4, "c1": 0, "tan1": 0}],
    "link": [CLOSED | {"id": 6, "from_node": 2, "to_node": 3}],
    "sym_load": [{"id": 5 + node_id, "node": node_id, "status": 1, "type": 0} for node_id in (2, 3)],
    "sym_voltage_sensor": [READINGS["sym_voltage_sensor"][0] | {"measured_object": 1}],
    "sym_power_sensor": [READINGS["sym_power_sensor"][0] | {"measured_object": 5, "measured_terminal_type": 0}],
}


def make_dataset(dataset_type, data):
    return {"version": "1.0", "type": dataset_type, "is_batch": False, "attributes": {}, "data": data}


def publish_readings(cluster):
    """Return the path of the estimate's flows."""
    snapshot_id = (int(time.time()) + 2) * 1000
    frame = make_dataset("update", READINGS)
    cluster.exchange_json("POST", f"/v1/snapshots/{snapshot_id}/streams/default", json=frame)
    assert cluster.exchange_json("GET", f"/v1/estimates/{snapshot_id}?wait_ms=60000")["status"] == "published"
    return f"/v1/estimates/{snapshot_id}/flows"


def create_fixture(binary, directory, output_path):
    (directory / "input.json").write_text(json.dumps(make_dataset("input", NETWORK)))
    with run_cluster(binary, directory) as cluster:
        path = publish_readings(cluster)
        responses = [[form, path, compute_response_digest(cluster, form, path)] for form in MEDIA_TYPES]
        (directory / "responses.json").write_text(json.dumps(responses))
        cluster.stop_process()
        with tarfile.open(output_path, "w:xz") as archive:
            for name in ("input.json", "responses.json", "data/store-0", "data/consensus-0/etcd-v2"):
                archive.add(directory / name, name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory_name:
        create_fixture(Path(sys.argv[1]), Path(directory_name), Path(sys.argv[2]))
