"""Networks whose shape makes the elimination dense."""

import copy
import itertools
import json

import numpy as np
import pytest

from gridse_check.case import EXACT_MODEL
from gridse_check.network_builder import NetworkBuilder
from gridse_check.reference.dataset import (
    SENSORS,
    apply_snapshot,
    apply_update,
    read_scenarios,
    remove_elements,
    write_dataset,
)
from gridse_check.simulation import PowerFlow


def build_network(edges):
    """Returns a builder with one line per pair of node indices, a source at node 0, and metered loads elsewhere."""
    builder = NetworkBuilder()
    nodes = [builder.add_node() for _ in range(np.max(edges) + 1)]
    builder.add_source(nodes[0])
    for first, second in edges:
        builder.add_line(nodes[first], nodes[second])
    for node in nodes:
        builder.add_voltage_sensor(node)
    for node in nodes[1:]:
        builder.add_power_sensor(builder.add_load(node, 2e4 + 5e3j), 500)
    return builder


def list_star_edges(hub, leaf_count):
    return [(hub, hub + 1 + leaf) for leaf in range(leaf_count)]


def list_lattice_edges(side):
    horizontal_edges = [(node - 1, node) for node in range(side**2) if node % side]
    return horizontal_edges + [(node, node + side) for node in range(side**2 - side)]


SHAPES = {
    "star": list_star_edges(0, 300),
    # The hub has a metered load, so its balance counts.
    "wheel": [(0, 1), *list_star_edges(1, 400), *itertools.pairwise(range(2, 402))],
    "parallel_lines": [(0, 1), *[(1, 2)] * 60],
    "lattice": list_lattice_edges(20),
}


@pytest.mark.parametrize("zone_size", [1, 60])
@pytest.mark.parametrize("shape", SHAPES)
def test_shape_matches_the_reference(case, shape, zone_size):
    dataset = build_network(SHAPES[shape]).dataset
    network = apply_update(dataset, PowerFlow(dataset).simulate_readings(np.random.default_rng(1)))

    estimate = case.estimate_network(network, "--weights", f"--zone-size={zone_size}")

    assert estimate.find_disagreements(network) == {}


def test_line_in_parallel_with_a_link_matches_the_reference(case):
    builder = build_network(list_lattice_edges(5))
    builder.add_branch("link", *(node["id"] for node in builder.dataset["node"][1:3]))
    network = apply_update(builder.dataset, PowerFlow(builder.dataset).simulate_readings(np.random.default_rng(1)))

    assert case.estimate_network(network, "--weights").find_disagreements(network) == {}


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_heavily_loaded_mesh_within_its_tolerance_is_not_suspect(case, seed):
    """The last sweep of the feeder still changes the currents, and with them the weights of the branches."""
    random, builder = np.random.default_rng(seed), build_network(list_lattice_edges(16))
    for line in builder.dataset["line"]:
        line["c1"] = 2e-6
    for line in builder.dataset["line"][::25]:
        builder.add_power_sensor(line["id"], 2e3)
    truth = copy.deepcopy(builder.dataset)
    for line, attribute in itertools.product(truth["line"], ["r1", "x1"]):
        line[attribute] *= 1 + 0.1 * random.normal()
    network = apply_update(builder.dataset, PowerFlow(truth).simulate_readings(random))
    case.tolerances = {"impedance": 0.1}

    assert not case.estimate_network(network, "--zone-size=10").suspect_zones


@pytest.mark.parametrize(
    "side",
    [16, pytest.param(20, marks=pytest.mark.xfail(strict=True, reason="its feeders start too far from the solution"))],
)
def test_scattered_faults_do_not_make_a_heavily_loaded_mesh_suspect(case, side):
    """The charging currents make the feeder coordinator take all rows of its zones."""
    builder = build_network(list_lattice_edges(side))
    for line in builder.dataset["line"]:
        line["c1"] = 2e-6
    network = apply_update(builder.dataset, PowerFlow(builder.dataset).simulate_readings(np.random.default_rng(1)))
    faulty_sensors = network["sym_voltage_sensor"][20::40]
    for sensor in faulty_sensors:
        sensor["u_measured"] *= 1.2
    case.tolerances = {"sensor_fault": 0.01}

    estimate = case.estimate_network(network, "--zone-size=10")

    assert estimate.rejected_sensor_ids == {sensor["id"] for sensor in faulty_sensors}
    assert estimate.suspect_zones == []


def test_zones_of_a_mesh_are_linearized_near_the_solution(case):
    case.generate_files(
        "--scale=0.02", "--snapshots=6", "--seed=103", "--conditions=field", "--switch-every=2", "--meshing=urban"
    )
    *_, snapshot = case.iterate_generated_snapshots()

    assert case.estimate_files("--weights")[-1].find_disagreements(snapshot.dataset) == {}


def generate_partial_snapshot(case, topology_index, snapshot_index, streams):
    case.generate_files("--scale", "0.02", "--snapshots=61", "--switch-every=2")
    sensor_ids = json.loads((case.directory / "input.json").read_bytes())["gridse"]["streams"]
    silent_ids = {sensor_id for stream, ids in sensor_ids.items() if stream not in streams for sensor_id in ids}
    updates = read_scenarios(case.directory / "updates.json")
    update = updates[topology_index] | {name: rows for name, rows in updates[snapshot_index].items() if name in SENSORS}
    network = apply_snapshot(case.read_network(), remove_elements(update, silent_ids))
    case.tolerances = EXACT_MODEL
    return network


LARGE_ROTATION = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the far end of the tie turns too far for one linearization"
)


@pytest.mark.parametrize(
    ("topology_index", "snapshot_index", "streams"),
    [
        (27, 27, ["Belvara-F01-meters", "Belvara-F02-meters"]),
        (53, 53, ["Almora-F01-meters", "Belvara-F01-meters"]),
        pytest.param(29, 35, ["Belvara-F01-meters"], marks=LARGE_ROTATION),
    ],
)
def test_one_pass_holds_for_an_unmeasured_flow_between_two_substations(case, topology_index, snapshot_index, streams):
    network = generate_partial_snapshot(case, topology_index, snapshot_index, streams)

    assert case.estimate_network(network, "--weights").find_disagreements(network) == {}


def test_one_pass_holds_for_an_unmeasured_flow_between_two_areas(case):
    network = generate_partial_snapshot(case, 29, 29, ["Almora-F02-meters", "Almora-F03-meters", "Belvara-rtu"])
    case.write_files(network, [{}])
    path = case.directory / "updates.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"gridse": {"areas": [[349386820], [950552033]]}}))

    (estimate,) = case.estimate_files("--weights", "--keep-unlisted-values")

    assert estimate.find_disagreements(network) == {}


@pytest.mark.parametrize("seed", [1, 5])
def test_impedance_tolerance_of_a_mesh_settles(case, seed):
    random, builder = np.random.default_rng(seed), build_network(list_lattice_edges(12))
    for line in builder.dataset["line"]:
        line["c1"] = 0
    for line in builder.dataset["line"][::3]:
        builder.add_power_sensor(line["id"], 500)
    truth = copy.deepcopy(builder.dataset)
    for line, attribute in itertools.product(truth["line"], ["r1", "x1"]):
        line[attribute] *= 1 + 0.1 * random.normal()
    power_flow = PowerFlow(truth)
    case.write_files(builder.dataset, [power_flow.simulate_readings(random) for _ in range(7)])

    tolerances = [estimate.report["tolerances"]["impedance"] for estimate in case.estimate_files()]

    assert max(tolerances) < 2 * min(tolerances)


@pytest.mark.parametrize("command", ["validate", "init", "estimate"])
def test_dense_network_is_refused(run_gridse, tmp_path, command):
    path = tmp_path / "input.json"
    write_dataset(path, build_network(list(itertools.combinations(range(150), 2))).dataset)
    init_arguments = [
        "--network",
        path,
        "--hosts=127.0.0.1,127.0.0.2,127.0.0.3",
        "--retention=1h",
        "--output",
        tmp_path / "cluster",
    ]

    arguments = {"validate": [path], "init": init_arguments, "estimate": [path, "--output", tmp_path / "output.json"]}

    process = run_gridse(command, *arguments[command], check=False)

    assert process.returncode == 2
    assert "too densely meshed" in process.stderr
