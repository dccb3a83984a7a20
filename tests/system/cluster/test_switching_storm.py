"""Hundreds of late switch reports at once, over HTTP and over MQTT, through a real etcd and its transaction limits."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from paho.mqtt import publish

from gridse_check.reference.dataset import write_dataset
from small_networks import Feeder

from .harness import wait_until


@pytest.fixture
def feeder(tmp_path):
    network = Feeder(node_count=601)
    network.add_voltage_sensor(network.nodes[0], has_angle=True)
    write_dataset(tmp_path / "network.json", network.dataset)
    return network


def read_changes(cluster):
    changes = []
    while page := cluster.send_request("GET", f"/v1/topology/changes?after={len(changes) + 1}").json()["changes"]:
        changes += page
    return changes


def test_concurrent_requests_and_their_repetitions_get_one_version_each(start_cluster, feeder, tmp_path):
    cluster = start_cluster(network=tmp_path / "network.json")

    def open_line(index):
        line = feeder.lines[index // 2]
        request = {"request_id": str(line), "update": {"line": [{"id": line, "from_status": 0}]}}
        return cluster.send_request("POST", "/v1/topology/changes", index % 2, json=request).json()

    with ThreadPoolExecutor(200) as executor:
        replies = list(executor.map(open_line, range(2 * len(feeder.lines))))
    assert replies[::2] == replies[1::2]
    assert sorted(replies[::2], key=lambda reply: reply["topology_version"]) == read_changes(cluster)


def test_every_mqtt_report_is_logged_once_with_its_own_time(start_cluster, feeder, broker, tmp_path):
    rows = "".join(f"scada/{line}#closed,{line},from_status\n" for line in feeder.lines)
    (tmp_path / "points.csv").write_text(f"address,sensor,unit\n{rows}")
    source = f'[sources.scada]\nprotocol = "mqtt"\naddress = "127.0.0.1:{broker.port}"\n'
    source += 'status_encoding = "single_point"\n'
    (tmp_path / "site.toml").write_text(f'format_version = 1\npoints = "points.csv"\n{source}')
    cluster = start_cluster("--telemetry", tmp_path / "site.toml", network=tmp_path / "network.json")

    reports = list(enumerate(feeder.lines, start=round(time.time() * 1000) - 2000))
    messages = [(str(line), json.dumps({"time_ms": time_ms, "closed": 0}), 1, True) for time_ms, line in reports]
    publish.multiple(messages, hostname="127.0.0.1", port=broker.port)
    wait_until(lambda: len(read_changes(cluster)) >= len(reports), "every report is logged")
    logged = [(change["effective_time_ms"], change["update"]["line"][0]["id"]) for change in read_changes(cluster)]
    assert sorted(logged) == reports
