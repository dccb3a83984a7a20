"""Metrics, alert rules and logs."""

import json
import re
import signal
import subprocess

import pytest

from .harness import wait_until


@pytest.fixture
def run_promtool(gridse_binary, pytestconfig):
    def run_command(*arguments, **options):
        command = [gridse_binary.parent / "libexec/promtool", *arguments]
        subprocess.run(command, cwd=pytestconfig.rootpath / "packaging/prometheus", check=True, **options)

    return run_command


@pytest.fixture
def alert_rules(pytestconfig):
    return (pytestconfig.rootpath / "packaging/prometheus/alerts.yml").read_text()


def find_metric_names(text):
    return set(re.findall(r"\b(gridse_\w+?)(?:_bucket|_count|_sum)?\b", text))


def find_nodes(client, metric_name, value):
    metrics = client.send_request("GET", "/metrics").text
    return set(re.findall(rf'^{metric_name}{{.*node="(.+)"}} {value}$', metrics, re.MULTILINE))


def test_every_alert_fires_and_has_a_runbook_entry(run_promtool, alert_rules, pytestconfig):
    run_promtool("check", "config", "prometheus.yml")
    run_promtool("test", "rules", "alerts_test.yml")
    runbook = (pytestconfig.rootpath / "docs/runbook.md").read_text()
    assert re.findall(r"alert: (\w+)", alert_rules) == re.findall(r"### (Gridse\w+)", runbook)


def test_metrics_are_valid_and_documented(deployment, run_promtool, alert_rules, pytestconfig):
    client, _ = deployment
    client.publish_snapshots(1)
    wait_until(lambda: not find_nodes(client, "gridse_node_up", 0), "every node has reported")
    response = client.send_request("GET", "/metrics")
    run_promtool("check", "metrics", input=response.content)
    documented_names = find_metric_names((pytestconfig.rootpath / "docs/monitoring.md").read_text())
    assert documented_names >= find_metric_names(alert_rules)
    # test_telemetry_health.py checks the others, which need a telemetry configuration.
    assert find_metric_names(response.text) == {name for name in documented_names if "_telemetry_" not in name}


def test_metrics_name_paused_nodes_and_logs_are_json(cluster):
    paused_names = {"worker-0", "coordinator-0", "consensus-0", "store-0"}
    for name in paused_names:
        cluster.signal_node(name, signal.SIGSTOP)
    wait_until(lambda: find_nodes(cluster, "gridse_node_up", 0) == paused_names, "the paused nodes are down")
    assert find_nodes(cluster, "gridse_store_writable", 1) == {"store-1", "store-2"}
    wait_until(lambda: len(find_nodes(cluster, "gridse_etcd_voting", 1)) == 2, "the other members vote")

    for name in cluster.get_pids():
        entries = list(map(json.loads, (cluster.directory / f"logs/{name}.log").read_text().splitlines()))
        assert {entry["node"] for entry in entries} == {name}
        assert entries[0].keys() == {"time", "level", "node", "message"}
