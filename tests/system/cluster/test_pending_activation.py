"""A gateway that starts while an activation is pending becomes ready without a further snapshot."""

import json
import time

PERIOD_MS = 600_000


def test_restored_cluster_is_ready_before_a_pending_activation(start_cluster, run_gridse, network_file, tmp_path):
    options, backup = ("--workers", 2, f"--period-ms={PERIOD_MS}"), tmp_path / "backup"
    cluster = start_cluster(*options)
    load_id = json.loads(network_file.read_text())["data"]["sym_load"][0][0]
    # The activation follows this change, so the first undecided snapshot keeps the earlier model.
    change = {"request_id": "ahead", "update": {"sym_load": [{"id": load_id, "status": 0}]}}
    change["effective_time_ms"] = int(time.time() * 1000) + PERIOD_MS - 1000
    cluster.exchange_json("POST", "/v1/topology/changes", json=change)
    run_gridse("model", "activate", network_file, "--cluster", cluster.cluster_file)
    run_gridse("backup", "create", backup, "--cluster", cluster.cluster_file)
    cluster.stop_process()

    restored = start_cluster("--await-restore", *options, network=backup / "network.json", name="restored")
    run_gridse("backup", "restore", backup, "--cluster", restored.cluster_file)

    restored.wait_until_ready()
    assert len(restored.exchange_json("GET", "/v1/models")["models"]) == 2
