"""Checks the reference estimator, which the other tests trust."""

import copy

import numpy as np
import pytest
from scipy import linalg, sparse
from scipy.sparse.linalg import splu

from gridse_check.estimate import get_node_voltages
from gridse_check.random_network import generate_random_network
from gridse_check.reference.dataset import apply_update, read_dataset
from gridse_check.reference.error_model import WLS_WITH_PRIORS, ErrorModel, Tolerances
from gridse_check.reference.estimator import compute_reference_estimate
from gridse_check.reference.network import Network
from gridse_check.reference.null_space import find_determined_voltages
from gridse_check.reference.problem import Problem
from gridse_check.reference.selected_inverse import compute_inverse_entries
from gridse_check.simulation import PowerFlow
from small_networks import Feeder


@pytest.mark.parametrize("name", ["case533mt", "mv-oberrhein", "simbench-hv1"])
def test_optimum_matches_a_separate_implementation(reference_data, name):
    directory = reference_data / "networks" / name

    reference = compute_reference_estimate(read_dataset(directory / "input.json"))

    assert abs(reference.voltages - get_node_voltages(read_dataset(directory / "wls.json"))).max() < 1e-9


def test_power_flow_matches_the_generator(case):
    case.generate_files("--scale=0.05", "--meshing=dense", "--snapshots=1")
    (snapshot,) = case.iterate_generated_snapshots()

    assert abs(PowerFlow(snapshot.dataset).node_voltages - snapshot.true_voltages).max() < 1e-7


@pytest.mark.parametrize("seed", range(20))
def test_jacobian_matches_central_differences(seed):
    dataset = generate_random_network(seed)
    for sensor in dataset.get("sym_current_sensor", [])[::2]:
        del sensor["i_angle_measured"]
    problem = Problem(dataset, Network(dataset), WLS_WITH_PRIORS)
    offset, direction = np.random.default_rng(seed).standard_normal((2, problem.network.state_size, 2)) @ [1, 1j]
    state = problem.flat_start + 0.01 * offset
    step = 1e-7 * direction * problem.get_directions(state)

    derivatives = problem.compute_jacobian(state) @ np.concatenate([direction.real, direction.imag])

    expected = (problem.compute_residuals(state - step) - problem.compute_residuals(state + step)) / 2e-7
    np.testing.assert_allclose(derivatives, expected, rtol=1e-5, atol=1e-8)


@pytest.mark.parametrize("seed", range(30))
def test_rank_analysis_matches_the_svd_on_well_scaled_feeders(seed):
    feeder, rng = Feeder(node_count=6), np.random.default_rng(seed)
    for line in feeder.lines:
        feeder.elements[line].update(r1=rng.uniform(1, 5), x1=rng.uniform(1, 5), c1=0)
    for element in rng.choice([*feeder.lines, *feeder.loads.values()], size=3, replace=False):
        feeder.add_power_sensor(int(element))
    for node in rng.choice(feeder.nodes, size=2, replace=False):
        feeder.add_voltage_sensor(int(node), has_angle=rng.random() < 0.5)
    dataset = feeder.simulate_network()
    problem = Problem(dataset, Network(dataset))

    is_determined = find_determined_voltages(problem.rows, problem.network)

    null_space = linalg.null_space(problem.compute_jacobian(problem.flat_start).toarray())
    assert is_determined.tolist() == (np.linalg.norm(null_space, axis=1) < 1e-10).reshape(2, -1)[:, :6].tolist()


@pytest.mark.parametrize("impedance", [0, 0.12])
def test_standard_deviations_match_the_errors_on_grids_drawn_from_the_model(impedance):
    feeder, rng = Feeder(node_count=6), np.random.default_rng(1)
    feeder.add_voltage_sensor(feeder.nodes[0], sigma_pu=1e-5)
    for load in feeder.loads.values():
        feeder.add_power_sensor(load)
    errors = []
    for _ in range(200):
        grid = copy.deepcopy(feeder.dataset)
        for line in grid["line"]:
            actual = complex(line["r1"], line["x1"]) * (1 + impedance * complex(rng.normal(), rng.normal() / 3))
            line.update(r1=actual.real, x1=actual.imag)
        truth = PowerFlow(grid)
        dataset = apply_update(feeder.dataset, truth.simulate_readings(rng))
        reference = compute_reference_estimate(dataset, ErrorModel(Tolerances(impedance=impedance)))
        angles = np.angle(reference.voltages / truth.node_voltages)
        errors.append([abs(reference.voltages) - abs(truth.node_voltages), angles - angles[0]])

    np.testing.assert_allclose(
        np.sqrt(np.mean(np.square(errors), axis=0)), reference.polar_sigmas, rtol=0.15, atol=1e-9
    )


@pytest.mark.parametrize("size", [1, 48, 49, 500])
def test_selected_inverse_matches_the_dense_inverse(size):
    rng = np.random.default_rng(size)
    matrix = rng.standard_normal((size, size)) * (rng.random((size, size)) < 2 / size) + 3 * rng.permutation(
        np.eye(size)
    )
    rows, columns = np.hstack([np.nonzero(matrix.T), rng.integers(size, size=(2, 20))])

    entries = compute_inverse_entries(splu(sparse.csc_array(matrix)), rows, columns)

    np.testing.assert_allclose(entries, np.linalg.inv(matrix)[rows, columns], atol=1e-10)


def test_unmetered_load_is_inferred_from_its_prior_and_unobservable_in_plain_wls():
    feeder = Feeder(node_count=2)
    feeder.add_voltage_sensor(feeder.nodes[0])
    truth = PowerFlow(feeder.dataset)
    dataset = apply_update(feeder.dataset, truth.simulate_readings())
    for name in ("p_specified", "q_specified"):
        dataset["sym_load"][0][name] /= 0.7

    reference = compute_reference_estimate(dataset, WLS_WITH_PRIORS)

    assert reference.statuses.tolist() == ["estimated", "inferred"]
    np.testing.assert_allclose(abs(reference.voltages), abs(truth.node_voltages), rtol=1e-8)
    assert compute_reference_estimate(dataset).statuses.tolist() == ["estimated", "unobservable"]
