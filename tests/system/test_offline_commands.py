"""`gridse estimate` and `gridse validate` on a four-node network: output shape, snapshot semantics and errors."""

import json
import math
import subprocess

import pytest

SOURCE_NODE, BUSBAR, MIDDLE_NODE, LEAF_NODE = 7, 2, 9, 4
TRANSFORMER, HEAD_LINE, LEAF_LINE = 10, 12, 11
VOLTAGE_SENSOR, MIDDLE_SENSOR, LEAF_SENSOR = 30, 31, 32
VOLTAGE_STEP_PU = 2**-18  # of a published magnitude with a sigma of 0.023 pu
READINGS = {
    "sym_voltage_sensor": [{"id": VOLTAGE_SENSOR, "u_measured": 10100}],
    "sym_power_sensor": [
        {"id": MIDDLE_SENSOR, "p_measured": 2e5, "q_measured": 5e4},
        {"id": LEAF_SENSOR, "p_measured": 1e5, "q_measured": 2e4},
    ],
}


def make_dataset(dataset_type, data):
    return {"version": "1.0", "type": dataset_type, "is_batch": isinstance(data, list), "attributes": {}, "data": data}


@pytest.fixture
def network():
    closed = {"from_status": 1, "to_status": 1}
    cable = closed | {"r1": 0.5, "x1": 0.4, "c1": 1e-7, "tan1": 0, "i_n": 200}
    transformer = closed | {"u1": 110e3, "u2": 10e3, "sn": 4e7, "uk": 0.1, "pk": 1e5, "i0": 0, "p0": 0}
    transformer |= {"winding_from": 1, "winding_to": 2, "clock": 5}
    transformer |= {"tap_side": 0, "tap_min": -9, "tap_max": 9, "tap_size": 1100}
    return {
        "node": [{"id": SOURCE_NODE, "u_rated": 110e3}]
        + [{"id": node, "u_rated": 10e3} for node in (BUSBAR, MIDDLE_NODE, LEAF_NODE)],
        "transformer": [transformer | {"id": TRANSFORMER, "from_node": SOURCE_NODE, "to_node": BUSBAR}],
        "line": [
            cable | {"id": HEAD_LINE, "from_node": BUSBAR, "to_node": MIDDLE_NODE},
            cable | {"id": LEAF_LINE, "from_node": MIDDLE_NODE, "to_node": LEAF_NODE},
        ],
        "source": [{"id": 20, "node": SOURCE_NODE, "status": 1}],
        "sym_load": [{"id": 21, "node": MIDDLE_NODE, "status": 1}, {"id": 22, "node": LEAF_NODE, "status": 1}],
        "sym_voltage_sensor": [READINGS["sym_voltage_sensor"][0] | {"measured_object": BUSBAR, "u_sigma": 10}],
        "sym_power_sensor": [
            reading | {"measured_object": load, "measured_terminal_type": 4, "power_sigma": 1e3}
            for load, reading in enumerate(READINGS["sym_power_sensor"], start=21)
        ],
    }


@pytest.fixture
def run_command(run_gridse, tmp_path, network):
    """Runs a subcommand on the `network` fixture, as the test has modified it."""

    def run_on_network(subcommand, *options, check=True):
        path = tmp_path / "network.json"
        path.write_text(json.dumps(make_dataset("input", network)))
        return run_gridse(subcommand, path, *options, check=check)

    return run_on_network


@pytest.fixture
def write_updates(tmp_path):
    def write_scenarios(scenarios):
        path = tmp_path / "updates.json"
        path.write_text(json.dumps(make_dataset("update", scenarios)))
        return f"--updates={path}"

    return write_scenarios


@pytest.fixture
def run_estimate(run_command, tmp_path):
    def run_and_read_output(*options):
        run_command("estimate", *options, "--output", tmp_path / "output.json")
        return json.loads((tmp_path / "output.json").read_text())

    return run_and_read_output


def get_values(scenario, component, attribute):
    return [element[attribute] for element in scenario[component]]


def get_voltage_sensor_sigma(output):
    """Returns its u_sigma in V, widened by the instrument tolerance that the estimate used."""
    return math.hypot(10, 1e4 * output["gridse"]["snapshots"][0]["tolerances"]["instrument"])


def test_output_has_every_element_in_input_order(network, run_estimate):
    output = run_estimate("--zone-size", 1, "--threads", 2)
    assert (output["type"], output["is_batch"]) == ("sym_output", False)
    data = output["data"]
    assert data.keys() == network.keys()
    for component in network:
        assert get_values(data, component, "id") == get_values(network, component, "id")
    assert get_values(data, "node", "status") == ["estimated"] * 4
    assert data["node"][1]["u"] == pytest.approx(10100, abs=0.1)
    assert data["node"][1]["u_angle"] == pytest.approx(-5 * math.pi / 6, abs=0.01)
    # 4.5 sigma cover a fault of the only voltage sensor, which reads 0.01 pu above the nominal voltage.
    # A sag that it could hide doubles them.
    assert data["node"][1]["u_sigma_pu"] == pytest.approx(2 * math.hypot(0.05, 0.01) / 4.5, rel=1e-2)
    assert data["line"][1]["p_to"] == pytest.approx(-1e5, rel=1e-3)
    assert get_values(data, "sym_power_sensor", "rejected") == [False, False]

    (snapshot,) = output["gridse"]["snapshots"]
    assert len(output["gridse"]["solve_ms"]) == 1
    assert sorted(node for zone in snapshot["zones"] for node in zone["node_ids"]) == [2, 4, 7, 9]
    assert {(zone["status"], zone["suspect"]) for zone in snapshot["zones"]} == {("fresh", False)}
    assert snapshot["unchecked_sensors"] == [VOLTAGE_SENSOR, MIDDLE_SENSOR, LEAF_SENSOR]


def test_power_grid_model_reads_the_output(run_estimate, write_updates):
    utils = pytest.importorskip("power_grid_model.utils")
    output = utils.json_deserialize(json.dumps(run_estimate(write_updates([READINGS] * 2))))
    assert output["node"]["u"][:, 1] == pytest.approx([10100] * 2, rel=VOLTAGE_STEP_PU / 2)


def test_unlisted_readings_are_not_reused_by_default(run_estimate, write_updates):
    updates = write_updates([READINGS, {}])
    complete, empty = run_estimate(updates)["data"]
    assert get_values(empty, "node", "status") == ["unobservable"] * 4
    assert all(get_values(empty, "node", "reason"))
    for attribute in ("u_pu", "u", "u_angle", "u_sigma_pu"):
        assert get_values(empty, "node", attribute) == [None] * 4
    assert get_values(empty, "line", "p_from") == [None] * 2
    assert run_estimate(updates, "--keep-unlisted-values")["data"] == [complete, complete]


def test_each_scenario_applies_to_the_network_file(run_estimate, write_updates):
    open_line = {"line": [{"id": LEAF_LINE, "from_status": 0}]}
    raised_tap = {"transformer": [{"id": TRANSFORMER, "tap_pos": 5}]}
    output = run_estimate(write_updates([READINGS | change for change in ({}, open_line, raised_tap, {})]))
    first, switched, tapped, last = output["data"]
    assert len(output["gridse"]["solve_ms"]) == len(output["gridse"]["snapshots"]) == 4
    assert switched["node"][3].items() >= {"status": "deenergized", "energized": 0, "u_pu": 0}.items()
    assert tapped["node"][3]["status"] == "estimated"
    assert tapped["node"][0]["u_pu"] == pytest.approx(1.05 * first["node"][0]["u_pu"], abs=VOLTAGE_STEP_PU)
    assert last == first


def test_an_empty_batch_and_a_single_update_give_batches(run_estimate, write_updates):
    assert run_estimate(write_updates([]))["data"] == []
    assert run_estimate(write_updates(READINGS))["data"] == [run_estimate()["data"]]


def test_a_rejected_sensor_is_reported_in_si_units(network, run_estimate):
    (sensor,) = network["sym_voltage_sensor"]
    network["sym_voltage_sensor"] += [
        sensor | {"id": 40},
        sensor | {"id": 41},
        sensor | {"id": 42, "u_measured": 10500},
    ]
    output = run_estimate()
    assert get_values(output["data"], "sym_voltage_sensor", "rejected") == [False, False, False, True]
    (rejected,) = output["gridse"]["snapshots"][0]["rejected_sensors"]
    assert (rejected["id"], rejected["quantity"]) == (42, "u")
    assert (rejected["measured"], rejected["expected"]) == pytest.approx((10500, 10100), abs=0.1)
    residual_sigma = get_voltage_sensor_sigma(output) * math.sqrt(4 / 3)
    assert rejected["normalized_residual"] == pytest.approx(400 / residual_sigma, rel=1e-2)
    assert run_estimate("--keep-bad-data")["data"]["node"][1]["u"] == pytest.approx(10200, abs=0.1)


@pytest.mark.parametrize(
    ("scenario", "message"),
    [
        ({"sym_voltage_sensor": [{"id": 99}]}, "sym_voltage_sensor 99: id: unknown"),
        ({"sym_power_sensor": [{"id": 31, "q_measured": 1, "p_sigma": 1}]}, "sym_power_sensor 31: q_sigma: missing"),
    ],
)
def test_an_invalid_scenario_leaves_the_output_unchanged(run_command, write_updates, tmp_path, scenario, message):
    output_path = tmp_path / "output.json"
    output_path.write_text("previous")
    process = run_command("estimate", write_updates([READINGS, scenario]), "--output", output_path, check=False)
    assert process.returncode == 2
    assert f"updates.json: scenario 1: {message}" in process.stderr
    assert output_path.read_text() == "previous"
    assert sorted(path.name for path in tmp_path.iterdir()) == ["network.json", "output.json", "updates.json"]


def test_unusable_paths_are_named(run_gridse, run_command, tmp_path):
    missing_path = tmp_path / "missing" / "file.json"
    for process, message in [
        (run_gridse("validate", missing_path, check=False), f"cannot read {missing_path}"),
        (run_gridse("validate", tmp_path, check=False), f"cannot read {tmp_path}: Is a directory"),
        (run_command("estimate", "--output", missing_path, check=False), f"cannot write {missing_path}"),
        (run_command("estimate", "--output", tmp_path / "network.json", check=False), "is also an input file"),
    ]:
        assert process.returncode in (1, 2)
        assert message in process.stderr


@pytest.mark.parametrize("device", ["/dev/stdout", "/dev/fd/1"])
def test_output_to_a_descriptor_keeps_the_file_that_it_appends_to(gridse_binary, network, tmp_path, device):
    (tmp_path / "network.json").write_text(json.dumps(make_dataset("input", network)))
    path = tmp_path / "results"
    path.write_text("earlier\n")
    with path.open("a") as file:
        command = [gridse_binary, "estimate", tmp_path / "network.json", "--output", device]
        subprocess.run(command, stdout=file, check=True)
    earlier, result = path.read_text().split("\n", 1)
    assert (earlier, json.loads(result)["type"]) == ("earlier", "sym_output")


def test_summary_does_not_overwrite_a_calibration_on_standard_output(gridse_binary, case):
    case.generate_files("--scale=0.005", "--snapshots=12")
    with (case.directory / "result").open("w") as file:
        command = [gridse_binary, "calibrate", "input.json", "--updates=updates.json", "--output=/dev/stdout"]
        subprocess.run(command, stdout=file, cwd=case.directory, check=True)
    assert json.loads((case.directory / "result").read_text()) == case.calibrate_files()


def test_output_may_be_a_pipe_or_a_symbolic_link(run_command, tmp_path):
    assert json.loads(run_command("estimate", "--output", "/dev/fd/1").stdout)["type"] == "sym_output"
    (tmp_path / "target.json").touch()
    (tmp_path / "link.json").symlink_to("target.json")
    run_command("estimate", "--output", tmp_path / "link.json")
    assert json.loads((tmp_path / "target.json").read_text())["type"] == "sym_output"


@pytest.mark.parametrize("option", ["--threads=0", "--threads=-1", "--zone-size=0"])
def test_an_invalid_option_is_named(run_command, option):
    process = run_command("validate", option, check=False)
    assert process.returncode > 0
    assert option.split("=")[0] in process.stderr


def test_validate_lists_every_violation(network, run_command):
    network["line"][0]["to_node"] = 99
    network["sym_voltage_sensor"] += [{"id": sensor, "measured_object": 2, "u_sigma": 0} for sensor in range(100, 150)]
    process = run_command("validate", check=False)
    assert process.returncode == 2
    assert "51 errors" in process.stderr
    assert "line 12: to_node: node 99 does not exist" in process.stderr
    assert process.stderr.count("u_sigma: expected a positive number") == 50


@pytest.mark.parametrize("removed_suffixes", [(), ("_measured",), ("_measured", "_sigma")])
def test_validate_reports_observability_with_and_without_values(network, run_command, removed_suffixes):
    for component in READINGS:
        network[component] = [
            {key: value for key, value in sensor.items() if not key.endswith(removed_suffixes)}
            for sensor in network[component]
        ]
    assert "estimated: 4" in run_command("validate").stdout

    head_flow = {"measured_object": HEAD_LINE, "measured_terminal_type": 0}
    network["sym_power_sensor"] = [network["sym_power_sensor"][0] | head_flow]
    lines = run_command("validate").stdout.splitlines()
    assert "  estimated: 3" in lines
    # Only real values can be combined with a prior.
    status = "unobservable (" if removed_suffixes else "inferred"
    assert any(status in line and line.endswith(f"node {LEAF_NODE}") for line in lines)


def test_validate_warns_of_probable_mistakes(network, run_command):
    network["transformer"][0] |= {"tap_pos": 12, "u2": 10}
    report = run_command("validate").stdout
    assert "warning: transformer 10: tap_pos: 12 is clamped to the range -9 to 9" in report
    assert "warning: transformer 10: u2: 10 V is far from u_rated of node 2" in report


@pytest.mark.parametrize("thread_count", [1, 4])
def test_first_errors_do_not_depend_on_the_thread_count(run_gridse, network, tmp_path, thread_count):
    network["node"][0]["u_rated"] = -1
    network["line"] += [network["line"][0] | {"id": line_id, "to_node": 99} for line_id in range(100, 200)]
    network["sym_voltage_sensor"][0]["measured_object"] = 99
    path = tmp_path / "input.json"
    path.write_text(json.dumps(make_dataset("input", network)))
    result = run_gridse("estimate", path, "--threads", thread_count, "--output", tmp_path / "output.json", check=False)
    heading, *lines = result.stderr.splitlines()
    assert heading.endswith("the first 20 errors:")
    expected_subjects = [f"node {SOURCE_NODE}", *(f"line {line_id}" for line_id in range(100, 119))]
    assert [line.split(":")[0] for line in lines] == expected_subjects
