"""Runs the replayer as phasor units and MQTT publishers."""

import binascii
import csv
import re
import struct

import pytest

from gridse_check.reference.dataset import parse_scenarios, read_dataset
from small_networks import find_element
from wireshark import assert_frames_match, decode_bytes, write_capture

from .broker import connect_to_port
from .harness import SMALL_PRESET
from .model_revision import write_revision

SEND_CONFIGURATION_2, START = 5, 2


@pytest.fixture
def config_file(run_gridse, tmp_path, broker):
    run_gridse(
        "generate",
        *SMALL_PRESET,
        "--snapshots",
        0,
        "--telemetry",
        "--telemetry-port",
        broker.port,
        "--output",
        tmp_path,
    )
    return tmp_path / "telemetry.toml"


def record_frames(port, stream_id, frame_count):
    with connect_to_port(port) as connection, connection.makefile("rb") as file:
        for command in (SEND_CONFIGURATION_2, START):
            frame = struct.pack(">3H8xH", 0xAA41, 18, stream_id, command)
            connection.sendall(frame + struct.pack(">H", binascii.crc_hqx(frame, 0xFFFF)))
        prefixes = (file.read(4) for _ in range(frame_count))
        return [prefix + file.read(int.from_bytes(prefix[2:]) - 4) for prefix in prefixes]


def add_mapping_errors(point_map_file):
    """Edit the point map, and return a regular expression for each finding that a dry run must print."""
    rows = list(csv.DictReader(point_map_file.read_text().splitlines()))
    phasor, *_, rotated = (row for row in rows if row["unit"] == "V_LN")
    scaled, misspelled, *_ = (row for row in rows if row["unit"] == "V")
    flow_sensor = next(row["sensor"] for row in rows if row["unit"] == "kW" and "-rtu" in row["address"])
    findings = [
        rf"suspect: .*sensor {phasor['sensor']}: the ratio is sqrt\(3\) times too small",
        f"suspect: .*sensor {rotated['sensor']}: the angle leads by 120 degrees",
        f"suspect: .*sensor {scaled['sensor']}: the ratio is 1000 times too large",
        f"suspect: .*sensor {flow_sensor}: the sign is reversed",
        f'unmapped: "{misspelled["address"]}"',
        f'silent: row {rows.index(misspelled) + 2}, "{misspelled["address"]}x"',
    ]
    phasor["unit"], rotated["angle_offset_deg"], scaled["unit"] = "V", 120, "kV"
    misspelled["address"] += "x"
    with point_map_file.open("w", newline="") as file:
        writer = csv.DictWriter(file, rotated)
        writer.writeheader()
        writer.writerows(row | {"sign": -1} if row["sensor"] == flow_sensor else row for row in rows)
    return findings


def test_every_snapshot_is_a_hit_while_gateways_are_killed_and_paused(start_cluster, config_file):
    config_file.write_text(config_file.read_text().replace("stream_id = 2", 'stream_id = 2\ntransport = "udp"'))
    cluster = start_cluster("--telemetry", config_file)
    versions = []
    with cluster.start_replay("--telemetry", config_file, "--snapshots", 7, "--switch-every", 1) as replayer:
        for index in range(7):
            line = replayer.stdout.readline()
            assert " hit " in line
            versions.append(int(re.search(r"topology (\d+) ", line)[1]))
            assert float(re.search(r"error (\S+) pu", line)[1]) < 1e-3
            if index in (0, 5):
                cluster.kill_node(f"gateway-{index // 5}")
            elif index == 2:
                cluster.pause_node("gateway-0", 2.5)
    assert [cluster.count_requested_changes(version) for version in versions] == list(range(7))


def test_tshark_accepts_the_frames_and_the_dry_run_finds_mapping_errors(
    start_cluster, run_gridse, gridse_binary, config_file, broker, tmp_path
):
    cluster = start_cluster("--telemetry", config_file)
    dry_run = ["points", "check", tmp_path / "input.json", "--telemetry", config_file, "--snapshots", 2]
    with cluster.start_replay("--telemetry", config_file, "--switch-every", 2) as replayer:
        replayer.stdout.readline()
        frames = record_frames(broker.port + 1, stream_id=1, frame_count=10)
        assert "0 silent; 0 unmapped addresses; 0 sensors without a row; 0 suspect" in run_gridse(*dry_run).stdout
        findings = add_mapping_errors(tmp_path / "points.csv")
        process = run_gridse(*dry_run, check=False)
    assert process.returncode == 1
    for finding in [*findings, " 1 silent; 1 unmapped addresses; 0 sensors without a row; 4 suspect"]:
        assert re.search(finding, process.stdout), process.stdout
    write_capture(tmp_path / "capture", frames)
    assert_frames_match(decode_bytes(gridse_binary, b"".join(frames)), tmp_path / "capture")


def test_per_phase_network_is_fed_per_phase_and_the_dry_run_finds_swapped_phases(
    start_cluster, run_gridse, broker, tmp_path
):
    telemetry_options = ("--telemetry", "--telemetry-port", broker.port)
    run_gridse("generate", *SMALL_PRESET, "--three-phase", "--snapshots", 0, *telemetry_options, "--output", tmp_path)
    network, config_file, points_file = (tmp_path / name for name in ("input.json", "telemetry.toml", "points.csv"))
    cluster = start_cluster("--telemetry", config_file, network=network)
    dry_run = ["points", "check", network, "--telemetry", config_file, "--snapshots", 1]
    with cluster.start_replay("--three-phase", "--telemetry", config_file, "--switch-every", 2) as replayer:
        for _ in range(3):
            line = replayer.stdout.readline()
            assert " hit " in line
            assert float(re.search(r"error (\S+) pu", line)[1]) < 1e-3
        assert "0 silent; 0 unmapped addresses; 0 sensors without a row; 0 suspect" in run_gridse(*dry_run).stdout
        text = points_file.read_text()
        row = re.findall(r"^(\S+#Va,(\d+),.*),a\n(\S+#Vb,.*),b$", text, re.MULTILINE)[2]
        points_file.write_text(text.replace(f"{row[0]},a\n{row[2]},b", f"{row[0]},b\n{row[2]},a"))
        assert re.search(f"sensor {row[1]}: the angle l.* by 120 degrees", run_gridse(*dry_run, check=False).stdout)


def test_gateways_receive_unsolicited_udp_and_udp_commanded_over_tcp(start_cluster, config_file, broker):
    first, second = (
        f"listen = {[f'127.0.0.1:{broker.port + offset + index}' for index in (0, 1)]}" for offset in (5, 7)
    )
    text = config_file.read_text().replace(f'address = "127.0.0.1:{broker.port + 1}"', f"{first}\nconfiguration = 2")
    config_file.write_text(text.replace("stream_id = 2", f"stream_id = 2\n{second}"))
    cluster = start_cluster("--telemetry", config_file)
    cluster.publish_snapshots(1, "--telemetry", config_file)
    for gateway_index in (0, 1):
        sources = cluster.send_request("GET", "/v1/telemetry", gateway_index).json()["sources"]
        assert [source["counters"].get("data_frames", 0) > 0 for source in sources] == [True, True, False]
    assert cluster.send_request("GET", "/v1/estimates/latest").json()["missing_streams"] == []


def test_replayer_does_not_take_the_client_id_of_a_gateway(start_cluster, config_file):
    text = config_file.read_text().replace('"mqtt"', '"mqtt"\nclient_id = "north"')
    config_file.write_text(f'gateways = ["gateway-0"]\n{text}')
    cluster = start_cluster("--telemetry", config_file)
    cluster.publish_snapshots(1, "--telemetry", config_file)
    *_, source = cluster.send_request("GET", "/v1/telemetry").json()["sources"]
    assert (source["name"], source["counters"].get("connection_failures")) == ("broker", None)


@pytest.mark.parametrize("uses_telemetry", [False, True])
def test_simulated_grid_follows_an_operators_switching(start_cluster, config_file, network_file, uses_telemetry):
    options = ["--telemetry", config_file] if uses_telemetry else []
    cluster = start_cluster(*options)
    tap_id = int(re.search(r",(\d+),tap,", config_file.with_name("points.csv").read_text())[1])
    transformer = find_element(read_dataset(network_file), tap_id)
    change = {"request_id": "manual", "update": {"transformer": [{"id": tap_id, "tap_pos": transformer["tap_max"]}]}}
    with cluster.start_replay(*options) as replayer:
        replayer.stdout.readline()
        assert cluster.send_request("POST", "/v1/topology/changes", json=change).ok
        *_, line = (replayer.stdout.readline() for _ in range(3 if uses_telemetry else 2))
        lines = line + replayer.stdout.readline()
    (version, error), (next_version, next_error) = re.findall(r"topology (\d+) .* error (\S+) pu", lines)
    # No report of the old position reverts the entry. The first report of the new one is logged, and ends the override.
    change_count = 2 if uses_telemetry else 1
    assert [cluster.count_requested_changes(int(item)) for item in (version, next_version)] == [change_count] * 2
    changes = cluster.send_request("GET", "/v1/topology/changes").json()["changes"]
    assert [item["update"] for item in changes if item["author"] != "gridse"] == [change["update"]] * change_count
    (network,) = parse_scenarios(cluster.send_request("GET", f"/v1/topology/{version}/network").json())
    assert find_element(network, tap_id)["tap_pos"] == transformer["tap_max"] != transformer["tap_pos"]
    assert max(float(error), float(next_error)) < 1e-3


def test_activation_of_a_point_map_and_a_model_costs_no_snapshot(start_cluster, config_file, network_file, run_gridse):
    cluster = start_cluster("--telemetry", config_file)
    revision_file = config_file.with_name("revision.json")
    write_revision(network_file, revision_file)
    with cluster.expect_only_hits("--telemetry", config_file, "--switch-every", 1):
        run_gridse("points", "activate", config_file, "--cluster", cluster.cluster_file)
        run_gridse("model", "activate", revision_file, "--cluster", cluster.cluster_file)
        cluster.wait_for_next_estimate()
        cluster.kill_node("gateway-0")
        cluster.wait_until_ready()
    restarted, unchanged = (cluster.send_request("GET", "/v1/telemetry", index).json()["counters"] for index in (0, 1))
    assert restarted["skipped_rows"] == 1
    assert restarted["accepted_frames"] > 0
    assert "refused_frames" not in unchanged
    topology = cluster.send_request("GET", "/v1/topology/latest").json()
    assert topology["topology_version"] > topology["model_version"] > 1
