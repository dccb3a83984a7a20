"""Compares statuses, voltages and standard deviations with the reference, on random networks with missing sensors.

Where flows are undetermined, the optimum is not unique, and the results for other nodes depend slightly on which one is
linearized. The reference is therefore solved twice, from the flat start and from the truth, and its spread is accepted.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import product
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
from gridse_check.reference.arrays import FloatArray
from gridse_check.reference.estimator import ReferenceEstimate, compute_reference_estimate
from gridse_check.reference.observability import BusStatus
from gridse_check.simulation import PowerFlow

References = tuple[ReferenceEstimate, ReferenceEstimate]

ZONE_SIZES = 2, 7, 25, 1000
COMPARED_ATTRIBUTES = "status", "magnitude", "angle", "sigma"
WELL_CONDITIONED_SIGMA = 0.02


class Mode(NamedTuple):
    """A magnitude or angle agrees within tolerance_pu + tolerance_in_sigmas * (its standard deviation)."""

    name: str
    arguments: tuple[str, ...]
    tolerance_pu: float
    tolerance_in_sigmas: float
    relative_sigma_tolerance: float


ONE_PASS = Mode("one-pass", (), 2e-4, 0.1, 0.1)
MODES = ONE_PASS, Mode("converged", ("--converge",), 1e-7, 1e-3, 0.01)


class NetworkResult(NamedTuple):
    """A network is well-conditioned if it has an optimum and no published sigma above WELL_CONDITIONED_SIGMA."""

    counts: Counter[str]
    is_well_conditioned: bool
    failures: set[tuple[Mode, str]]
    distances_in_sigmas: defaultdict[Mode, list[float]]


def get_polar_values(reference: ReferenceEstimate) -> FloatArray:
    return np.array([abs(reference.voltages), np.angle(reference.voltages)])


def get_polar_sigmas(reference: ReferenceEstimate) -> FloatArray:
    """Returns the rows (magnitude, angle), with NaN where the status has no such value."""
    has_angle = reference.statuses == BusStatus.ESTIMATED
    has_magnitude = has_angle | (reference.statuses == BusStatus.MAGNITUDE_ONLY)
    return np.where([has_magnitude, has_angle], [reference.sigmas, reference.angle_sigmas], np.nan)


def compute_polar_distances(values: FloatArray, reference: ReferenceEstimate) -> FloatArray:
    magnitude_differences, angle_differences = values - get_polar_values(reference)
    return np.abs([magnitude_differences, np.angle(np.exp(1j * angle_differences))])


def compute_published_distances(estimate: Estimate, reference: ReferenceEstimate) -> FloatArray:
    values = np.array([get_node_column(estimate.output, attribute) for attribute in ("u_pu", "u_angle")])
    return compute_polar_distances(values, reference)


def find_disagreements(estimate: Estimate, references: References, mode: Mode) -> dict[str, str]:
    """Returns a description of the first disagreeing node, for each attribute that has one."""
    first, second = references
    is_comparable = estimate.has_magnitude & (first.statuses != BusStatus.UNOBSERVABLE)
    has_angle = (estimate.statuses == BusStatus.ESTIMATED) & (first.statuses == BusStatus.ESTIMATED)
    distances = compute_published_distances(estimate, first)
    spread = compute_polar_distances(get_polar_values(second), first)
    is_close = distances <= mode.tolerance_pu + mode.tolerance_in_sigmas * get_polar_sigmas(first) + spread
    sigmas = get_node_column(estimate.output, "u_sigma_pu")
    min_sigmas = np.minimum(first.sigmas, second.sigmas) * (1 - mode.relative_sigma_tolerance)
    max_sigmas = np.maximum(first.sigmas, second.sigmas) * (1 + mode.relative_sigma_tolerance)
    disagreements = {}
    for attribute, disagrees in (
        ("status", estimate.find_status_mismatches(first) & estimate.find_status_mismatches(second)),
        ("magnitude", is_comparable & ~is_close[0]),
        ("angle", has_angle & ~is_close[1]),
        ("sigma", is_comparable & ~((min_sigmas <= sigmas) & (sigmas <= max_sigmas))),
    ):
        for index in np.flatnonzero(disagrees)[:1]:
            node = estimate.output["node"][index]
            disagreements[attribute] = (
                f"{attribute} of {disagrees.sum()} of {len(disagrees)} nodes; node {node['id']} is {node['status']} "
                f"with sigma {sigmas[index]:.3g}, expected {first.statuses[index]} with {first.sigmas[index]:.3g}, "
                f"distance {distances[0, index]:.2g} pu and {distances[1, index]:.2g} rad"
            )
    return disagreements


def count_reference_nodes(first: ReferenceEstimate, second: ReferenceEstimate) -> Counter[str]:
    spread = compute_polar_distances(get_polar_values(second), first)
    has_spread = spread > ONE_PASS.tolerance_pu + ONE_PASS.tolerance_in_sigmas * get_polar_sigmas(first)
    depends_on_start = (first.statuses != second.statuses) | has_spread.any(axis=0)
    counts = Counter(first.statuses.tolist())
    counts["borderline"] = int(np.not_equal(*first.borderline_statuses).sum())
    counts["determined only through losses or shunts"] = int((first.statuses != first.no_load_statuses).sum())
    counts["dependent on the start"] = int(depends_on_start.sum())
    return Counter({f"reference: nodes that are {name}": count for name, count in counts.items()})


def compute_distances_in_sigmas(estimate: Estimate, reference: ReferenceEstimate) -> list[float]:
    """Omits the reference angles, whose sigma is 0 but for rounding."""
    distances, sigmas = compute_published_distances(estimate, reference), get_polar_sigmas(reference)
    is_comparable = np.isfinite(distances) & (sigmas > 1e-9)
    return (distances[is_comparable] / sigmas[is_comparable]).tolist()


def check_network(options: Options, seed: int) -> NetworkResult:
    network = generate_random_network(seed)
    truth = PowerFlow(network)
    reference = compute_reference_estimate(network)
    references = reference, compute_reference_estimate(network, initial_bus_voltages=truth.voltages)
    is_well_conditioned = reference.is_optimum and not np.any(get_polar_sigmas(reference) > WELL_CONDITIONED_SIGMA)
    result = NetworkResult(count_reference_nodes(*references), is_well_conditioned, set(), defaultdict(list))
    result.counts["reference: regularized networks"] = int(not reference.is_optimum)
    with create_case(options) as case:
        for mode, zone_size in product(MODES, ZONE_SIZES):
            estimate = case.estimate_network(network, "--keep-bad-data", f"--zone-size={zone_size}", *mode.arguments)
            # Without an optimum to converge to, the reference is itself approximate.
            disagreements = find_disagreements(estimate, references, mode if reference.is_optimum else ONE_PASS)
            max_error = estimate.compute_normalized_errors(np.abs(truth.node_voltages)).max(initial=0)
            if max_error > OUTLIER_THRESHOLD:
                disagreements["outlier"] = f"a magnitude is {max_error:.3g} sigma from the truth"
            for attribute, message in disagreements.items():
                result.failures.add((mode, attribute))
                report_failure(options, case, f"seed-{seed}-{mode.name}-zone-size-{zone_size}", message)
            result.distances_in_sigmas[mode] += compute_distances_in_sigmas(estimate, reference)
            result.counts["statuses"] += len(reference.statuses)
            result.counts["equal statuses"] += int((estimate.statuses == reference.statuses).sum())
    return result


def summarize_mode(mode: Mode, results: list[NetworkResult]) -> Iterator[Metric]:
    outlier_count = sum((mode, "outlier") in result.failures for result in results)
    yield Metric(f"{mode.name}: networks with an error above {OUTLIER_THRESHOLD} sigma", outlier_count, maximum=0)
    for attribute in COMPARED_ATTRIBUTES:
        failed = [result for result in results if (mode, attribute) in result.failures]
        yield Metric(f"{mode.name}: networks with a different {attribute}", len(failed), maximum=0)
        yield Metric(f"{mode.name}:   of those, well-conditioned", sum(result.is_well_conditioned for result in failed))
    distances = np.concatenate([result.distances_in_sigmas[mode] for result in results])
    for percentile in (50, 99, 99.9, 100):
        yield Metric(f"{mode.name}: distance in sigmas, p{percentile}", float(np.percentile(distances, percentile)))


def measure_metrics(options: Options) -> Iterator[Metric]:
    results = map_seeds(check_network, options)
    counts = sum_counters(result.counts for result in results)
    yield Metric("networks", len(results))
    yield Metric("well-conditioned networks", sum(result.is_well_conditioned for result in results))
    yield from (Metric(name, counts[name]) for name in sorted(counts) if name.startswith("reference"))
    yield Metric("statuses that agree without any allowance, %", 100 * counts["equal statuses"] / counts["statuses"])
    for mode in MODES:
        yield from summarize_mode(mode, results)


if __name__ == "__main__":
    report_and_exit(measure_metrics(create_parser(__doc__, seed_count=1000).parse_args()))
