"""Compares statuses, voltages and standard deviations with the reference, on random networks with missing sensors."""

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

from gridse_check.comparison import (
    CONVERGED,
    ONE_PASS,
    VALUE_ATTRIBUTES,
    Mode,
    NetworkComparison,
    compute_polar_distances,
    compute_published_distances,
    get_polar_sigmas,
    get_polar_values,
)
from gridse_check.estimate import Estimate
from gridse_check.random_network import generate_random_network
from gridse_check.reference.estimator import ReferenceEstimate

MODES = ONE_PASS, CONVERGED
ZONE_SIZES = 2, 7, 25, 1000
COMPARED_ATTRIBUTES = "status", "magnitude", "angle", "sigma"
WELL_CONDITIONED_SIGMA = 0.02


class NetworkResult(NamedTuple):
    """A network is well-conditioned if it has an optimum and no published sigma above WELL_CONDITIONED_SIGMA."""

    counts: Counter[str]
    is_well_conditioned: bool
    failures: set[tuple[Mode, str]]
    distances_in_sigmas: defaultdict[Mode, list[float]]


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
    comparison = NetworkComparison(network)
    reference = comparison.reference
    is_well_conditioned = reference.is_optimum and not np.any(get_polar_sigmas(reference) > WELL_CONDITIONED_SIGMA)
    result = NetworkResult(count_reference_nodes(*comparison.references), is_well_conditioned, set(), defaultdict(list))
    result.counts["reference: regularized networks"] = int(not reference.is_optimum)
    with create_case(options) as case:
        for mode, zone_size in product(MODES, ZONE_SIZES):
            estimate = case.estimate_network(network, "--keep-bad-data", f"--zone-size={zone_size}", *mode.arguments)
            disagreements = comparison.find_disagreements(estimate, mode)
            different_values = VALUE_ATTRIBUTES.intersection(disagreements)
            # A displacement of k sigma from the optimum raises the cost by at least k squared.
            if different_values and comparison.compute_excess_cost(estimate) > mode.tolerance_in_sigmas**2:
                result.failures.update((mode, f"{attribute} cost") for attribute in different_values)
            max_error = estimate.compute_normalized_errors(np.abs(comparison.truth.node_voltages)).max(initial=0)
            if max_error > OUTLIER_THRESHOLD:
                disagreements["outlier"] = f"a magnitude is {max_error:.3g} sigma from the truth"
            for attribute, message in disagreements.items():
                result.failures.add((mode, attribute))
                report_failure(options, case, f"seed-{seed}-{mode.name}-zone-size-{zone_size}", message)
            result.distances_in_sigmas[mode] += compute_distances_in_sigmas(estimate, reference)
            result.counts["statuses"] += len(reference.statuses)
            result.counts["equal statuses"] += int((estimate.statuses == reference.statuses).sum())
    return result


def count_failures(results: list[NetworkResult], mode: Mode, attribute: str) -> int:
    return sum((mode, attribute) in result.failures for result in results)


def summarize_mode(mode: Mode, results: list[NetworkResult]) -> Iterator[Metric]:
    outlier_count = count_failures(results, mode, "outlier")
    yield Metric(f"{mode.name}: networks with an error above {OUTLIER_THRESHOLD} sigma", outlier_count, maximum=0)
    undetermined_count = count_failures(results, mode, "undetermined value")
    yield Metric(f"{mode.name}: networks with a published value in the null space", undetermined_count, maximum=0)
    for attribute in COMPARED_ATTRIBUTES:
        failed = [result for result in results if (mode, attribute) in result.failures]
        yield Metric(f"{mode.name}: networks with a different {attribute}", len(failed), maximum=0)
        yield Metric(f"{mode.name}:   of those, well-conditioned", sum(result.is_well_conditioned for result in failed))
        if attribute in VALUE_ATTRIBUTES:
            higher_cost_count = count_failures(failed, mode, f"{attribute} cost")
            yield Metric(f"{mode.name}:   of those, with a higher WLS cost", higher_cost_count)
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
