"""`gridse points activate` replaces the telemetry files of a running cluster."""

import json

import pytest

from .broker import write_broker_config
from .harness import wait_until
from .telemetry_site import GATEWAY_INDICES, get_time_ms

PASSWORD = "correct-horse-battery"
CREDENTIALS = ('username = "desk"', f'password = "{PASSWORD}"  # was {PASSWORD}-1')


@pytest.fixture
def site(telemetry_site):
    """Holds 600 kW at the head and 300 kW at the first load. The broker retains neither."""
    site = telemetry_site
    rows = [f"meters/a#head,{site.head_meter},kW,900", f"meters/a#load,{site.meters[0]},kW,900"]
    site.start_gateways(rows, *CREDENTIALS, last_column="ratio")
    site.broker.publish_json("a", {"head": 600, "load": 300, "time_ms": get_time_ms()})
    site.wait_for_power(site.head_meter, 600)
    return site


@pytest.fixture
def activate_files(site, run_gridse):
    def run_activation(*arguments, **options):
        files = (site.directory / "telemetry.toml", "--cluster", site.cluster.cluster_file)
        return run_gridse("points", "activate", *files, *arguments, **options)

    return run_activation


def edit_file(path, old_text, new_text):
    assert old_text in path.read_text()
    path.write_text(path.read_text().replace(old_text, new_text))


def double_load_ratio(site):
    edit_file(site.directory / "points.csv", f"load,{site.meters[0]},kW,900", f"load,{site.meters[0]},kW,900,,2")


def assert_load_ratio(site, ratio):
    site.broker.publish_json("a", {"load": 100, "time_ms": get_time_ms()})
    site.wait_for_power(site.meters[0], 100 * ratio, count=2)


def read_versions(cluster):
    return [
        cluster.send_request("GET", "/v1/telemetry", index).json()["telemetry_version"] for index in GATEWAY_INDICES
    ]


def test_activation_needs_no_restart_and_keeps_the_holds_of_unchanged_rows(site, activate_files):
    process_ids = site.cluster.get_pids()
    double_load_ratio(site)
    assert "nothing was changed" in activate_files("--dry-run").stdout
    assert read_versions(site.cluster) == [None, None]
    activate_files()
    version = site.cluster.exchange_json("GET", "/v1/topology/latest")["telemetry_version"]
    assert read_versions(site.cluster) == [version, version]
    site.wait_for_power(site.head_meter, 600, count=2)
    assert site.meters[0] not in site.read_next_readings()
    assert_load_ratio(site, 2)
    assert site.cluster.get_pids() == process_ids
    with site.stop_gateways():
        pass
    assert_load_ratio(site, 2)


def test_lone_gateway_keeps_its_holds(site, activate_files):
    edit_file(site.directory / "telemetry.toml", "points =", 'gateways = ["gateway-0"]\npoints =')
    activate_files()
    assert not site.cluster.send_request("GET", "/v1/telemetry", 1).json()["active"]
    double_load_ratio(site)
    activate_files()
    site.wait_for_power(site.head_meter, 600, count=2)
    assert_load_ratio(site, 2)


def test_refused_activation_leaves_the_last_files_running(site, activate_files):
    double_load_ratio(site)
    for name, old_text, new_text, cause in (
        ("points.csv", "a#head,", "a#head,99", "row 3: sensor: the network has no element"),
        ("telemetry.toml", "points =", "wait_ms = 5000\npoints =", "inputs cutoff"),
        ("telemetry.toml", "127.0.0.1", "127.0.0.2", "has none for this source and address"),
        ("telemetry.toml", "username", 'authority = "ca.pem"\nusername', "authority is never activated"),
    ):
        edit_file(site.directory / name, old_text, new_text)
        process = activate_files(check=False)
        assert process.returncode != 0
        assert cause in process.stderr
        edit_file(site.directory / name, new_text, old_text)
    assert "telemetry_version" not in site.cluster.exchange_json("GET", "/v1/topology/latest")
    assert_load_ratio(site, 1)


def test_malformed_request_body_is_refused(site):
    for body, detail in [('{"a":' * 200, "deep"), ('{"data": {"line": [', "invalid")]:
        response = site.cluster.send_request("POST", "/v1/telemetry?request_id=a", data=body)
        assert (response.status_code, detail in response.text) == (400, True), response.text
    assert site.cluster.send_request("GET", "/v1/topology/changes").json()["changes"] == []


def test_files_without_credentials_keep_those_of_the_gateways(site, activate_files):
    write_broker_config(site.directory, site.broker.port)
    activate_files()
    log_file = site.directory / "mosquitto.log"
    site.broker.stop_process()
    site.broker.start_process(f"log_dest file {log_file}")
    wait_until(lambda: log_file.read_text().count("u'desk'") >= len(GATEWAY_INDICES), "both send their username")


def test_gateway_without_the_credentials_runs_until_it_has_them(site, activate_files):
    double_load_ratio(site)
    activate_files()
    local_file = next(site.cluster.directory.rglob("telemetry.toml"))
    edit_file(local_file, "password", "# password")
    site.cluster.kill_node("gateway-1")
    site.cluster.wait_until_ready()
    wait_until(lambda: "password is never activated" in site.cluster.send_request("GET", "/v1/status").text, "reported")
    assert_load_ratio(site, 2)
    edit_file(local_file, "# password", "password")
    site.wait_until_connected()


def test_backup_has_the_files_but_no_secret(site, run_gridse, start_cluster, tmp_path):
    double_load_ratio(site)
    files = {"config": (tmp_path / "telemetry.toml").read_text(), "points": (tmp_path / "points.csv").read_text()}
    first, second = (site.cluster.exchange_json("POST", "/v1/telemetry?request_id=a", json=files) for _ in range(2))
    assert first == second
    assert (
        site.cluster.send_request(
            "POST", "/v1/telemetry?request_id=a", json=files | {"points": "address,sensor,unit"}
        ).status_code
        == 409
    )
    run_gridse("backup", "create", tmp_path / "backup", "--cluster", site.cluster.cluster_file)
    site.cluster.stop_process()
    edit_file(tmp_path / "points.csv", ",,2", "")
    options = ("--telemetry", tmp_path / "telemetry.toml", "--period-ms", 1000, "--workers", 2, "--await-restore")
    site.cluster = start_cluster(*options, network=tmp_path / "network.json", name="restored")
    run_gridse("backup", "restore", tmp_path / "backup", "--cluster", site.cluster.cluster_file)
    site.cluster.wait_until_ready()
    site.wait_until_connected()
    assert_load_ratio(site, 2)
    run_gridse("points", "export", "--cluster", site.cluster.cluster_file, "--output", tmp_path / "export")
    assert (tmp_path / "export/points.csv").read_text() == files["points"]
    assert "desk" not in (tmp_path / "export/telemetry.toml").read_text()
    for directory in ("backup", "export", "cluster/logs"):
        assert not any(
            PASSWORD.encode() in path.read_bytes() for path in (tmp_path / directory).rglob("*") if path.is_file()
        )
    run_gridse("points", "activate", tmp_path / "export/telemetry.toml", "--cluster", site.cluster.cluster_file)


def test_up_applies_its_option_after_an_activation(site, activate_files):
    activate_files()
    site.cluster.stop_process()
    double_load_ratio(site)
    site.cluster.start_process()
    site.cluster.wait_until_ready()
    wait_until(lambda: ",,2" in site.cluster.exchange_json("GET", "/v1/topology/latest/telemetry")["points"], "active")


@pytest.mark.parametrize("is_activated", [True, False])
def test_renumbered_sensor_is_not_followed_by_its_old_id(site, activate_files, is_activated):
    document = json.loads((site.directory / "network.json").read_text())

    def activate_names(request_id, sensor_ids):
        document["gridse"] = {"names": dict(zip(map(str, sensor_ids), ("north", "south"), strict=True))}
        return site.cluster.exchange_json("POST", f"/v1/models?request_id={request_id}", json=document)

    activate_names("named", site.meters[:2])
    if is_activated:
        activate_files()
    else:
        next(site.cluster.directory.rglob("points.csv")).touch()
        for index in GATEWAY_INDICES:
            site.restart_gateway(index)
    first, second = (
        next(sensor for sensor in document["data"]["sym_power_sensor"] if sensor["id"] == sensor_id)
        for sensor_id in site.meters[:2]
    )
    first["id"], second["id"] = second["id"], first["id"]
    activate_names("renumbered", reversed(site.meters[:2]))
    wait_until(lambda: "stands for another element" in site.cluster.send_request("GET", "/v1/status").text, "reported")
    with site.stop_gateways():
        pass
    site.broker.publish_json("a", {"head": 500, "load": 100, "time_ms": get_time_ms()})
    site.wait_for_power(site.head_meter, 500)
    assert not set(site.meters) & set(site.read_next_readings())


def test_status_reports_an_ignored_edit_of_a_gateways_own_point_map(site, activate_files):
    def count_warnings():
        warnings = site.cluster.send_request("GET", "/v1/status").json()["warnings"]
        return sum("gridse points activate" in warning for warning in warnings)

    activate_files()
    local_file = next(site.cluster.directory.rglob("points.csv"))
    edit_file(local_file, f"load,{site.meters[0]},kW,900", f"load,{site.meters[0]},kW,900,,2")
    site.restart_gateway(0)
    assert_load_ratio(site, 1)
    wait_until(lambda: count_warnings() == len(GATEWAY_INDICES), "each gateway reports the edit")
    double_load_ratio(site)
    activate_files()
    wait_until(lambda: count_warnings() == 0, "the activation ends the warnings")
