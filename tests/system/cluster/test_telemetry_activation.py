"""The commands that replace a cluster's telemetry files. telemetry_activation_test.cpp has the gateways' part."""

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
    edit_file(site.directory / "points.csv", "a#head,", "a#head,99")
    process = activate_files(check=False)
    assert process.returncode != 0
    assert "row 3: sensor: the network has no element" in process.stderr
    edit_file(site.directory / "points.csv", "a#head,99", "a#head,")
    assert "nothing was changed" in activate_files("--dry-run").stdout
    assert read_versions(site.cluster) == [None, None]
    activate_files()
    version = site.cluster.exchange_json("GET", "/v1/topology/latest")["telemetry_version"]
    assert read_versions(site.cluster) == [version, version]
    site.wait_for_power(site.head_meter, 600, count=2)
    assert site.meters[0] not in site.read_next_readings()
    assert_load_ratio(site, 2)
    assert site.cluster.get_pids() == process_ids

    write_broker_config(site.directory, site.broker.port)
    activate_files()
    log_file = site.directory / "mosquitto.log"
    site.broker.stop_process()
    site.broker.start_process(f"log_dest file {log_file}")
    wait_until(lambda: log_file.read_text().count("u'desk'") >= len(GATEWAY_INDICES), "both keep their username")

    site.cluster.stop_process()
    edit_file(site.directory / "points.csv", ",,2", ",,3")
    site.cluster.start_process()
    site.cluster.wait_until_ready()
    path = "/v1/topology/latest/telemetry"
    wait_until(lambda: ",,3" in site.cluster.exchange_json("GET", path)["points"], "up has applied its changed files")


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


def test_restart_keeps_the_modification_time_of_an_unchanged_point_map(site):
    """That time selects the model of the map's IDs in the first start after an upgrade from 0.4.0."""
    (installed_map,) = site.cluster.directory.rglob("points.csv")
    modification_time_ns = installed_map.stat().st_mtime_ns
    site.cluster.stop_process()
    site.cluster.start_process()
    site.cluster.wait_until_ready()
    assert installed_map.stat().st_mtime_ns == modification_time_ns
