"""The commands that call a cluster, against mock gateways."""

import json

from mock_gateway import TOKEN, MockGateway


class CalibratedGateway(MockGateway):
    """Version 3 has an update with new corrections, and version 5 one with the same."""

    def __init__(self):
        super().__init__(None)
        self.rollback_paths = []

    def route_request(self, path, body):
        if path == "/v1/calibration/changes":
            changes = [{"topology_version": version, "calibration_action": "update"} for version in (5, 3)]
            return 200, {"changes": [change | {"request_id": ""} for change in changes]}
        if path.endswith("/calibration"):
            return 200, {"branches": [{"id": 1}] * (int(path.split("/")[3]) >= 3)}
        self.rollback_paths.append(path)
        return 200, {"topology_version": 6, "effective_snapshot_id": 0}


def write_cluster_file(directory, gateways):
    path = directory / "cluster.json"
    path.write_text(json.dumps({"gateways": [gateway.url for gateway in gateways], "token": TOKEN, "period_ms": 2000}))
    return path


def test_rollback_undoes_the_last_update_that_changed_a_correction(run_gridse, tmp_path):
    with CalibratedGateway() as gateway:
        run_gridse("calibration", "rollback", "--cluster", write_cluster_file(tmp_path, [gateway]))
        gateway.shutdown()
    assert [path.rpartition("&")[2] for path in gateway.rollback_paths] == ["to=2"]


def test_command_tries_every_gateway(run_gridse, tmp_path):
    with MockGateway(None) as failed, CalibratedGateway() as healthy:
        failed.is_available = False
        cluster_file = write_cluster_file(tmp_path, [failed] * 5 + [healthy])
        run_gridse("calibration", "rollback", "--to=1", "--cluster", cluster_file)
        failed.shutdown()
        healthy.shutdown()
    assert len(healthy.rollback_paths) == 1
