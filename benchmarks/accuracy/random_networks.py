"""Compares statuses, voltages and standard deviations with the reference, on random networks with missing sensors."""

from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from harness import (
    OUTLIER_THRESHOLD,
    Metric,
    Options,
    create_case,
    create_parser,
    map_seeds,
    report_and_exit,
    report_failure,
    sum_counters,
)

from gridse_check.estimate import Estimate, get_node_column
from gridse_check.random_network import generate_random_network
from gridse_check.reference.estimator import ReferenceEstimate, compute_reference_estimate
from gridse_check.reference.solver import ConvergenceError
from gridse_check.simulation import PowerFlow

ZONE_SIZES = 2, 7, 25, 1000


class Mode(NamedTuple):
    """A voltage agrees within tolerance_pu + tolerance_in_sigmas * (the node's standard deviation)."""

    name: str
    arguments: tuple[str, ...]
    tolerance_pu: float
    tolerance_in_sigmas: float
    relative_sigma_tolerance: float


ONE_PASS = Mode("one-pass", (), 2e-4, 0.1, 0.1)
MODES = ONE_PASS, Mode("converged", ("--converge",), 1e-7, 1e-3, 0.01)


def find_disagreements(estimate: Estimate, reference: ReferenceEstimate, mode: Mode) -> dict[str, str]:
    """Returns a description of the first disagreeing node, for each attribute that has one."""
    is_comparable = estimate.has_magnitude & (estimate.statuses == reference.statuses)
    sigmas = np.where(is_comparable, reference.sigmas, np.inf)
    errors = estimate.compute_errors(reference.voltages)
    sigma_errors = abs(get_node_column(estimate.output, "u_sigma_pu") - sigmas)
    disagreements = {}
    for attribute, disagrees in (
        ("status", estimate.find_status_mismatches(reference)),
        ("voltage", ~(errors <= mode.tolerance_pu + mode.tolerance_in_sigmas * sigmas)),
        ("sigma", is_comparable & ~(sigma_errors <= mode.relative_sigma_tolerance * sigmas)),
    ):
        for index in np.flatnonzero(disagrees)[:1]:
            node = estimate.output["node"][index]
            disagreements[attribute] = (
                f"{attribute} of {disagrees.sum()} of {len(disagrees)} nodes; node {node['id']} is {node['status']} "
                f"with sigma {node.get('u_sigma_pu', np.nan):.3g}, expected {reference.statuses[index]} with "
                f"{reference.sigmas[index]:.3g}, distance {errors[index]:.2g} pu"
            )
    return disagreements


def check_network(options: Options, seed: int) -> Counter[str]:
    network = generate_random_network(seed)
    try:
        reference = compute_reference_estimate(network)
    except ConvergenceError:
        return Counter(no_reference=1)
    counts = Counter(reference.statuses.tolist())
    counts["borderline"] = int(np.not_equal(*reference.borderline_statuses).sum())
    counts["regularized"] = int(not reference.is_optimum)
    true_magnitudes = np.abs(PowerFlow(network).node_voltages)
    with create_case(options) as case:
        for mode in MODES:
            # Without an optimum to converge to, the reference is itself approximate.
            tolerances = mode if reference.is_optimum else ONE_PASS
            for zone_size in ZONE_SIZES:
                estimate = case.estimate_network(
                    network, "--keep-bad-data", f"--zone-size={zone_size}", *mode.arguments
                )
                disagreements = find_disagreements(estimate, reference, tolerances)
                if (error := estimate.compute_normalized_errors(true_magnitudes).max(initial=0)) > OUTLIER_THRESHOLD:
                    disagreements["outlier"] = f"a magnitude is {error:.3g} sigma from the truth"
                for attribute, message in disagreements.items():
                    counts[f"{mode.name} {attribute}"] = 1
                    report_failure(options, case, f"seed-{seed}-{mode.name}-zone-size-{zone_size}", message)
    return counts


def measure_metrics(options: Options) -> Iterator[Metric]:
    counts = sum_counters(map_seeds(check_network, options))
    yield Metric("networks", options.networks)
    yield Metric("networks without a reference estimate", counts["no_reference"], maximum=0)
    yield Metric("networks with a regularized reference estimate", counts["regularized"])
    for status in ("estimated", "magnitude_only", "unobservable", "deenergized", "borderline"):
        yield Metric(f"reference: {status} nodes", counts[status])
    for mode in MODES:
        outlier_count = counts[f"{mode.name} outlier"]
        yield Metric(f"{mode.name}: networks with an error above {OUTLIER_THRESHOLD} sigma", outlier_count, maximum=0)
        for attribute in ("status", "voltage", "sigma"):
            yield Metric(
                f"{mode.name}: networks with a different {attribute}", counts[f"{mode.name} {attribute}"], maximum=0
            )


if __name__ == "__main__":
    report_and_exit(measure_metrics(create_parser(__doc__, seed_count=1000).parse_args()))
