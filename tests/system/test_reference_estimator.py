"""Checks the reference estimator, which the other tests trust."""

import numpy as np
import pytest

from gridse_check.estimate import get_node_voltages
from gridse_check.random_network import generate_random_network
from gridse_check.reference.dataset import apply_update, read_dataset
from gridse_check.reference.estimator import compute_reference_estimate
from gridse_check.reference.problem import Problem
from gridse_check.reference.solver import AugmentedSystem, solve_wls
from gridse_check.simulation import PowerFlow
from small_networks import MeteredFeeder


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
    problem = Problem(generate_random_network(seed))
    offset, direction = np.random.default_rng(seed).standard_normal((2, problem.network.bus_count, 2)) @ [1, 1j]
    voltages = problem.flat_start + 0.01 * offset
    step = 1e-6 * direction * voltages / abs(voltages)

    derivatives = problem.compute_jacobian(voltages) @ np.concatenate([direction.real, direction.imag])

    expected = (problem.compute_residuals(voltages - step) - problem.compute_residuals(voltages + step)) / 2e-6
    np.testing.assert_allclose(derivatives, expected, rtol=1e-5, atol=1e-8)


def test_standard_deviations_match_the_spread_of_repeated_estimates():
    network = MeteredFeeder().dataset
    power_flow, rng = PowerFlow(network), np.random.default_rng(1)
    problems = [Problem(apply_update(network, power_flow.simulate_readings(rng))) for _ in range(200)]
    system = AugmentedSystem(problems[0], power_flow.voltages)
    magnitude_columns = np.arange(len(power_flow.voltages))

    sigmas = system.compute_sigmas(magnitude_columns)

    magnitudes = [abs(solve_wls(problem, problem.flat_start)) for problem in problems]
    np.testing.assert_allclose(np.std(magnitudes, axis=0), sigmas, rtol=0.15)
    np.testing.assert_allclose(system.sample_sigmas(20_000)[magnitude_columns], sigmas, rtol=0.02)
