"""Lost telemetry is either fetched again or reported."""

import concurrent.futures
import json
import re
import select
import socket
import time

import pytest

from gridse_check.reference.dataset import write_dataset
from small_networks import Feeder, find_element

from .broker import connect_to_port, write_broker_config
from .harness import TIMEOUT_S, wait_until
from .telemetry_site import PERIOD_MS, run_periodically

LINK_BYTES_PER_S = 12.5e6


def test_lost_source_shows_in_status_and_metrics(start_cluster, run_gridse, broker, tmp_path, pytestconfig):
    feeder = Feeder(node_count=2)
    sensor = feeder.add_voltage_sensor(feeder.nodes[0])
    write_dataset(tmp_path / "network.json", feeder.dataset)
    rows = ["address,sensor,unit,hold_s", f"meters/a#u,{sensor},kV,8", f"meters/a#s,{feeder.lines[0]},status"]
    (tmp_path / "points.csv").write_text("\n".join(rows))
    broker.stop_process()
    broker.start_process(f"log_dest file {tmp_path}/broker.log")
    config_file = write_broker_config(tmp_path, broker.port, 'client_id = "north-{gateway}"')
    cluster = start_cluster("--telemetry", config_file, "--period-ms", 1000, network=tmp_path / "network.json")

    def wait_for_state(state, payload=None):
        def find_status():
            if payload:
                broker.publish_json("a", payload)
            metrics = cluster.send_request("GET", "/metrics").text
            process = run_gridse("status", "--cluster", cluster.cluster_file, "--json", check=False)
            status = json.loads(process.stdout)
            is_up = int(state == "receiving")
            has_metric = f'gridse_telemetry_source_up{{source="meters"}} {is_up}' in metrics
            has_state = status["nodes_healthy"] and status["telemetry"][0]["state"] == state
            return has_metric and has_state and process.returncode == 1 - is_up and (status, metrics)

        return wait_until(find_status, f"the source is {state}")

    status, metrics = wait_for_state("receiving", {"u": 20, "s": "moving"})
    assert status["telemetry"][0]["missing_points"] == ["meters/a#s"]
    assert 'gridse_telemetry_unknown_switches{source="meters"} 1' in metrics
    documentation = (pytestconfig.rootpath / "docs/monitoring.md").read_text()
    name_pattern = re.compile(r"gridse_telemetry_\w+")
    assert set(name_pattern.findall(metrics)) == set(name_pattern.findall(documentation))

    status, _ = wait_for_state("silent")
    assert status["problems"] == ["telemetry source meters is silent: no value is current"]
    client_ids = re.findall(r" as (north\S+)", (tmp_path / "broker.log").read_text())
    assert set(client_ids) == {"north-gateway-0", "north-gateway-1"}

    broker.stop_process()
    wait_for_state("disconnected")
    process = run_gridse("status", "--cluster", cluster.cluster_file, "--ignore-telemetry", "--wait-s", TIMEOUT_S)
    assert "meters: disconnected, 2 of 2 points missing" in process.stdout

    next(cluster.directory.rglob("points.csv")).write_text("")
    cluster.kill_node("gateway-1")
    log_file = cluster.directory / "logs/gateway-1.log"
    wait_until(
        lambda: re.search("files are invalid: .*points.csv", log_file.read_text()), "the gateway logs the invalid file"
    )

    def is_gateway_reported():
        status = cluster.send_request("GET", "/v1/status").json()
        return not status["nodes_healthy"] and any("gateway-1" in problem for problem in status["problems"])

    wait_until(is_gateway_reported, "the status reports the gateway that does not start")


def relay_slowly(listener, broker_port):
    """Connect one client of `listener` to the broker over a link of LINK_BYTES_PER_S."""
    listener.settimeout(TIMEOUT_S)
    with listener.accept()[0] as client, connect_to_port(broker_port) as server:
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
        while True:
            for sender in select.select([client, server], [], [])[0]:
                if not (data := sender.recv(1 << 16)):
                    return
                (server if sender is client else client).sendall(data)
                time.sleep(len(data) / LINK_BYTES_PER_S)


@pytest.mark.parametrize("topics", ["", 'topics = ["site/#"]'], ids=["mapped_topics", "wildcard"])
def test_every_retained_topic_arrives_over_a_slow_link(run_gridse, broker, tmp_path, topics):
    feeder = Feeder(node_count=2)
    loads = [feeder.add_load(feeder.nodes[1]) for _ in range(5000)]
    write_dataset(tmp_path / "network.json", feeder.dataset)
    rows = ["address,sensor,unit", *(f"meters/site/{load},{load},status" for load in loads)]
    (tmp_path / "points.csv").write_text("\n".join(rows))
    # Together the messages exceed the broker's socket buffer and its queue.
    broker.publish_messages(
        [{"topic": f"site/{load}", "payload": "true".ljust(3000), "retain": True} for load in loads]
    )
    with socket.create_server(("127.0.0.1", 0)) as listener, concurrent.futures.ThreadPoolExecutor() as executor:
        executor.submit(relay_slowly, listener, broker.port)
        config_file = write_broker_config(tmp_path, listener.getsockname()[1], topics)
        arguments = ("--telemetry", config_file, "--period-ms", 1000)
        process = run_gridse("points", "check", tmp_path / "network.json", *arguments, check=False)
    assert "5000 points, 0 silent" in process.stdout.splitlines()[-1]
    assert process.returncode == 0


def test_pseudo_reactive_power_does_not_relabel_the_measured_active_power(telemetry_site, broker):
    site = telemetry_site
    meter = site.meters[0]
    site.start_gateways([f"meters/load#p,{meter},kW", f",{meter},kvar,,,20"])

    def publish_power(time_ms):
        broker.publish_json("load", {"time_ms": time_ms, "p": 100 + time_ms // PERIOD_MS % 7})

    def find_active_power():
        reading = site.read_next_readings().get(meter)
        return reading and reading["quantity"] == "p_pu" and reading

    with run_periodically(PERIOD_MS, publish_power):
        reading = wait_until(find_active_power, "an estimate has the active power")
    assert reading["origin"] == "measured"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K220: the estimator uses the least trusted origin")
def test_measured_active_power_beside_a_pseudo_value_raises_an_alarm(telemetry_site, broker):
    site = telemetry_site
    meter = site.meters[1]
    find_element(site.dataset, site.breaker)["i_n"] = 20  # 693 kVA
    site.start_gateways([f"meters/load#p,{meter},kW", f",{meter},kvar,,,100"])
    site.cluster.exchange_json("PUT", "/v1/alarms/settings", json={"delay_ms": 0})

    def publish_power(time_ms):
        broker.publish_json("load", {"time_ms": time_ms, "p": 1500, "kvar": 100})

    with run_periodically(PERIOD_MS, publish_power):
        site.wait_for_power(meter, 1500, count=5)
        assert site.cluster.exchange_json("GET", "/v1/alarms")["alarms"]
