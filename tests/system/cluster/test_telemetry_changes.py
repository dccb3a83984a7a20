"""Telemetry across refused messages, topology changes and model activations."""

import copy
import json

import pytest

from small_networks import find_element

from .harness import wait_until
from .telemetry_site import GATEWAY_INDICES, get_time_ms


def test_refused_message_ends_the_hold_and_the_known_state(telemetry_site, broker):
    site = telemetry_site
    site.start_gateways([f"meters/bay#s,{site.breaker},from_status", f"meters/bay#p,{site.meters[0]},kW,900"])
    for payload in (b"", b'{"s": "open", "cause": "Over', b"1" * 1_000_001):
        broker.publish_json("bay", {"s": "closed", "p": 900})
        site.wait_for_power(site.meters[0], 900)
        broker.publish_messages([{"topic": "bay", "payload": payload}])
        site.wait_for_state("meters/bay#s", is_known=False)
        site.wait_for_power(site.meters[0], None)


def test_switching_ends_the_hold_of_a_flow_but_not_of_another_load(telemetry_site, broker):
    site = telemetry_site
    site.start_gateways([f"meters/a#head,{site.head_meter},kW,900", f"meters/a#load,{site.meters[0]},kW,900"])
    broker.publish_json("a", {"head": 600, "load": 300, "time_ms": get_time_ms() - 1000}, retain=True)
    site.wait_for_power(site.head_meter, 600)
    site.enter_status(0)
    site.wait_for_power(site.head_meter, None)
    site.wait_for_power(site.meters[0], 300)


def wait_for_problem(site, text):
    def has_problem():
        return any(text in problem for problem in site.cluster.send_request("GET", "/v1/status").json()["problems"])

    wait_until(has_problem, f"the status has the problem {text!r}")


def start_with_retained_powers(site):
    site.start_gateways([f"meters/a#head,{site.head_meter},kW,900", f"meters/a#load,{site.meters[0]},kW,900"])
    site.broker.publish_json("a", {"head": 600, "load": 300, "time_ms": get_time_ms() - 1000}, retain=True)
    site.wait_for_power(site.head_meter, 600)


def assert_restarted_gateways_hold_only_the_load(site):
    for index in GATEWAY_INDICES:
        site.restart_gateway(index)
    site.wait_for_power(site.meters[0], 300)
    assert all(site.head_meter not in site.read_next_readings() for _ in range(3))


@pytest.mark.parametrize("is_activation_first", [True, False])
def test_restart_after_an_activation_revives_no_ended_hold(telemetry_site, is_activation_first):
    site = telemetry_site
    start_with_retained_powers(site)
    revision = copy.deepcopy(site.dataset)
    find_element(revision, site.breaker)["from_status"] = 0
    if is_activation_first:
        site.activate_model(revision)
        site.wait_for_power(site.head_meter, 600, count=2)
    site.enter_status(0)
    if not is_activation_first:
        site.activate_model(revision)
    site.wait_for_power(site.head_meter, None)
    assert_restarted_gateways_hold_only_the_load(site)


def test_activation_that_adds_a_load_ends_the_hold_of_its_feeder(telemetry_site):
    site = telemetry_site
    start_with_retained_powers(site)
    site.add_load(site.nodes[2])
    site.activate_model(site.dataset)
    site.wait_for_power(site.head_meter, None)
    assert_restarted_gateways_hold_only_the_load(site)


def test_sensor_that_changes_its_stream_is_followed_without_a_restart(telemetry_site):
    site = telemetry_site
    start_with_retained_powers(site)
    document = json.loads((site.directory / "network.json").read_text())
    document.setdefault("gridse", {})["streams"] = {"loads": [site.meters[0]]}
    site.cluster.exchange_json("POST", "/v1/models?request_id=move", json=document)
    site.cluster.wait_for_next_estimate()
    site.wait_for_power(site.meters[0], 300, count=3)
    wait_until(lambda: site.cluster.exchange_json("GET", "/v1/status")["healthy"], "the cluster is healthy")


def replace_in_file(site, name, old_text, new_text):
    path = next(site.cluster.directory.rglob(name))
    path.write_text(path.read_text().replace(old_text, new_text, 1))


UNSOLICITED_SOURCE = "[sources.unit]\nprotocol = 'c37.118'\nstream_id = 1\nlisten = ['127.0.0.1:{port}']"
BROKER_SOURCE = "[sources.other]\nprotocol = 'mqtt'\naddress = '127.0.0.1:{port}'"


def test_gateway_with_invalid_files_does_not_start_and_the_other_runs(telemetry_site, base_port):
    site = telemetry_site
    current_sensor = site.add_current_sensor(site.lines[0])
    start_with_retained_powers(site)
    cases = [
        ("", f"{BROKER_SOURCE}\nclient_id = 'one'", "client_id"),
        ("", f"{BROKER_SOURCE}\nauthority = 'absent.pem'", "TLS files"),
        ("", f"{BROKER_SOURCE}\ntolerance = 5", "unknown key"),
        (f"unit/1#P,{site.meters[1]},kW", UNSOLICITED_SOURCE, "add `configuration = 2`"),
        (f"unit/1#I,{current_sensor},A", f"{UNSOLICITED_SOURCE}\nconfiguration = 2", "local angle_measurement_type"),
        (f"meters/b#export,{site.meters[0]}000,kW,900", "", "row 5: sensor: the network has no element"),
    ]
    paths = [next(site.cluster.directory.rglob(name)) for name in ("points.csv", "telemetry.toml")]
    log_file = site.cluster.directory / "logs/gateway-1.log"
    texts = [path.read_text() for path in paths]
    for index, (*additions, cause) in enumerate(cases):
        for path, text, addition in zip(paths, texts, additions, strict=True):
            path.write_text(f"{text}\n{addition.format(port=base_port + 36)}\n")
        if index == 0:
            site.cluster.kill_node("gateway-1")
        wait_until(lambda cause=cause: cause in log_file.read_text(), f"the gateway logs {cause!r}")
        site.wait_for_power(site.meters[0], 300)
    for path, text in zip(paths, texts, strict=True):
        path.write_text(text)
    site.cluster.wait_until_ready()
    site.wait_until_connected()


def test_row_of_a_removed_sensor_stops_no_neighbor(telemetry_site, broker):
    site = telemetry_site
    sensor_ids = [site.head_meter, *site.meters[:2]]
    site.start_gateways([f"meters/power/{sensor_id},{sensor_id},kW,900" for sensor_id in sensor_ids])
    removed_id = sensor_ids.pop(1)
    site.dataset["sym_power_sensor"].remove(find_element(site.dataset, removed_id))
    for _ in range(2):
        site.activate_model(site.dataset)
    replace_in_file(site, "points.csv", "pseudo", "sign")
    replace_in_file(site, "points.csv", f",{removed_id},kW,900", f",{removed_id},kW,900,,-1")
    for index in GATEWAY_INDICES:
        site.restart_gateway(index)
    for sensor_id in sensor_ids:
        broker.publish_json(f"power/{sensor_id}", 300)
        site.wait_for_power(sensor_id, 300)


def test_points_follow_an_activation_and_a_rollback(telemetry_site, broker):
    site = telemetry_site
    transformer = site.add_transformer(site.nodes[1], site.add_node(400), rating=1e6)
    site.start_gateways([f"meters/bay#s,{site.breaker},from_status", f"meters/tap,{transformer},tap"])
    broker.publish_json("bay", {"s": "open", "time_ms": get_time_ms()}, retain=True)
    broker.publish_json("tap", 4)
    site.wait_for_statuses([0])
    revision = copy.deepcopy(site.dataset)
    revision["line"].remove(find_element(revision, site.breaker))
    find_element(revision, transformer)["tap_max"] = 5
    find_element(revision, site.voltage_sensor)["u_sigma"] = 2000
    site.activate_model(revision)
    wait_until(
        lambda: '"tap_pos":4' in site.cluster.send_request("GET", "/v1/topology/changes").text, "tap 4 is logged"
    )
    wait_until(lambda: site.read_next_readings()[site.voltage_sensor]["variance"] > 0.009, "the new sigma applies")
    version = site.activate_model(site.dataset)["topology_version"]

    def is_line_open():
        estimate = site.cluster.send_request("GET", "/v1/estimates/latest").json()
        return estimate.get("topology_version", 0) >= version and estimate["buses"]["status"][2] == "deenergized"

    wait_until(is_line_open, "the restored line is open")


def test_activation_that_changes_an_element_stops_only_its_rows(telemetry_site, broker):
    site = telemetry_site
    site.start_gateways([f"meters/a#p,{site.meters[0]},kW,900"])
    broker.publish_json("a", {"p": 300, "time_ms": get_time_ms()}, retain=True)
    site.wait_for_power(site.meters[0], 300)
    revision = copy.deepcopy(site.dataset)
    meter = find_element(revision, site.meters[0])
    revision["sym_power_sensor"].remove(meter)
    revision["asym_power_sensor"] = [meter | {"p_sigma": [1e3] * 3, "q_sigma": [1e3] * 3}]
    site.activate_model(revision)

    wait_for_problem(site, "row 3 is not followed")
    site.wait_for_power(site.meters[0], None)
    wait_for_problem(site, "row 3: phase")
    site.restart_gateway(1)
    site.wait_for_power(site.meters[0], None)


def test_retained_value_that_a_bridge_repeats_is_not_used(telemetry_site, broker, tmp_path, base_port):
    site = telemetry_site
    site.start_gateways([f"meters/load#p,{site.meters[0]},kW,900"], 'time = "device"')
    (tmp_path / "remote").mkdir()
    remote = type(broker)(broker.executable, tmp_path / "remote", base_port + 36)
    site.exit_stack.callback(remote.stop_process)
    persistence = ("persistence true", f"persistence_location {tmp_path}/remote/")
    remote.stop_process()
    remote.start_process(*persistence)
    remote.publish_json("load", {"p": 900}, retain=True)
    remote.process.terminate()
    remote.process.wait()
    remote.start_process(*persistence, "connection central", f"address 127.0.0.1:{broker.port}", "topic load out 0")

    def is_ignored():
        return "the message has no time" in (site.read_source(0)["last_error"] or "")

    wait_until(lambda: is_ignored() or "meters/load#p" not in site.read_source(0)["missing_points"], "it arrives")
    if not is_ignored():
        pytest.fail("the repeated value is used")
