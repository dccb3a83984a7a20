"""Compares one pass and --converge with the centralized optimum, on the preset and on the public networks."""

import shutil
from types import SimpleNamespace

import numpy as np
import pytest

from gridse_check.case import EXACT_MODEL, Case
from gridse_check.estimate import get_node_column, get_node_voltages
from gridse_check.reference.dataset import read_dataset
from gridse_check.reference.estimator import compute_reference_estimate


@pytest.fixture(scope="module", params=["preset", "case533mt", "mv-oberrhein", "simbench-hv1"])
def network(request, gridse_binary, tmp_path_factory):
    case = Case(gridse_binary, tmp_path_factory.mktemp(request.param))
    if request.param == "preset":
        case.generate_files("--snapshots=1")
        directory = case.directory
        optimum = compute_reference_estimate(case.read_network()).voltages
    else:
        directory = request.getfixturevalue("reference_data") / "networks" / request.param
        shutil.copyfile(directory / "input.json", case.directory / "input.json")
        if request.param == "case533mt":
            case.tolerances = EXACT_MODEL  # Its readings are too few to show that.
        optimum = get_node_voltages(read_dataset(directory / "wls.json"))
    return SimpleNamespace(case=case, optimum=optimum, truth=get_node_voltages(read_dataset(directory / "truth.json")))


def test_one_pass_is_as_accurate_as_the_centralized_optimum(network):
    (estimate,) = network.case.estimate_files()

    voltages = get_node_voltages(estimate.output)
    assert np.linalg.norm(voltages - network.truth) <= 1.1 * np.linalg.norm(network.optimum - network.truth)
    assert abs(voltages - network.optimum).max() <= 2e-4


def test_small_network_reaches_the_optimum_of_its_learned_tolerances(case, reference_data):
    shutil.copyfile(reference_data / "networks/case533mt/input.json", case.directory / "input.json")

    (estimate,) = case.estimate_files()

    optimum = estimate.compare_with_reference(case.read_network()).reference.voltages
    assert abs(get_node_voltages(estimate.output) - optimum).max() <= 2e-5


def test_converge_reaches_the_centralized_optimum(network):
    (estimate,) = network.case.estimate_files("--converge", "--keep-bad-data")

    assert abs(get_node_voltages(estimate.output) - network.optimum).max() <= 1e-7


def test_error_bars_hold_with_voltage_sensors_only_at_sources(network, case):
    dataset = read_dataset(network.case.directory / "input.json")
    source_node_ids = {source["node"] for source in dataset["source"]}
    sensors = dataset["sym_voltage_sensor"]
    dataset["sym_voltage_sensor"] = [sensor for sensor in sensors if sensor["measured_object"] in source_node_ids]

    estimate = case.estimate_network(dataset)

    errors = abs(get_node_column(estimate.output, "u_pu") - abs(network.truth))
    # A de-energized bus has an error and a sigma of exactly 0.
    assert (errors <= 7 * get_node_column(estimate.output, "u_sigma_pu")).all()
    assert estimate.suspect_zones == []
