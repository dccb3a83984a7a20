"""The key `gridse.areas` of an `--updates` file selects the reduction tree of a cluster."""

import json
import subprocess

import numpy as np
import pytest

from gridse_check.case import EXACT_MODEL
from gridse_check.estimate import get_node_column
from gridse_check.reference.dataset import read_scenarios


def write_areas(case, areas):
    path = case.directory / "updates.json"
    document = json.loads(path.read_text())
    document.setdefault("gridse", {})["areas"] = areas
    path.write_text(json.dumps(document))


def test_only_several_areas_change_the_estimate(case):
    case.generate_files("--scale=0.05", "--snapshots=1")

    def estimate_magnitudes(areas):
        write_areas(case, areas)
        return get_node_column(case.estimate_files()[0].output, "u_pu")

    magnitudes = estimate_magnitudes([])

    np.testing.assert_array_equal(estimate_magnitudes([[]]), magnitudes)
    assert 0 < np.nanmax(abs(estimate_magnitudes([[], []]) - magnitudes)) < 1e-4


@pytest.mark.parametrize("template", ["{id}", "[{id}]", '[["{id}"]]', "[[-7]]", "[[{id}], [{id}]]"])
def test_invalid_areas_are_an_input_error(case, gridse_binary, template):
    case.generate_files("--scale=0.005", "--snapshots=1")
    write_areas(case, json.loads(template.format(id=case.read_network()["node"][0]["id"])))
    command = [gridse_binary, "estimate", "input.json", "--updates=updates.json", "--output=output.json"]

    process = subprocess.run(command, cwd=case.directory, capture_output=True, text=True)

    assert process.returncode == 2
    assert "gridse.areas" in process.stderr


def divide_into_areas(case, network, area_count):
    rated_voltages = {node["id"]: node["u_rated"] for node in network["node"]}
    busbar_ids = dict.fromkeys(
        item["to_node"]
        for item in network["transformer"]
        if rated_voltages[item["from_node"]] > 6e4 > rated_voltages[item["to_node"]] > 1e3
    )
    write_areas(case, [part.tolist() for part in np.array_split(list(busbar_ids), area_count)])


MORE_FLAGS_IN_AREAS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="dense meshes have more suspect zones in areas"
)


@pytest.mark.parametrize(
    "options",
    [
        ["--seed=2", "--conditions=harsh"],
        ["--seed=4", "--conditions=field", "--severity=3"],
        pytest.param(["--seed=3", "--conditions=field", "--meshing=dense"], marks=MORE_FLAGS_IN_AREAS),
    ],
)
def test_areas_make_no_more_buses_suspect(case, options):
    """Each group passes on its most doubtful flows, so many of those that reach the root are faulty."""
    case.generate_files("--scale=2", "--snapshots=1", *options)
    (undivided,) = case.estimate_files()
    divide_into_areas(case, case.read_network(), 8)

    (divided,) = case.estimate_files()

    assert len(divided.suspect_node_ids) <= 1.2 * len(undivided.suspect_node_ids)


MISSED_IN_AREAS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="only one area flags this wrong tie")


@pytest.mark.parametrize(
    ("options", "tie_id", "status"),
    [
        (["--seed=25"], 379940423, 0),
        (["--seed=37", "--first-snapshot=1", "--meshing=dense", "--conditions=field"], 178222671, 1),
        pytest.param(
            ["--seed=37", "--first-snapshot=2", "--meshing=dense", "--conditions=field"],
            178222671,
            1,
            marks=MISSED_IN_AREAS,
        ),
    ],
)
def test_wrong_state_at_a_tie_between_areas_leaves_no_unflagged_error(case, options, tie_id, status):
    """The feeder on each side of the tie has a rejected flow, and only both together are a cluster."""
    case.generate_files("--scale=0.25", "--snapshots=3", "--metering=sparse", *options)
    path = case.directory / "updates.json"
    document = json.loads(path.read_text())
    document["data"][-1].setdefault("line", []).append({"id": tie_id, "from_status": status, "to_status": status})
    path.write_text(json.dumps(document))
    divide_into_areas(case, case.read_network(), 4)

    estimate = case.estimate_files()[-1]

    true_magnitudes = get_node_column(read_scenarios(case.directory / "truth.json")[-1], "u_pu")
    errors = abs(get_node_column(estimate.output, "u_pu") - true_magnitudes)
    is_wrong = errors > np.fmax(0.005, 6 * get_node_column(estimate.output, "u_sigma_pu"))
    assert not set(get_node_column(estimate.output, "id")[is_wrong]) - estimate.suspect_node_ids


def test_scattered_sensor_faults_make_few_buses_of_a_dense_mesh_in_areas_suspect(case):
    """Two or three faults in a substation or an area are usual, and an area cannot check every flow."""
    case.generate_files("--seed=3101", "--snapshots=1", "--conditions=field", "--meshing=dense")
    network = case.read_network()
    divide_into_areas(case, network, 4)

    (estimate,) = case.estimate_files()

    assert len(estimate.suspect_node_ids) < 0.02 * len(network["node"])


INEXACT_FLOWS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="K617: one pass misses a line's flow")


@pytest.mark.parametrize(
    ("area_count", "options", "tolerances"),
    [
        (1, ["--seed=13"], EXACT_MODEL),
        (2, ["--seed=13"], EXACT_MODEL),
        pytest.param(2, ["--seed=19", "--conditions=field", "--meshing=urban"], {}, marks=INEXACT_FLOWS),
    ],
)
def test_line_flows_are_within_one_sigma_of_the_converged_ones(case, area_count, options, tolerances):
    case.generate_files("--scale=0.005", "--snapshots=7", "--switch-every=2", *options)
    case.tolerances = tolerances
    network = case.read_network()
    rated_voltages = {node["id"]: node["u_rated"] for node in network["node"]}
    divide_into_areas(case, network, area_count)
    converged = case.estimate_files("--converge")[-1]

    estimate = case.estimate_files()[-1]

    for line in network["line"]:
        actual, expected = estimate.elements[line["id"]], converged.elements[line["id"]]
        if expected.get("loading_sigma"):
            sigma = expected["loading_sigma"] * 3**0.5 * rated_voltages[line["from_node"]] * line["i_n"]
            error = np.hypot(actual["p_from"] - expected["p_from"], actual["q_from"] - expected["q_from"])
            assert error <= 2e-4 * expected["s_from"] + sigma, (line["id"], error, sigma, estimate.suspect_node_ids)
