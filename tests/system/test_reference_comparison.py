"""Checks that the comparison with the reference accepts correct estimates and reports injected errors."""

import numpy as np
import pytest
from scipy import linalg

from gridse_check.comparison import CONVERGED, ONE_PASS, NetworkComparison
from gridse_check.estimate import Estimate
from gridse_check.noise_samples import NoiseSamples
from gridse_check.random_network import generate_random_network
from gridse_check.reference.cost import minimize_cost
from gridse_check.reference.dataset import apply_update
from gridse_check.reference.estimator import evaluate_true_voltages
from gridse_check.reference.network import Network
from gridse_check.reference.null_space import find_undetermined_unknowns
from gridse_check.reference.problem import Problem
from gridse_check.reference.solver import STEP_DAMPING, AugmentedSystem
from gridse_check.simulation import PowerFlow
from small_networks import Feeder, MeteredFeeder


def create_estimate(network, reference, voltages):
    """Returns `voltages` as gridse would publish them, with the statuses and sigmas of `reference`."""
    nodes = []
    for node, status, voltage, sigma in zip(
        network["node"], reference.statuses, voltages, reference.sigmas, strict=True
    ):
        nodes.append({"id": node["id"], "status": status, "energized": status != "deenergized"})
        if status in ("unobservable", "magnitude_only"):
            nodes[-1].update(reason="sigma_above_limit")
        if status in ("estimated", "magnitude_only"):
            nodes[-1].update(u_pu=abs(voltage), u_sigma_pu=sigma)
        if status == "estimated":
            nodes[-1].update(u_angle=np.angle(voltage))
    return Estimate({"node": nodes}, {})


def create_correct_estimate(network):
    comparison = NetworkComparison(network)
    estimate = create_estimate(network, comparison.reference, comparison.reference.voltages)
    assert comparison.find_disagreements(Estimate(estimate.output, {}), CONVERGED) == {}
    return comparison, estimate


@pytest.mark.parametrize("seed", range(30))
def test_exact_null_space_matches_the_svd_on_well_scaled_feeders(seed):
    feeder, rng = Feeder(node_count=6), np.random.default_rng(seed)
    for element in rng.choice([*feeder.lines, *feeder.loads.values()], size=3, replace=False):
        feeder.add_power_sensor(int(element))
    for node in rng.choice(feeder.nodes, size=2, replace=False):
        feeder.add_voltage_sensor(int(node), has_angle=rng.random() < 0.5)
    problem = Problem(feeder.simulate_network())

    is_undetermined = find_undetermined_unknowns(problem)

    null_space = linalg.null_space(problem.compute_jacobian(PowerFlow(feeder.dataset).voltages).toarray())
    assert is_undetermined.tolist() == (np.linalg.norm(null_space, axis=1) > 1e-8).tolist()


@pytest.mark.parametrize(("seed", "node_id"), [(236, 51), (347, 41), (379, 51), (802, 59)])
def test_value_with_a_null_vector_entry_below_1e_6_is_reported(seed, node_id):
    comparison, estimate = create_correct_estimate(generate_random_network(seed))

    estimate.elements[node_id].update(status="magnitude_only", u_pu=1.0, u_sigma_pu=0.003)

    assert comparison.find_disagreements(estimate, ONE_PASS).keys() == {"status", "undetermined value"}


@pytest.mark.parametrize("status", ["magnitude_only", "unobservable", "deenergized"])
@pytest.mark.parametrize(
    ("reason", "expected"), [("sigma_above_limit", {"status"}), ("underdetermined", {"status", "rank deficiency"})]
)
def test_withheld_value_is_reported(status, reason, expected):
    comparison, estimate = create_correct_estimate(MeteredFeeder().simulate_network())

    estimate.output["node"][5].update(status=status, reason=reason)

    assert comparison.find_disagreements(estimate, ONE_PASS).keys() == expected


@pytest.mark.parametrize(("mode", "error"), [(ONE_PASS, 5e-4), (CONVERGED, 2e-5)])
@pytest.mark.parametrize(
    ("attribute", "expected"), [("u_pu", "magnitude"), ("u_angle", "angle"), ("u_sigma_pu", "sigma")]
)
def test_wrong_value_is_reported(mode, error, attribute, expected):
    comparison, estimate = create_correct_estimate(MeteredFeeder().simulate_network())

    estimate.output["node"][5][attribute] += error

    assert comparison.find_disagreements(estimate, mode).keys() == {expected}


@pytest.mark.parametrize("error_in_sigmas", [0, 0.5, 2])
def test_excess_cost_of_one_magnitude_is_its_squared_normalized_error(error_in_sigmas):
    comparison, estimate = create_correct_estimate(MeteredFeeder().simulate_network())
    node = estimate.output["node"][5]
    del node["u_angle"]

    node["u_pu"] += error_in_sigmas * node["u_sigma_pu"]

    excess_cost = comparison.compute_excess_cost(Estimate({"node": [node]}, {}))
    assert excess_cost == pytest.approx(error_in_sigmas**2, rel=0.01, abs=1e-6)


@pytest.mark.parametrize(("error_in_sigmas", "expected"), [(0, set()), (0.01, {"magnitude"})])
def test_optimum_that_gauss_newton_misses_is_accepted_only_without_an_error(error_in_sigmas, expected):
    network = generate_random_network(394)
    comparison, problem = NetworkComparison(network), Problem(network)
    optimum = minimize_cost(problem, comparison.reference.bus_voltages)
    estimate = create_estimate(network, comparison.reference, optimum.voltages[problem.network.node_buses])
    assert estimate.compute_normalized_errors(abs(comparison.reference.voltages)).max() > 0.3
    node = next(node for node in estimate.output["node"] if "u_pu" in node)

    node["u_pu"] += error_in_sigmas * node["u_sigma_pu"]

    assert comparison.find_disagreements(estimate, CONVERGED).keys() - {"angle"} == expected


def estimate_by_one_step(network, comparison):
    """Returns the ideal single linearization: one polar Gauss-Newton step from the true voltages."""
    problem, voltages = Problem(network), comparison.reference_at_truth.bus_voltages
    step = AugmentedSystem(problem, voltages, STEP_DAMPING).compute_step(problem.compute_residuals(voltages))
    voltages = (abs(voltages) + step.real) * np.exp(1j * (np.angle(voltages) + step.imag / abs(voltages)))
    return create_estimate(network, comparison.reference_at_truth, voltages[problem.network.node_buses])


@pytest.mark.parametrize(("seed", "is_well_conditioned"), [(1, True), (10322, True), (567, False), (2000, False)])
def test_one_step_from_the_truth_reaches_the_optimum_only_if_well_conditioned(seed, is_well_conditioned):
    network = generate_random_network(seed)
    comparison = NetworkComparison(network)

    disagreements = comparison.find_disagreements(estimate_by_one_step(network, comparison), ONE_PASS)

    assert comparison.reference.is_optimum
    assert comparison.is_well_conditioned == is_well_conditioned
    assert (disagreements == {}) == is_well_conditioned


@pytest.mark.parametrize(
    ("compute_changes", "expected"),
    [
        (lambda node: {}, set()),
        (lambda node: {"u_sigma_pu": node["u_sigma_pu"] / 2.5}, {"sigma too small"}),
        (lambda node: {"u_sigma_pu": node["u_sigma_pu"] * 2.5}, {"sigma too large"}),
        (
            lambda node: {"u_pu": node["u_pu"] + 2 * node["u_sigma_pu"]},
            {"magnitude error above the bound", "sigma too small"},
        ),
        (lambda node: {"u_angle": node["u_angle"] + 0.1}, {"angle error above the bound"}),
        (lambda node: {"status": "unobservable"}, {"withheld magnitude"}),
    ],
)
def test_repeated_noise_accepts_one_step_from_the_truth_only_without_an_error(compute_changes, expected):
    network, rng = generate_random_network(288), np.random.default_rng(0)
    comparison = NetworkComparison(network)
    samples = [apply_update(network, comparison.truth.simulate_readings(rng)) for _ in range(40)]
    estimates = [estimate_by_one_step(sample, comparison) for sample in samples]
    bound = comparison.reference_at_truth
    index = np.where(bound.angle_sigmas > 1e-6, bound.sigmas, np.inf).argmin()

    for estimate in estimates:
        estimate.output["node"][index] |= compute_changes(estimate.output["node"][index])

    assert NoiseSamples(estimates, bound).find_violations().keys() == expected


def list_accepted_statuses(feeder):
    """Returns those of the last node, at the true voltages."""
    reference = evaluate_true_voltages(feeder.simulate_network(), PowerFlow(feeder.dataset).node_voltages)
    estimates = {
        status: Estimate({"node": [{"id": node, "status": status} for node in feeder.nodes]}, {})
        for status in ("estimated", "magnitude_only", "unobservable")
    }
    return [status for status, estimate in estimates.items() if not estimate.find_status_mismatches(reference)[-1]]


@pytest.mark.parametrize(
    ("has_angle", "expected"),
    [(True, ["estimated", "magnitude_only", "unobservable"]), (False, ["estimated", "unobservable"])],
)
def test_borderline_magnitude_may_lack_its_angle_only_if_that_is_borderline_too(has_angle, expected):
    feeder = Feeder(node_count=2)
    feeder.add_power_sensor(feeder.lines[0])
    feeder.add_voltage_sensor(feeder.nodes[0], sigma_pu=0.2, has_angle=has_angle)

    assert list_accepted_statuses(feeder) == expected


def test_angle_limit_is_in_radians():
    feeder = Feeder(node_count=2)
    feeder.elements[feeder.source]["u_ref"] = 1.1
    feeder.add_power_sensor(feeder.lines[0])
    feeder.add_voltage_sensor(feeder.nodes[0], sigma_pu=0.19, has_angle=True)

    reference = evaluate_true_voltages(feeder.simulate_network(), PowerFlow(feeder.dataset).node_voltages)

    assert reference.statuses[0] == "estimated"


@pytest.mark.parametrize(("has_angle", "expected"), [(True, ["estimated"]), (False, ["unobservable"])])
def test_global_current_determines_the_far_end_only_with_a_phasor(has_angle, expected):
    feeder = Feeder(node_count=2)
    feeder.add_current_sensor(feeder.lines[0], is_global=True)
    feeder.add_voltage_sensor(feeder.nodes[0], has_angle=has_angle)

    assert list_accepted_statuses(feeder) == expected


def test_global_current_at_an_undetermined_angle_determines_no_more_without_load_than_with_it():
    network = generate_random_network(169)
    is_unobservable = NetworkComparison(network).reference.null_space_statuses == "unobservable"
    problem = Problem(network, Network(network, 50, is_idealized=True))

    assert find_undetermined_unknowns(problem)[problem.network.node_buses][is_unobservable].all()
