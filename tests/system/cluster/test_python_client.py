"""The package clients/python against a cluster."""

import contextlib
import itertools
import json
import signal
import struct

import gridse
import numpy as np
import pandas as pd
import pytest
from gridse.frames import encode_frame
from power_grid_model import ComponentType, initialize_array

from gridse_check.reference.dataset import read_dataset, write_dataset

from .harness import TIMEOUT_S, wait_until

PERIOD_MS = 1000
TERMINAL = {"measured_object": 3, "measured_terminal_type": 0}
CURRENT_SENSOR = {**TERMINAL, "angle_measurement_type": 0, "i_sigma": 1, "i_angle_sigma": 0.1}
ELEMENTS = {
    "node": [{"id": 1, "u_rated": 1e4}, {"id": 2, "u_rated": 1e4}],
    "line": [
        {"id": 3, "from_node": 1, "to_node": 2, "from_status": 1, "to_status": 1}
        | {"r1": 0.1, "x1": 0.1, "c1": 0, "tan1": 0, "i_n": 100}
    ],
    "source": [{"id": 4, "node": 1, "status": 1, "u_ref": 1}],
    "sym_load": [{"id": 5, "node": 2, "status": 1, "type": 0}],
    "sym_voltage_sensor": [{"id": 6, "measured_object": 1, "u_sigma": 10}],
    # The prior of an appliance without a reading would move the estimate off the consistent readings.
    "asym_power_sensor": [
        {"id": 7, "measured_object": 4, "measured_terminal_type": 2, "power_sigma": 1e4},
        {"id": 10, "measured_object": 5, "measured_terminal_type": 4, "power_sigma": 1e4},
    ],
    "sym_current_sensor": [{"id": 8, **CURRENT_SENSOR}],
}


def make_frame(u_pu=1.0, loading=0.5):
    """Return consistent readings, in each of the three forms of a sensor table."""
    power = initialize_array("update", "asym_power_sensor", 2)
    phase_losses = np.array([[0], [0.1 * (100 * loading) ** 2]])  # before each sensor, in both W and var
    power["id"], power["q_measured"] = [7, 10], -phase_losses
    power["p_measured"] = u_pu * loading * 1e6 / np.sqrt(3) - phase_losses
    return {
        "sym_voltage_sensor": pd.DataFrame({"id": [6], "u_measured": [u_pu * 1e4]}),
        ComponentType.asym_power_sensor: power,
        "sym_current_sensor": {"id": [8], "i_sigma": [2], "i_measured": [100 * loading], "i_angle_measured": [0]},
    }


def publish_frame(client, frame, **labels):
    def attempt_publication():
        snapshot_id = client.wait_for_next_snapshot()
        client.send_frame(snapshot_id, frame, **labels)
        outcome = client.get_outcome(snapshot_id, wait_s=30)
        return outcome if isinstance(outcome, gridse.Estimate) and (outcome.zones.status == "fresh").all() else None

    return wait_until(attempt_publication, "a frame is published")


def estimate_unrounded_loading(run_gridse, cluster, snapshot_id, directory):
    """Return the line's loading from the readings that the cluster stored."""
    case_directory, output_file = directory / "case", directory / "output.json"
    run_gridse("export", "--cluster", cluster.cluster_file, "--snapshot", snapshot_id, "--output", case_directory)
    run_gridse("estimate", case_directory / "input.json", "--converge", "--output", output_file)
    return read_dataset(output_file)["line"][0]["loading"]


@pytest.fixture
def cluster(start_cluster, tmp_path):
    network_file = tmp_path / "network.json"
    dataset = {"version": "1.0", "type": "input", "is_batch": False, "attributes": {}, "data": ELEMENTS}
    network_file.write_text(json.dumps(dataset))
    return start_cluster("--period-ms", PERIOD_MS, "--workers", 2, network=network_file)


@pytest.fixture
def client(cluster):
    with gridse.Client.from_cluster_file(cluster.cluster_file, timeout_s=TIMEOUT_S) as client:
        yield client


def test_results_equal_the_json_responses(cluster, client, run_gridse, tmp_path):
    estimate = publish_frame(client, make_frame(1.02))
    expected = cluster.read_estimate(estimate.snapshot_id).json()
    assert estimate.buses.reset_index().astype(object).replace({np.nan: None}).to_dict("list") == expected["buses"]
    assert estimate.buses.u_pu[1] == pytest.approx(1.02)
    assert list(client.get_latest_estimate(bus=np.array([2])).buses.index) == [2]
    branches = client.get_latest_estimate("flows").tables["branches"]
    expected_branches = cluster.send_request("GET", "/v1/estimates/latest/flows").json()["branches"]
    assert list(branches.loading) == expected_branches["loading"]
    # A flow is rounded to 1/256 of its standard deviation, which is 0.008 here.
    assert branches.loading[3] == pytest.approx(0.5, abs=0.008 / 512)
    assert estimate_unrounded_loading(run_gridse, cluster, estimate.snapshot_id, tmp_path) == pytest.approx(0.5)
    assert list(client.get_latest_estimate("inputs").tables["readings"].index) == [6, 7, 7, 8, 8, 10, 10]
    assert client.get_latest_estimate("sensors").tables["rejected"].empty
    assert client.get_latest_estimate("states").tables["rejected_states"].empty
    history = client.get_history(2, estimate.snapshot_id, estimate.snapshot_id)
    assert history.u_pu.to_dict() == {pd.Timestamp(estimate.snapshot_id, unit="ms", tz="UTC"): estimate.buses.u_pu[2]}

    update = {"line": [{"id": np.int32(3), "to_status": 0}]}
    change = client.change_topology(update)
    assert client.change_topology(update, request_id=change.request_id, model_version=1) == change
    with pytest.raises(gridse.RequestError, match="model_version"):
        client.change_topology(update, model_version=2)
    with pytest.raises(gridse.RequestError, match="model_version"):
        client.send_frame(estimate.snapshot_id, make_frame(1.02), model_version=0)
    assert client.get_topology()["topology_version"] >= change.topology_version > estimate.topology_version
    assert cluster.count_requested_changes(client.get_topology()["topology_version"]) == 1
    assert client.get_network(1) != client.get_network()
    assert client.get_status()["topology_version"] >= change.topology_version
    with pytest.raises(gridse.NotFoundError, match="bus 99 does not exist"):
        client.get_latest_estimate(bus=99)
    with pytest.raises(gridse.RequestError, match="a/b"):
        client.send_frame(estimate.snapshot_id, make_frame(), stream="a/b")


@contextlib.contextmanager
def pause_gateways(cluster, *indices):
    for index in indices:
        cluster.signal_node(f"gateway-{index}", signal.SIGSTOP)
    yield
    for index in indices:
        cluster.kill_node(f"gateway-{index}")
    cluster.wait_until_ready()


def test_gateway_failures_lose_no_outcome_and_no_alarm(cluster, client):
    settings = client.set_alarm_settings({"delay_ms": 0})
    subscription = client.subscribe()
    with pause_gateways(cluster, 0):
        overloaded = publish_frame(client, make_frame(loading=1.2))
        (alarm,) = wait_until(lambda: client.get_alarms().alarms, "the alarm is raised")
        assert (alarm.kind, alarm.element_id, alarm.raised_snapshot_id) == ("overload", 3, overloaded.snapshot_id)
        client.acknowledge_alarm(alarm.id)
    with pause_gateways(cluster, 1):
        recovered = publish_frame(client, make_frame())
        wait_until(lambda: client.get_alarms().evaluated_snapshot_id >= recovered.snapshot_id, "the alarms are current")
        (alarm,) = client.get_alarms().alarms
        assert (alarm.acknowledged_by, alarm.cleared_snapshot_id) == ("admin", recovered.snapshot_id)
        assert client.get_alarm_settings() == settings

        expected_ids = range(subscription.last_snapshot_id + PERIOD_MS, recovered.snapshot_id + 1, PERIOD_MS)
        outcomes = [next(subscription)]
        outcomes += itertools.islice(client.subscribe(after=subscription.last_snapshot_id), len(expected_ids) - 1)
        assert isinstance(next(client.subscribe()), gridse.Skip)
    assert [outcome.snapshot_id for outcome in outcomes] == list(expected_ids)
    published_ids = {outcome.snapshot_id for outcome in outcomes if isinstance(outcome, gridse.Estimate)}
    assert published_ids >= {overloaded.snapshot_id, recovered.snapshot_id}


def test_tokens_rotate_without_a_restart(cluster, client):
    config_file = cluster.directory / "cluster.toml"
    config = config_file.read_text()
    process_ids = cluster.get_pids()

    def write_config(text, **roles_by_secret):
        for secret, role in roles_by_secret.items():
            text += f"\n[[access_token]]\nname = 'desk-1'\nrole = '{role}'\nsecret = '{secret}'\n"
        config_file.with_suffix(".new").write_text(text)
        config_file.with_suffix(".new").replace(config_file)

    def wait_for_status(secret, status):
        headers = {"Authorization": f"Bearer {secret}"}
        wait_until(
            lambda: all(
                cluster.send_request("GET", "/v1/alarms", index, headers).status_code == status for index in (0, 1)
            ),
            f"both gateways answer {status}",
        )
        return gridse.Client.from_cluster_file(cluster.cluster_file, token=secret)

    update = {"line": [{"id": 3, "to_status": 0}]}
    write_config(config, first_secret_of_desk="viewer")
    with pytest.raises(gridse.RequestError, match="requires the role operator"):
        wait_for_status("first_secret_of_desk", 200).change_topology(update)
    events = cluster.send_request("GET", "/v1/events", stream=True)

    write_config("invalid")
    log_file = cluster.directory / "logs/gateway-0.log"
    wait_until(lambda: "keeping the current access tokens" in log_file.read_text(), "the invalid file is reported")
    wait_for_status("first_secret_of_desk", 200)

    admin_secret = "new_secret_of_admin"
    write_config(config.replace(cluster.read_cluster_file()["token"], admin_secret), second_secret_of_desk="operator")
    assert wait_for_status("second_secret_of_desk", 200).change_topology(update).author == "desk-1"
    wait_for_status("first_secret_of_desk", 401)
    with pytest.raises(gridse.RequestError, match="not valid"):
        client.get_alarms()
    assert "the bearer token is not valid" in events.text
    wait_until(lambda: cluster.read_cluster_file()["token"] == admin_secret, "cluster.json has the new token")
    assert cluster.get_pids() == process_ids


def test_unreachable_gateways_are_named(base_port):
    urls = [f"http://127.0.0.1:{base_port + index}" for index in range(3)]
    with pytest.raises(gridse.UnavailableError) as error:
        gridse.Client(urls, "token", timeout_s=2).get_latest_estimate()
    assert all(url in str(error.value) for url in urls)


@pytest.mark.parametrize(
    ("frame", "message"),
    [
        ({"line": {"id": [1]}}, "unknown component 'line'"),
        ({"sym_voltage_sensor": {"u_measured": [1]}}, "expected the column 'id'"),
        ({"sym_voltage_sensor": {"id": [1], "voltage": [1]}}, "'voltage'"),
        ({"sym_voltage_sensor": {"id": [2**32 + 6]}}, "32-bit integers"),
        ({"asym_voltage_sensor": {"id": [1], "u_measured": [1]}}, r"u_measured: expected the shape \(1, 3\)"),
    ],
)
def test_malformed_frame_is_refused(frame, message):
    with pytest.raises(ValueError, match=message):
        gridse.encode_frame(frame)


def test_readings_are_labelled_as_held_or_pseudo(client):
    estimate = publish_frame(client, make_frame(), held={8}, pseudo=np.array([7]))
    readings = client.get_outcome(estimate.snapshot_id, "inputs").tables["readings"]
    assert readings.origin.to_dict() == {6: "measured", 7: "pseudo", 8: "held", 10: "measured"}
    with pytest.raises(ValueError, match=r"\[7\] are in both"):
        client.send_frame(estimate.snapshot_id, make_frame(), held=[6, 7], pseudo=[7])
    with pytest.raises(ValueError, match=r"\[9\] are not in the frame"):
        client.send_frame(estimate.snapshot_id, make_frame(), held=[6, 9])


def test_table_with_several_origins_becomes_one_block_for_each():
    frame = encode_frame({"sym_voltage_sensor": {"id": [1, 2, 3], "u_measured": [10, 20, 30]}}, pseudo=[2])
    measured_block = struct.pack("<HHII2i2d", 0, 0, 2, 1, 1, 3, 10, 30)
    pseudo_block = struct.pack("<HHIIid", 0, 2, 1, 1, 2, 20)
    assert frame == struct.pack("<4sII", b"GSEF", 1, 2) + measured_block + pseudo_block


def test_bus_of_a_rated_load_without_a_reading_is_inferred(start_cluster, tmp_path):
    rated_load = ELEMENTS["sym_load"][0] | {"p_specified": 1e5, "q_specified": 2e4}
    write_dataset(tmp_path / "network.json", ELEMENTS | {"sym_load": [rated_load]})
    cluster = start_cluster("--period-ms", PERIOD_MS, "--workers", 2, network=tmp_path / "network.json")
    with gridse.Client.from_cluster_file(cluster.cluster_file, timeout_s=TIMEOUT_S) as client:
        buses = publish_frame(client, {"sym_voltage_sensor": {"id": [6], "u_measured": [1e4]}}).buses
    assert buses.status.to_dict() == {1: "estimated", 2: "inferred"}
    assert buses.u_pu[2] == pytest.approx(1, abs=1e-3)
