"""The Python client and the commands under errors, activations and unusual input."""

import io
import json
import re
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import gridse
import numpy as np
import pandas as pd
import pytest
from gridse.areas import AreaDirectory
from gridse.frames import encode_frame
from gridse.transport import Transport

from gridse_check.network_builder import NetworkBuilder
from gridse_check.reference.dataset import parse_scenarios, write_dataset
from small_networks import MeteredFeeder

from .harness import SMALL_PRESET, TIMEOUT_S, wait_until
from .model_revision import ADDED_BUS_ID, write_revision
from .proxy import run_proxy

INGEST_TOKEN = "secret-of-the-ingest-token"
SHORT_PERIOD = ("--period-ms", 1000, "--workers", 2)


def test_masked_values_are_not_delivered():
    table = np.genfromtxt(io.StringIO("id,p_measured\n1,5\n2,\n"), delimiter=",", names=True, dtype=int, usemask=True)
    expected = encode_frame({"sym_power_sensor": {"id": [1, 2], "p_measured": [5, np.nan]}})
    nullable_table = pd.DataFrame({"id": [1, 2], "p_measured": pd.array([5, None], "Int64")})
    for form in (table, {"id": [1, 2], "p_measured": table["p_measured"]}, nullable_table):
        assert encode_frame({"sym_power_sensor": form}) == expected
    with pytest.raises(ValueError, match=r"sym_power_sensor\.id"):
        encode_frame({"sym_power_sensor": {"id": table["p_measured"], "p_measured": [1, 2]}})


def test_no_request_waits_for_a_read_of_the_areas_that_hangs():
    is_released = threading.Event()

    def fetch_areas():
        is_released.wait()
        return [{"id": 0, "streams": ["scada"], "gateways": ["http://gateway.invalid"]}]

    directory = AreaDirectory(fetch_areas)
    with ThreadPoolExecutor(8) as pool:
        try:
            assert list(pool.map(directory.find_gateways, ["scada"] * 8, timeout=TIMEOUT_S)) == [[]] * 8
        finally:
            is_released.set()
    assert wait_until(lambda: directory.find_gateways("scada"), "the areas are read") == ["http://gateway.invalid"]


def test_ingest_token_sends_to_three_gateways(start_cluster):
    cluster = start_cluster(*SHORT_PERIOD)
    with (cluster.directory / "cluster.toml").open("a") as config:
        config.write(f"\n[[access_token]]\nname = 'scada'\nrole = 'ingest'\nsecret = '{INGEST_TOKEN}'\n")
    headers = {"Authorization": f"Bearer {INGEST_TOKEN}"}
    wait_until(
        lambda: {cluster.send_request("GET", "/v1/areas", index, headers).status_code for index in (0, 1)} == {403},
        "the token is loaded",
    )
    stream = cluster.exchange_json("GET", "/v1/topology/latest")["streams"][0]
    urls = cluster.read_cluster_file()["gateways"]
    with gridse.Client([*urls, urls[0]], INGEST_TOKEN, period_ms=1000, timeout_s=TIMEOUT_S) as client:
        assert client.send_frame(client.wait_for_next_snapshot(), {}, stream) in ("received", "late")


@pytest.fixture
def revised_cluster(start_cluster, network_file, run_gridse, tmp_path):
    """A cluster with an estimate of each of two models, and the ID of the bus that the second one lacks."""
    cluster = start_cluster(*SHORT_PERIOD)
    removed_id = write_revision(network_file, tmp_path / "revision.json")
    with cluster.start_replay():
        cluster.wait_for_first_estimate()
        run_gridse("model", "activate", "--cluster", cluster.cluster_file, tmp_path / "revision.json")
        path = f"/v1/estimates/latest?bus={ADDED_BUS_ID}"
        wait_until(lambda: cluster.send_request("GET", path).ok, "an estimate has the new model")
    return cluster, removed_id


@pytest.mark.parametrize("uses_command", [False, True])
def test_rollback_undoes_an_activation_that_was_repeated(revised_cluster, run_gridse, tmp_path, uses_command):
    cluster, _ = revised_cluster
    run_gridse("model", "activate", "--cluster", cluster.cluster_file, tmp_path / "revision.json")
    with gridse.Client.from_cluster_file(cluster.cluster_file, timeout_s=TIMEOUT_S) as client:
        if uses_command:
            run_gridse("model", "rollback", "--cluster", cluster.cluster_file)
        else:
            client.roll_back_model()
        models = client.list_models()
    assert models[0].model_sha256 == models[-1].model_sha256


def test_model_version_may_be_a_numpy_integer(revised_cluster):
    cluster, _ = revised_cluster
    with gridse.Client.from_cluster_file(cluster.cluster_file, timeout_s=TIMEOUT_S) as client:
        assert client.compare_model(np.int64(1)) == client.compare_model(1)


def test_history_of_a_removed_bus_is_absent(revised_cluster):
    cluster, removed_id = revised_cluster
    snapshot_id = cluster.exchange_json("GET", "/v1/estimates/latest")["snapshot_id"]
    query = f"history?from={snapshot_id}&to={snapshot_id}"
    assert cluster.exchange_json("GET", f"/v1/buses/{removed_id}/{query}")["history"]["status"] == ["absent"]
    assert cluster.send_request("GET", f"/v1/buses/{ADDED_BUS_ID + 1}/{query}").status_code == 404


def test_export_has_each_bus_in_the_snapshots_whose_model_has_it(revised_cluster, run_gridse):
    cluster, removed_id = revised_cluster
    command = ("export", "--cluster", cluster.cluster_file, "--from=0", "--output=-", "--bus")
    rows = pd.read_csv(io.StringIO(run_gridse(*command, f"{removed_id},{ADDED_BUS_ID}").stdout)).dropna(subset="id")
    model_version = cluster.exchange_json("GET", "/v1/topology/latest")["model_version"]
    assert set(zip(rows.id, rows.topology_version >= model_version, strict=True)) == {
        (removed_id, False),
        (ADDED_BUS_ID, True),
    }
    assert rows.snapshot_id.is_unique
    result = run_gridse(*command, f"{removed_id},{ADDED_BUS_ID + 1}", check=False)
    assert (result.returncode, f"bus {ADDED_BUS_ID + 1} does not exist" in result.stderr) == (1, True)


def test_repeated_rollback_after_a_lost_reply_does_not_undo_it(revised_cluster, monkeypatch):
    cluster, _ = revised_cluster
    send_request = Transport.send_request

    def lose_reply(transport, method, *arguments, **options):
        body = send_request(transport, method, *arguments, **options)
        if method == "POST":
            raise gridse.UnavailableError("the reply was lost")
        return body

    with gridse.Client.from_cluster_file(cluster.cluster_file, timeout_s=TIMEOUT_S) as client:
        revised, original = (model.model_sha256 for model in client.list_models())
        with monkeypatch.context() as patch:
            patch.setattr(Transport, "send_request", lose_reply)
            with pytest.raises(gridse.UnavailableError):
                client.roll_back_model()
        assert client.roll_back_model().model_sha256 == original
        assert [client.roll_back_model(request_id="undo").model_sha256 for _ in range(2)] == [revised] * 2
        assert [model.model_sha256 for model in client.list_models()] == [revised, original] * 2


def test_timeout_status_of_one_gateway_is_not_final(start_cluster, run_gridse, tmp_path):
    cluster = start_cluster(*SHORT_PERIOD)
    description, cluster_file = cluster.read_cluster_file(), tmp_path / "cluster.json"
    with run_proxy(cluster, lambda *_: 408) as url:
        cluster_file.write_text(json.dumps(description | {"gateways": [url, description["gateways"][1]]}))
        run_gridse("watch", "--cluster", cluster_file, "--snapshots=1")
        with gridse.Client.from_cluster_file(cluster_file, timeout_s=TIMEOUT_S) as client:
            assert len(client.list_models()) == 1


parametrize_rollbacks = pytest.mark.parametrize(
    ("command", "path", "key"),
    [("model", "/v1/models", "models"), ("calibration", "/v1/calibration/changes", "changes")],
)


@parametrize_rollbacks
def test_repeated_rollback_command_does_not_undo_it(revised_cluster, run_gridse, tmp_path, command, path, key):
    cluster, _ = revised_cluster
    cluster.exchange_json("POST", "/v1/calibration/rollback?request_id=first&to=1")
    cluster_file = tmp_path / "cluster.json"

    def roll_back(gateways):
        cluster_file.write_text(json.dumps(cluster.read_cluster_file() | {"gateways": gateways}))
        return_code = run_gridse(command, "rollback", "--cluster", cluster_file, check=False).returncode
        return return_code, len(cluster.exchange_json("GET", path)[key])

    count, gateways = len(cluster.exchange_json("GET", path)[key]), cluster.read_cluster_file()["gateways"]
    with run_proxy(cluster, lambda method, status: 503 if method == "POST" else status) as url:
        assert roll_back([url]) == (1, count + 1)
    assert roll_back(gateways) == (0, count + 1)
    assert roll_back(gateways) == (0, count + 2)


@parametrize_rollbacks
def test_third_rollback_command_does_not_undo_the_first(revised_cluster, run_gridse, tmp_path, command, path, key):
    cluster, _ = revised_cluster
    cluster.exchange_json("POST", "/v1/calibration/rollback?request_id=first&to=1")
    cluster_file, held_posts = tmp_path / "cluster.json", []
    count = len(cluster.exchange_json("GET", path)[key])
    with run_proxy(cluster, held_posts=held_posts) as url:
        cluster_file.write_text(json.dumps(cluster.read_cluster_file() | {"gateways": [url]}))
        for _ in range(2):
            assert run_gridse(command, "rollback", "--cluster", cluster_file, check=False).returncode == 1
    cluster.exchange_json("POST", held_posts[0])
    cluster_file.write_text(json.dumps(cluster.read_cluster_file()))
    run_gridse(command, "rollback", "--cluster", cluster_file)
    assert len(cluster.exchange_json("GET", path)[key]) == count + 1


def test_export_lists_a_range_of_only_skipped_snapshots(revised_cluster, run_gridse):
    cluster, _ = revised_cluster
    first_id = (int(time.time()) + 7) * 1000  # A frame is accepted up to 5 s early.
    cluster.exchange_json("GET", f"/v1/estimates/{first_id + 1000}?wait_ms=60000")
    options = (f"--from={first_id}", f"--to={first_id + 1000}", "--output=-")
    rows = pd.read_csv(io.StringIO(run_gridse("export", "--cluster", cluster.cluster_file, *options).stdout))
    assert (list(rows.snapshot_id), list(rows.status)) == ([first_id, first_id + 1000], ["skipped"] * 2)
    assert "u_pu" in rows
    command = "export", "--cluster", cluster.cluster_file, "--table=branches", "--from=0", *options[1:]
    rows = pd.read_csv(io.StringIO(run_gridse(*command).stdout))
    assert set(rows.status) == {"published", "skipped"}
    assert list(rows.status == "skipped") == list(rows.id.isna())


def test_integer_with_leading_zeros_is_decimal(run_gridse, tmp_path):
    def generate_network(seed):
        run_gridse("generate", *SMALL_PRESET, "--snapshots=0", f"--seed={seed}", "--output", tmp_path / seed)
        return (tmp_path / seed / "input.json").read_bytes()

    assert generate_network("010") == generate_network("10") != generate_network("8")


def test_watch_reports_an_outage_of_the_coordinators(start_cluster, gridse_binary, tmp_path):
    cluster = start_cluster(*SHORT_PERIOD)
    command, error_path = [gridse_binary, "watch", "--cluster", cluster.cluster_file], tmp_path / "errors"
    with error_path.open("w") as errors, subprocess.Popen(command, stdout=subprocess.PIPE, stderr=errors) as watch:
        try:
            assert watch.stdout.readline()
            for name in ("coordinator-0", "coordinator-1"):
                cluster.signal_node(name, signal.SIGSTOP)
            wait_until(lambda: "no coordinator" in error_path.read_text(), "the outage is reported")
        finally:
            watch.kill()


def test_watch_of_an_area_waits_for_an_unavailable_cluster(start_cluster, gridse_binary):
    cluster = start_cluster(*SHORT_PERIOD)
    cluster.stop_process()
    command = [gridse_binary, "watch", "--cluster", cluster.cluster_file, "--area=0", "--snapshots=1"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as watch:
        try:
            assert "retrying" in watch.stderr.readline()
            cluster.start_process()
            assert watch.wait(TIMEOUT_S) == 0
        finally:
            watch.kill()


def test_watch_reports_the_end_of_alarms_that_leave_the_list(start_cluster, gridse_binary, tmp_path):
    alarm_count = 250
    builder, network_path, output_path = NetworkBuilder(), tmp_path / "input.json", tmp_path / "output"
    nodes = [builder.add_node() for _ in range(alarm_count)]
    builder.add_source(nodes[0])
    for node in nodes[1:]:
        builder.add_line(nodes[0], node)
    sensor_ids = [builder.add_voltage_sensor(node) for node in nodes]
    write_dataset(network_path, builder.dataset)
    feeders = {str(node): [node] for node in nodes}
    network_path.write_text(json.dumps(json.loads(network_path.read_text()) | {"gridse": {"feeders": feeders}}))
    cluster = start_cluster(*SHORT_PERIOD, network=network_path)
    cluster.exchange_json("PUT", "/v1/alarms/settings", json={"delay_ms": 0})

    def count_active_after_frame(voltage):
        snapshot_id = (int(time.time()) + 1) * 1000
        data = {"sym_voltage_sensor": [{"id": sensor_id, "u_measured": voltage} for sensor_id in sensor_ids]}
        cluster.send_request("POST", f"/v1/snapshots/{snapshot_id}/streams/default", json={"data": data})
        cluster.exchange_json("GET", f"/v1/estimates/{snapshot_id}?wait_ms=30000")
        return list(dict(re.findall(r"ALARM (\d+) (\w+)", output_path.read_text())).values()).count("active")

    command = [gridse_binary, "watch", "--cluster", cluster.cluster_file]
    with output_path.open("w") as output, subprocess.Popen(command, stdout=output) as watch:
        try:
            wait_until(lambda: count_active_after_frame(18e3) == alarm_count, "every alarm is printed")
            wait_until(lambda: count_active_after_frame(20e3) == 0, "the end of every alarm is printed")
        finally:
            watch.kill()


def test_watch_prints_the_overload_of_a_tiny_rating(start_cluster, run_gridse, tmp_path):
    feeder = MeteredFeeder()
    feeder.elements[feeder.lines[0]]["i_n"] = 1e-307
    network_path, updates_path = tmp_path / "input.json", tmp_path / "updates.json"
    write_dataset(network_path, feeder.dataset)
    write_dataset(updates_path, [feeder.simulate_snapshot()], "update")
    cluster = start_cluster(*SHORT_PERIOD, network=network_path)
    cluster.exchange_json("PUT", "/v1/alarms/settings", json={"delay_ms": 0})
    access = ("--cluster", cluster.cluster_file)

    def has_overload_after_replay():
        run_gridse("replay", *access, network_path, "--updates", updates_path, "--snapshots=1")
        return any(alarm["kind"] == "overload" for alarm in cluster.exchange_json("GET", "/v1/alarms")["alarms"])

    wait_until(has_overload_after_replay, "the overload has an alarm")
    wait_until(lambda: "overload" in run_gridse("watch", *access, "--snapshots=1").stdout, "the alarm is printed")


def test_duplicate_root_key_is_refused(start_cluster, run_gridse, base_port, tmp_path):
    feeder = MeteredFeeder()
    network_path, duplicate_path, updates_path = (tmp_path / f"{name}.json" for name in ("input", "twice", "updates"))
    write_dataset(network_path, feeder.dataset)
    data = json.dumps(feeder.dataset)
    duplicate_path.write_text(f'{{"data": {data}, "gridse": {{}}, "gridse": {{"frequency_hz": 60}}}}')
    update = f'{{"data": {json.dumps(feeder.simulate_snapshot())}, "gridse": {{}}, "gridse": {{"held": []}}}}'
    updates_path.write_text(update)
    cluster = start_cluster(*SHORT_PERIOD, network=network_path)
    message = "gridse: duplicate key in the root object"
    creation = ("--network", duplicate_path, "--base-port", base_port)
    for arguments in [
        ("validate", duplicate_path),
        ("estimate", network_path, "--updates", updates_path, "--output", tmp_path / "output.json"),
        ("model", "activate", "--cluster", cluster.cluster_file, duplicate_path),
        ("init", "--retention=forever", "--hosts=a.invalid,b.invalid,c.invalid", *creation, "--output", tmp_path / "a"),
        # The invalid telemetry file ends the command if it has accepted the network.
        ("up", *creation, "--data-dir", tmp_path / "b", "--telemetry", network_path),
    ]:
        process = run_gridse(*arguments, check=False)
        assert process.returncode != 0, arguments
        assert message in process.stdout + process.stderr, arguments
    response = cluster.send_request("POST", f"/v1/snapshots/{int(time.time()) * 1000}/streams/default", data=update)
    assert (response.status_code, message in response.text) == (400, True)


def test_reading_of_the_largest_double_is_reported_and_exported(start_cluster, run_gridse, tmp_path):
    feeder = MeteredFeeder()
    write_dataset(tmp_path / "input.json", feeder.dataset)
    cluster = start_cluster(*SHORT_PERIOD, network=tmp_path / "input.json")
    update = feeder.simulate_snapshot()
    update["sym_power_sensor"][3]["p_measured"] = sys.float_info.max
    (stream,) = cluster.exchange_json("GET", "/v1/topology/latest")["streams"]

    def publish_update():
        snapshot_id = (int(time.time()) + 1) * 1000
        cluster.send_request("POST", f"/v1/snapshots/{snapshot_id}/streams/{stream}", json={"data": update})
        outcome = cluster.exchange_json("GET", f"/v1/estimates/{snapshot_id}/sensors?wait_ms=30000")
        return outcome.get("rejected") and outcome

    outcome = wait_until(publish_update, "the reading is rejected")
    assert sys.float_info.max in [row["measured"] for row in outcome["rejected"]]
    case = tmp_path / "case"
    run_gridse("export", "--cluster", cluster.cluster_file, "--snapshot", outcome["snapshot_id"], "--output", case)
    run_gridse("estimate", case / "input.json", "--updates", case / "updates.json", "--output", case / "output.json")


def test_replay_undoes_the_states_that_an_activation_has_retained(start_cluster, run_gridse, tmp_path):
    feeder = MeteredFeeder()
    tie_id = feeder.add_line(feeder.nodes[1], feeder.nodes[11], to_status=0)
    write_dataset(tmp_path / "old.json", feeder.dataset)
    feeder.elements[tie_id]["to_status"] = 1
    feeder.elements[feeder.lines[5]]["to_status"] = 0
    write_dataset(tmp_path / "new.json", feeder.dataset)
    (tmp_path / "updates.json").write_text(json.dumps({"data": [feeder.simulate_snapshot()]}))
    cluster = start_cluster(*SHORT_PERIOD, network=tmp_path / "old.json")
    access = ("--cluster", cluster.cluster_file)
    run_gridse("model", "activate", *access, tmp_path / "new.json")
    run_gridse("replay", *access, tmp_path / "new.json", "--updates", tmp_path / "updates.json", "--snapshots", 3)
    network = cluster.exchange_json("GET", "/v1/topology/latest/network")
    column = network["attributes"]["line"].index("to_status")
    assert [row[0] for row in network["data"]["line"] if not row[column]] == [feeder.lines[5]]


@pytest.mark.parametrize(
    ("options", "padding_size"),
    [
        ((), 0),
        (("--part=0/1",), 0),
        ((), 256 << 20),
    ],
    ids=["whole", "part", "large_file"],
)
def test_replay_of_a_preset_undoes_a_retained_open_point(
    start_cluster, run_gridse, network_file, tmp_path, options, padding_size
):
    def list_open_line_ids(document):
        lines = parse_scenarios(document)[0]["line"]
        return {line["id"] for line in lines if not (line["from_status"] and line["to_status"])}

    document = json.loads(network_file.read_text())
    expected_ids, columns = list_open_line_ids(document), document["attributes"]["line"]
    for line in document["data"]["line"]:
        line[columns.index("from_status")] = line[columns.index("to_status")] = 1
    (tmp_path / "old.json").write_text(json.dumps(document))
    (tmp_path / "new.json").write_text(network_file.read_text() + " " * padding_size)
    cluster = start_cluster(network=tmp_path / "old.json")
    access = ("--cluster", cluster.cluster_file)
    run_gridse("model", "activate", *access, tmp_path / "new.json")
    (tmp_path / "new.json").unlink()
    run_gridse("replay", *access, *SMALL_PRESET, "--snapshots=1", *options)
    changes = cluster.exchange_json("GET", "/v1/topology/changes?after=0")["changes"]
    opened_ids = {line["id"] for change in changes for line in change["update"].get("line", [])}
    assert opened_ids == expected_ids


def test_commands_fail_if_standard_output_is_full(start_cluster, gridse_binary, network_file):
    cluster = start_cluster(*SHORT_PERIOD)
    with cluster.start_replay():
        cluster.wait_for_first_estimate()
    estimate = cluster.exchange_json("GET", "/v1/estimates/latest")
    access = ("--cluster", cluster.cluster_file)
    selection = (f"--from={estimate['snapshot_id']}", f"--bus={estimate['buses']['id'][0]}", "--output=-")
    for arguments in [("export", *access, *selection), ("watch", *access, "--snapshots=1"), ("validate", network_file)]:
        with Path("/dev/full").open("w") as output:
            result = subprocess.run([gridse_binary, *arguments], stdout=output, stderr=subprocess.PIPE, text=True)
        assert (result.returncode, "No space left on device" in result.stderr) == (1, True), arguments


def test_replay_encodes_stream_names(start_cluster, gridse_binary, tmp_path):
    feeder = MeteredFeeder()
    network_path, updates_path = tmp_path / "input.json", tmp_path / "updates.json"
    write_dataset(network_path, feeder.dataset)
    write_dataset(updates_path, [feeder.simulate_snapshot()], "update")
    names = ["North substation", "a#b", "c?d", "50%", "Søndre", "a+b"]
    streams = {name: [sensor] for name, sensor in zip(names, feeder.line_sensors, strict=False)}
    network_path.write_text(json.dumps(json.loads(network_path.read_text()) | {"gridse": {"streams": streams}}))
    cluster = start_cluster(*SHORT_PERIOD, network=network_path)
    command = [gridse_binary, "replay", network_path, "--updates", updates_path, "--cluster", cluster.cluster_file]
    with subprocess.Popen([*command, "--snapshots=1000"]) as replay:
        try:
            cluster.wait_for_first_estimate()
            wait_until(
                lambda: not cluster.exchange_json("GET", "/v1/estimates/latest")["missing_streams"],
                "every stream delivers",
            )
        finally:
            replay.kill()
