"""With any feeders stale, each published sigma is within 10% of that of a dense solve of the remaining rows."""

import itertools

import numpy as np
import pytest
from scipy import linalg

from gridse_check.comparison import ONE_PASS_LIMITS, Limits
from gridse_check.reference.error_model import NO_FAULTS, STARTING_TOLERANCES

MAX_RELATIVE_ERROR = 0.1
# Against a reference that chooses its own weights for an inexact model.
INDEPENDENT_WEIGHT_LIMITS = Limits(2e-4, 1, MAX_RELATIVE_ERROR, MAX_RELATIVE_ERROR)
EXACT_ROW_VARIANCE = 1e-24


def compute_dense_sigmas(reference):
    """Returns the sigma of each node's magnitude by QR of the whitened Jacobian, or NaN without rows."""
    problem, solution = reference.problem, reference.solution
    jacobian, root = problem.compute_jacobian(solution.state).toarray(), problem.compute_covariance_root(*solution)
    covariance = (root @ root.T).toarray() + EXACT_ROW_VARIANCE * np.eye(len(jacobian))
    has_rows = jacobian.any(axis=0)
    whitened = linalg.solve_triangular(linalg.cholesky(covariance), jacobian[:, has_rows], trans="T")
    inverse_factor = linalg.solve_triangular(np.linalg.qr(whitened, mode="r"), np.eye(has_rows.sum()))
    sigmas = np.full(len(has_rows), np.nan)
    sigmas[has_rows] = np.linalg.norm(inverse_factor, axis=1)
    return sigmas[problem.network.node_buses]


def assert_matches_dense_solve(case, network, stale_feeder_ids):
    """Returns the number of published sigmas."""
    options = [f"--stale-feeder={feeder_id}" for feeder_id in stale_feeder_ids]
    comparison = case.estimate_network(network, *options).compare_with_reference(network)
    if case.tolerances["impedance"]:
        assert comparison.find_disagreements(INDEPENDENT_WEIGHT_LIMITS) == {}, options
        assert case.estimate_network(network, "--weights", *options).find_disagreements(network) == {}, options
    else:
        assert comparison.find_disagreements(ONE_PASS_LIMITS) == {}, options
    nodes = np.flatnonzero(comparison.published.sigmas > 0)
    if len(nodes):
        expected = compute_dense_sigmas(comparison.reference)[nodes]
        np.testing.assert_allclose(comparison.reference.sigmas[nodes], expected, rtol=1e-6)
        np.testing.assert_allclose(
            comparison.published.sigmas[nodes], expected, MAX_RELATIVE_ERROR, err_msg=str(options)
        )
    return len(nodes)


def generate_last_snapshot(case, *options):
    """Returns its network and feeder IDs, and fixes the tolerances that gridse used for it."""
    case.generate_files("--seed=1", *options)
    *_, snapshot = case.iterate_generated_snapshots()
    report = case.estimate_files()[-1].report
    case.tolerances = report["tolerances"]
    return snapshot.dataset, {zone["feeder_id"] for zone in report["zones"]}


@pytest.mark.parametrize("tolerances", [NO_FAULTS, STARTING_TOLERANCES], ids=["exact", "starting"])
def test_every_subset_of_stale_feeders(case, tolerances):
    case.tolerances = tolerances._asdict()
    network, feeder_ids = generate_last_snapshot(case, "--scale=0.005", "--snapshots=1")
    assert len(feeder_ids) >= 5

    for count in range(len(feeder_ids)):
        for stale_feeder_ids in itertools.combinations(feeder_ids, count):
            assert_matches_dense_solve(case, network, stale_feeder_ids)


@pytest.mark.parametrize("tolerances", [{}, STARTING_TOLERANCES._asdict()], ids=["learned", "starting"])
def test_feeder_whose_substation_and_neighbors_are_stale(case, tolerances):
    """Its border has a nearly free angle, for which release 0.1.0 published up to 34 times the true sigma."""
    case.tolerances = tolerances
    network, feeder_ids = generate_last_snapshot(case, "--scale=0.02", "--switch-every=2", "--snapshots=47")

    assert assert_matches_dense_solve(case, network, feeder_ids - {127408921, 950552033}) > 100


def test_tap_without_a_phasor_beyond_its_transformer_is_confirmed(case):
    """Without the transformer's row, the buses beyond it turn freely. That must not seem to be an uncertain ratio."""
    case.tolerances = NO_FAULTS._replace(impedance=0.03, tap_fault=0.001)._asdict()
    network, _ = generate_last_snapshot(case, "--scale=0.005", "--snapshots=1")

    assert assert_matches_dense_solve(case, network, [183086676, 269458336]) > 100


def test_second_tie_to_a_stale_bus_has_an_uncertain_flow(case):
    case.generate_files("--scale=0.005", "--snapshots=1", "--seed=1403", "--meshing=dense")
    (snapshot,) = case.iterate_generated_snapshots()
    case.tolerances = NO_FAULTS._replace(impedance=0.12)._asdict()
    options = [f"--stale-feeder={feeder_id}" for feeder_id in (303349684, 35980987, 498289414, 979085136)]

    comparison = case.estimate_network(snapshot.dataset, *options).compare_with_reference(snapshot.dataset)

    assert np.nanmax(abs(comparison.sigma_ratios - 1)) < MAX_RELATIVE_ERROR
