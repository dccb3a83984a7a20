"""Checks that the comparison with the reference accepts correct estimates and reports injected errors."""

import numpy as np
import pytest

from gridse_check.comparison import (
    CONVERGED_LIMITS,
    EXACT_MODEL_LIMITS,
    INEXACT_MODEL_LIMITS,
    Comparison,
    PublishedNodes,
)
from gridse_check.reference.error_model import PLAIN_WLS, ErrorModel, Tolerances
from gridse_check.reference.estimator import compute_reference_estimate
from small_networks import Feeder, MeteredFeeder


def create_correct_comparison(network, model=PLAIN_WLS):
    """Returns the comparison of the reference with a copy of itself, which may be edited before its first use."""
    reference = compute_reference_estimate(network, model)
    columns = reference.statuses, abs(reference.voltages), np.angle(reference.voltages), reference.sigmas
    return Comparison(PublishedNodes([node["id"] for node in network["node"]], *map(np.copy, columns)), reference)


def test_correct_estimate_is_accepted():
    assert create_correct_comparison(MeteredFeeder().simulate_network()).find_disagreements(CONVERGED_LIMITS) == {}


@pytest.mark.parametrize("status", ["magnitude_only", "inferred", "unobservable", "deenergized"])
def test_wrong_status_is_reported(status):
    comparison = create_correct_comparison(MeteredFeeder().simulate_network())

    comparison.published.statuses[5] = status

    assert comparison.find_disagreements(EXACT_MODEL_LIMITS).keys() == {"status"}


@pytest.mark.parametrize(
    ("limits", "error"), [(INEXACT_MODEL_LIMITS, 2e-3), (EXACT_MODEL_LIMITS, 5e-4), (CONVERGED_LIMITS, 2e-5)]
)
@pytest.mark.parametrize(
    ("column", "expected"), [("magnitudes", "magnitude"), ("angles", "angle"), ("sigmas", "relative sigma")]
)
def test_wrong_value_is_reported(limits, error, column, expected):
    comparison = create_correct_comparison(MeteredFeeder().simulate_network())

    getattr(comparison.published, column)[5] += error

    assert comparison.find_disagreements(limits).keys() == {expected}


def test_wrong_sigma_is_found_in_a_network_too_large_to_solve_for_each(monkeypatch):
    monkeypatch.setattr("gridse_check.comparison.MAX_EXACT_SIGMA_COUNT", 2)
    comparison = create_correct_comparison(MeteredFeeder().simulate_network())

    comparison.published.sigmas[5] *= 2

    assert comparison.find_disagreements(EXACT_MODEL_LIMITS).keys() == {"relative sigma"}


@pytest.mark.parametrize(("factor", "expected"), [(1, set()), (1.05, {"relative sigma"}), (0.9, {"relative sigma"})])
def test_doubted_tap_explains_only_its_own_effect_on_the_sigmas(case, factor, expected):
    case.generate_files("--scale=0.02", "--snapshots=1")
    comparison = create_correct_comparison(case.read_network(), ErrorModel(Tolerances(tap_fault=1e-5)))
    sigmas, fault_variances = comparison.published.sigmas, comparison.reference.solution.fault_variances.copy()
    fault_variances[-1] = 1

    sigmas[:] = factor * comparison.reference.compute_sigmas(np.arange(len(sigmas)), fault_variances)

    assert (sigmas / comparison.reference.sigmas).max() > 1.5
    assert comparison.find_disagreements(EXACT_MODEL_LIMITS).keys() == expected


def list_accepted_statuses(feeder):
    """Returns those of the last node."""
    comparison = create_correct_comparison(feeder.simulate_network())

    def is_accepted(status):
        comparison.published.statuses[-1] = status
        return comparison.compare_statuses().is_accepted

    return list(filter(is_accepted, ["estimated", "magnitude_only", "inferred", "unobservable"]))


@pytest.mark.parametrize(
    ("sigma_pu", "expected"), [(0.05, ["estimated"]), (0.2, ["estimated", "unobservable"]), (0.6, ["unobservable"])]
)
def test_only_a_sigma_near_the_limit_allows_either_status(sigma_pu, expected):
    feeder = Feeder(node_count=2)
    feeder.add_power_sensor(feeder.lines[0])
    feeder.add_voltage_sensor(feeder.nodes[0], sigma_pu=sigma_pu)

    assert list_accepted_statuses(feeder) == expected


@pytest.mark.parametrize(("has_angle", "expected"), [(True, ["estimated"]), (False, ["unobservable"])])
def test_global_current_determines_the_far_end_only_with_a_phasor(has_angle, expected):
    feeder = Feeder(node_count=2)
    feeder.add_current_sensor(feeder.lines[0], is_global=True)
    feeder.add_voltage_sensor(feeder.nodes[0], has_angle=has_angle)

    assert list_accepted_statuses(feeder) == expected
