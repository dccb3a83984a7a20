"""Checks what `gridse replay` sends and reports, against mock gateways."""

import json
import subprocess

import numpy as np
import pytest
from power_grid_model.utils import json_deserialize, json_deserialize_from_file

from mock_gateway import TOKEN, MockCluster, MockGateway

GENERATOR_ARGUMENTS = ["--preset", "cuvara", "--scale", "0.005", "--switch-every", "1"]
SNAPSHOT_COUNT = 4
PERIOD_MS = 500


@pytest.fixture(scope="module")
def dataset(run_gridse, tmp_path_factory):
    directory = tmp_path_factory.mktemp("dataset")
    run_gridse("generate", *GENERATOR_ARGUMENTS, "--snapshots", SNAPSHOT_COUNT, "--output", directory)
    return directory


@pytest.fixture
def mock_cluster(dataset):
    cluster = MockCluster(json_deserialize_from_file(dataset / "input.json")["node"]["id"].tolist())
    cluster.estimate_delay_s = 0.5  # the replayer exits on the last estimate, so that must follow the frames
    return cluster


@pytest.fixture
def gateways(mock_cluster):
    servers = [MockGateway(mock_cluster) for _ in range(3)]
    yield servers
    for server in servers:
        server.shutdown()
        server.server_close()


@pytest.fixture
def replay_command(gateways, tmp_path):
    cluster = {"gateways": [gateway.url for gateway in gateways], "token": TOKEN, "period_ms": PERIOD_MS}
    (tmp_path / "cluster.json").write_text(json.dumps(cluster))
    paths = ["--cluster", tmp_path / "cluster.json", "--summary", tmp_path / "summary.json"]
    return ["replay", *paths, "--estimates", "json", "--deadline-ms", "30000"]


@pytest.fixture
def run_replay(run_gridse, replay_command, tmp_path):
    def run_to_summary(*arguments):
        run_gridse(*replay_command, *(arguments or [*GENERATOR_ARGUMENTS, "--snapshots", SNAPSHOT_COUNT]))
        return json.loads((tmp_path / "summary.json").read_text())

    return run_to_summary


def get_snapshot_ids(gateway):
    return sorted({snapshot_id for snapshot_id, _ in gateway.frames})


def test_files_reach_two_gateways_and_errors_are_measured(run_replay, gateways, dataset):
    files = [dataset / "input.json", "--updates", dataset / "updates.json", "--truth", dataset / "truth.json"]
    summary = run_replay(*files, "--frames", "json")
    assert gateways[0].frames == gateways[1].frames
    assert not gateways[2].frames

    updates = json_deserialize_from_file(dataset / "updates.json")["sym_voltage_sensor"]
    for snapshot_id, expected in zip(get_snapshot_ids(gateways[0]), updates, strict=True):
        frames = [json_deserialize(body) for key, body in gateways[0].frames.items() if key[0] == snapshot_id]
        sent = {row["id"]: row["u_measured"] for frame in frames for row in frame.get("sym_voltage_sensor", [])}
        assert sent == {row["id"]: row["u_measured"] for row in expected}

    truth = json_deserialize_from_file(dataset / "truth.json")["node"]["u_pu"]
    assert summary["hit_count"] == SNAPSHOT_COUNT
    assert summary["rms_error_pu"] == pytest.approx(np.sqrt(np.mean((truth - 1) ** 2)))


def test_harsh_frames_are_labelled_and_equal_from_files_and_from_the_preset(run_gridse, run_replay, gateways, tmp_path):
    def replay_frames(*arguments):
        gateways[0].frames.clear()
        run_replay(*arguments, "--snapshots", 1, "--frames", "json")
        frames = {stream: json.loads(body) for (_, stream), body in gateways[0].frames.items()}
        return {
            stream: (frame.get("gridse"), {component: sorted(rows) for component, rows in frame["data"].items()})
            for stream, frame in frames.items()
        }

    run_gridse("generate", *GENERATOR_ARGUMENTS, "--conditions=harsh", "--output", tmp_path)
    frames = replay_frames(*GENERATOR_ARGUMENTS, "--conditions=harsh")
    assert frames == replay_frames(tmp_path / "input.json", "--updates", tmp_path / "updates.json")
    labels, _ = frames["Almora-F01-meters"]
    assert labels["held"]
    assert labels["pseudo"]


def test_streams_are_delayed_or_dead_by_pattern(run_replay, mock_cluster, gateways, dataset):
    mock_cluster.estimate_delay_s = 1.5
    timing = ["--stream-delay-ms", "*-meters=200", "--stream-delay-ms", "*=100", "--dead-streams", "Almora-F02-*"]
    run_replay(*GENERATOR_ARGUMENTS, "--snapshots", 1, *timing)
    delays_ms = gateways[0].frame_delays_ms
    streams = json.loads((dataset / "input.json").read_text())["gridse"]["streams"]
    assert streams.keys() - delays_ms.keys() == {"Almora-F02-meters"}
    assert all(delay_ms > (299 if stream.endswith("-meters") else 99) for stream, delay_ms in delays_ms.items())


def test_streams_without_a_frame_are_declared_as_failed(run_replay, mock_cluster, gateways, dataset):
    mock_cluster.estimate_delay_s = 0.5
    failures = ["--dead-streams", "Almora-F02-*", "--stream-dropout", 0.5, "--declare-failed-streams"]
    run_replay(*GENERATOR_ARGUMENTS, "--snapshots", 1, *failures)
    streams = json.loads((dataset / "input.json").read_text())["gridse"]["streams"]
    unsent_streams = streams.keys() - gateways[0].frame_delays_ms.keys()
    assert {"Almora-F02-meters"} < unsent_streams < streams.keys()
    assert gateways[0].batches == ["".join(f"- {stream}\n" for stream in sorted(unsent_streams)).encode()]


@pytest.mark.parametrize(("dead_pattern", "hit_count"), [("Belvara-*", 1), ("Belvara-*-meters", 0)])
def test_withheld_zone_is_a_miss_unless_none_of_its_readings_was_sent(
    run_replay, mock_cluster, dataset, dead_pattern, hit_count
):
    names = json.loads((dataset / "input.json").read_text())["gridse"]["names"]
    zone_ids = [int(names[str(bus_id)].startswith("Belvara")) for bus_id in mock_cluster.bus_ids]
    columns = {key: [None if zone_id else 1 for zone_id in zone_ids] for key in ("u_pu", "u_angle", "u_sigma_pu")}
    columns["status"] = ["unobservable" if zone_id else "estimated" for zone_id in zone_ids]
    mock_cluster.estimate_overrides = {"buses": {"id": mock_cluster.bus_ids, "zone_id": zone_ids, **columns}}
    summary = run_replay(*GENERATOR_ARGUMENTS, "--snapshots", 1, "--dead-streams", dead_pattern)
    assert summary["withheld_bus_count"] == sum(zone_ids) > 0
    assert (summary["hit_count"], summary["unmeasured_bus_count"] == sum(zone_ids)) == (hit_count, hit_count)


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_no_bus_that_the_estimator_determines_is_excused(run_gridse, run_replay, mock_cluster, tmp_path, seed):
    arguments = ["--preset", "cuvara", "--scale", "0.02", "--seed", seed, "--meshing", "dense", "--snapshots", 1]
    run_gridse("generate", *arguments, "--sensor-dropout", 0.7, "--output", tmp_path)
    files = [tmp_path / "input.json", "--updates", tmp_path / "updates.json"]
    run_gridse("estimate", *files, "--output", tmp_path / "output.json")
    nodes = json.loads((tmp_path / "output.json").read_text())["data"][0]["node"]
    is_determined = np.array([node["status"] in ("estimated", "magnitude_only") for node in nodes])

    def count_excused_buses(is_withheld):
        values = [None if flag else 1 for flag in is_withheld]
        buses = {"id": [node["id"] for node in nodes], "zone_id": [0] * len(nodes), "status": ["inferred"] * len(nodes)}
        mock_cluster.estimate_overrides = {"buses": buses | dict.fromkeys(("u_pu", "u_angle", "u_sigma_pu"), values)}
        return run_replay(*files, "--snapshots", 1)["unmeasured_bus_count"]

    assert count_excused_buses(is_determined) == 0 < sum(is_determined)
    assert count_excused_buses(~is_determined) > sum(~is_determined) / 2


@pytest.mark.parametrize(("status", "angle"), [("inferred", 0), ("magnitude_only", None)])
@pytest.mark.parametrize(("dropout_fraction", "hit_count"), [(0, 0), (0.1, 1)])
def test_undetermined_bus_is_a_miss_if_every_reading_was_sent(
    run_replay, mock_cluster, status, angle, dropout_fraction, hit_count
):
    row = {"zone_id": 1, "status": status, "u_pu": 1, "u_angle": angle, "u_sigma_pu": 0.01}
    columns = {key: [value] * len(mock_cluster.bus_ids) for key, value in row.items()}
    mock_cluster.estimate_overrides = {"buses": {"id": mock_cluster.bus_ids, **columns}}
    summary = run_replay(*GENERATOR_ARGUMENTS, "--snapshots", 1, "--sensor-dropout", dropout_fraction)
    assert (summary["hit_count"], summary["withheld_bus_count"]) == (hit_count, 0 if hit_count else 200)


@pytest.mark.parametrize(
    ("option", "value"),
    [("--dead-streams", "*-metres"), ("--stream-delay-ms", "*-metres=5"), ("--stream-jitter-ms", "*-metres=5")],
)
def test_pattern_without_a_matching_stream_is_an_error(run_gridse, replay_command, option, value):
    process = run_gridse(*replay_command, *GENERATOR_ARGUMENTS, "--snapshots", 1, option, value, check=False)
    assert process.returncode == 2
    assert f"{option}: the pattern '*-metres' matches no stream" in process.stderr


@pytest.mark.parametrize(
    ("stream", "option", "hit_count"),
    [
        ("Almora-rtu", "--frames=binary", 0),
        ("Almora-rtu", "--allow-unobservable", 0),
        ("Almora-rtu", "--stream-delay-ms=Almora-rtu=200", 0),
        ("Almora-rtu", "--stream-delay-ms=Almora-rtu=300", 1),  # after the input cutoff
        ("Almora-rtu", "--dead-streams=Almora-rtu", 1),
        ("Almora-pmu", "--frames=binary", 1),  # The conditions omit all of its readings.
    ],
)
def test_missing_stream_is_a_miss_if_its_frame_was_sent_in_time(run_replay, mock_cluster, stream, option, hit_count):
    mock_cluster.estimate_overrides = {"missing_streams": [stream]}
    summary = run_replay(*GENERATOR_ARGUMENTS, "--snapshots=1", "--conditions=field", option)
    assert (summary["hit_count"], summary["lost_frame_snapshot_count"]) == (hit_count, 1 - hit_count)


def test_slow_estimates_do_not_reduce_the_load(run_replay, mock_cluster, gateways):
    mock_cluster.estimate_delay_s = 3 * PERIOD_MS / 1000
    summary = run_replay()
    assert list(np.diff(get_snapshot_ids(gateways[0]))) == [PERIOD_MS] * (SNAPSHOT_COUNT - 1)
    assert summary["wait_p50_ms"] >= 3 * PERIOD_MS


def test_stalled_and_stopped_gateways_are_replaced(run_replay, mock_cluster, gateways):
    gateways[0].response_delay_s = 600
    gateways[1].shutdown()
    gateways[1].server_close()
    assert run_replay()["hit_count"] == SNAPSHOT_COUNT
    assert len(get_snapshot_ids(gateways[2])) == SNAPSHOT_COUNT
    assert len(mock_cluster.changes_by_request_id) == SNAPSHOT_COUNT - 1


def test_second_replay_first_restores_the_initial_topology(run_replay, mock_cluster, dataset):
    run_replay()
    run_replay(*GENERATOR_ARGUMENTS, "--snapshots", 1)
    assert len(mock_cluster.changes_by_request_id) == SNAPSHOT_COUNT
    final_states = {
        (component, element["id"]): element
        for change in mock_cluster.changes_by_request_id.values()
        for component, elements in change["update"].items()
        for element in elements
    }
    network = json_deserialize_from_file(dataset / "input.json")
    for (component, element_id), state in final_states.items():
        (initial,) = network[component][network[component]["id"] == element_id]
        assert state == {attribute: initial[attribute] for attribute in state}


def test_change_of_an_unknown_element_is_an_error_only_before_a_model_activation(
    run_gridse, replay_command, mock_cluster
):
    command = [*replay_command, *GENERATOR_ARGUMENTS, "--snapshots", 1]
    change = {"request_id": "open", "update": {"line": [{"id": 7, "to_status": 0}]}}
    activation = {"request_id": "model", "update": {}, "model_sha256": "0" * 64}
    for changes, exit_code in [([change], 2), ([activation, change], 0)]:
        mock_cluster.changes_by_request_id = {entry["request_id"]: entry for entry in changes}
        process = run_gridse(*command, check=False)
        assert process.returncode == exit_code
        assert "does not fit the replayed network" in process.stderr


@pytest.mark.parametrize(
    ("overrides", "counter"),
    [
        ({"status": "skipped", "reason": "no quorum"}, "skipped_count"),
        ({"zones": [{"id": 1, "status": "stale", "suspect": False}]}, "stale_zone_count"),
    ],
)
def test_degraded_outcome_is_a_miss(run_replay, mock_cluster, overrides, counter):
    mock_cluster.estimate_overrides = overrides
    summary = run_replay(*GENERATOR_ARGUMENTS, "--snapshots", 1)
    assert (summary["hit_rate"], summary[counter]) == (0, 1)


def test_sigterm_ends_an_unlimited_replay_with_the_summary(gridse_binary, replay_command):
    command = [gridse_binary, *replay_command, *GENERATOR_ARGUMENTS]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        first_line = process.stdout.readline()
        process.terminate()
        remainder = process.stdout.read()
    assert process.returncode == 0
    assert "200 buses" in first_line
    assert "hit rate: 100.00%" in remainder


@pytest.mark.parametrize(
    ("attribute", "value", "message"),
    [("frame_status", 400, "refused every frame"), ("is_available", False, "/readyz failed")],
)
def test_unusable_cluster_is_an_error(run_gridse, replay_command, gateways, attribute, value, message):
    for gateway in gateways:
        setattr(gateway, attribute, value)
    process = run_gridse(*replay_command, *GENERATOR_ARGUMENTS, "--startup-timeout-ms", 2000, check=False)
    assert process.returncode != 0
    assert message in process.stderr


@pytest.mark.parametrize(
    ("content", "message"),
    [("[", "JSON object"), ("{}", "gateways"), ('{"gateways": 3}', "gateways"), ('{"token": 1}', "token")],
)
def test_invalid_cluster_file_is_named(run_gridse, tmp_path, content, message):
    (tmp_path / "cluster.json").write_text(content)
    process = run_gridse("replay", "--cluster", tmp_path / "cluster.json", *GENERATOR_ARGUMENTS, check=False)
    assert process.returncode == 2
    assert "cluster.json" in process.stderr
    assert message in process.stderr
