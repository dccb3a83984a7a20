"""Compares statuses, voltages and standard deviations with the reference, on random networks with missing sensors."""

import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import product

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

from gridse_check.case import Case
from gridse_check.comparison import (
    CONVERGED,
    ONE_PASS,
    VALUE_ATTRIBUTES,
    Mode,
    NetworkComparison,
    compute_polar_distances,
    get_polar_sigmas,
    get_polar_values,
)
from gridse_check.noise_samples import NoiseSamples
from gridse_check.random_network import generate_random_network
from gridse_check.reference.dataset import apply_update
from gridse_check.reference.estimator import ReferenceEstimate

MODES = ONE_PASS, CONVERGED
ZONE_SIZES = 2, 7, 25, 1000
SAMPLES_PER_ZONE_SIZE = 10
STATUS_CRITERIA = "undetermined value", "rank deficiency", "status"
OPTIMUM_CRITERIA = "magnitude", "angle", "sigma"
ALL_CRITERIA = *STATUS_CRITERIA, "outlier", *OPTIMUM_CRITERIA

# No network may violate these criteria. Other violations are counted without a limit, because one Gauss-Newton step of
# the reference from the true voltages has them too (journal/reference-estimator.md).
REQUIRED_CRITERIA = {
    "well-conditioned, one-pass": ALL_CRITERIA,
    "well-conditioned, converged": ALL_CRITERIA,
    "ill-conditioned, one-pass": (*STATUS_CRITERIA, "outlier"),
    "ill-conditioned, converged": ALL_CRITERIA,
    "no optimum, one-pass": (*STATUS_CRITERIA, "outlier"),
    "no optimum, converged": (*STATUS_CRITERIA, "outlier"),
    "exact readings": (*STATUS_CRITERIA, "magnitude", "angle"),
    "repeated noise": (
        "magnitude error above the bound",
        "angle error above the bound",
        "sigma too small",
        "sigma too large",
        "withheld magnitude",
    ),
}


@dataclass
class NetworkResult:
    """Each violation is a key of REQUIRED_CRITERIA and a criterion."""

    counts: Counter[str]
    violations: set[tuple[str, str]] = field(default_factory=set)
    noise_samples: NoiseSamples | None = None


def count_reference_nodes(first: ReferenceEstimate, second: ReferenceEstimate) -> Counter[str]:
    spread = compute_polar_distances(get_polar_values(second), first)
    has_spread = spread > ONE_PASS.tolerance_pu + ONE_PASS.tolerance_in_sigmas * get_polar_sigmas(first)
    depends_on_start = (first.statuses != second.statuses) | has_spread.any(axis=0)
    counts = Counter(first.statuses.tolist())
    counts["borderline"] = int(np.not_equal(*first.borderline_statuses).sum())
    counts["determined only through losses or shunts"] = int((first.statuses != first.no_load_statuses).sum())
    counts["dependent on the start"] = int(depends_on_start.sum())
    return Counter({f"reference: nodes that are {name}": count for name, count in counts.items()})


def classify_network(comparison: NetworkComparison) -> str:
    if not comparison.reference.is_optimum:
        return "no optimum"
    return "well-conditioned" if comparison.is_well_conditioned else "ill-conditioned"


class NetworkCheck:
    def __init__(self, options: Options, case: Case, seed: int) -> None:
        self._options, self._case, self._seed = options, case, seed
        self._network = generate_random_network(seed)
        self._comparison = NetworkComparison(self._network)
        self._result = NetworkResult(count_reference_nodes(*self._comparison.references))
        self._result.counts[f"networks: {classify_network(self._comparison)}"] = 1

    def _record_violations(self, group: str, case_name: str, violations: dict[str, str]) -> None:
        for criterion, message in violations.items():
            self._result.violations.add((group, criterion))
            if criterion in REQUIRED_CRITERIA[group]:
                report_failure(self._options, self._case, f"seed-{self._seed}-{case_name}", f"{group}: {message}")

    def _check_optimum(self, mode: Mode, zone_size: int) -> None:
        comparison, arguments = self._comparison, ("--keep-bad-data", f"--zone-size={zone_size}", *mode.arguments)
        estimate = self._case.estimate_network(self._network, *arguments)
        violations = comparison.find_disagreements(estimate, mode)
        # A displacement of k sigma from the optimum raises the cost by at least k squared.
        if (
            violations.keys() & VALUE_ATTRIBUTES
            and comparison.compute_excess_cost(estimate) > mode.tolerance_in_sigmas**2
        ):
            violations["value with a higher WLS cost"] = "the published values raise the WLS cost"
        max_error = estimate.compute_normalized_errors(np.abs(comparison.truth.node_voltages)).max(initial=0)
        if max_error > OUTLIER_THRESHOLD:
            violations["outlier"] = f"a magnitude is {max_error:.3g} sigma from the truth"
        group = f"{classify_network(comparison)}, {mode.name}"
        self._record_violations(group, f"{mode.name}-zone-size-{zone_size}", violations)

    def _check_simulated_readings(self) -> None:
        """Runs one pass on exact readings, whose optimum is the truth, and on new noise for each zone size."""
        truth, rng = self._comparison.truth, np.random.default_rng([self._seed, 1])
        exact_readings = truth.simulate_readings()
        exact_comparison = NetworkComparison(apply_update(self._network, exact_readings))
        noisy_estimates = []
        for zone_size in ZONE_SIZES:
            updates = [exact_readings, *(truth.simulate_readings(rng) for _ in range(SAMPLES_PER_ZONE_SIZE))]
            self._case.write_files(self._network, updates)
            exact_estimate, *estimates = self._case.estimate_files("--keep-bad-data", f"--zone-size={zone_size}")
            violations = exact_comparison.find_disagreements(exact_estimate, ONE_PASS)
            self._record_violations("exact readings", f"exact-zone-size-{zone_size}", violations)
            noisy_estimates += estimates
        self._result.noise_samples = NoiseSamples(noisy_estimates, exact_comparison.reference_at_truth)
        self._record_violations("repeated noise", "noise", self._result.noise_samples.find_violations())

    def run_checks(self) -> NetworkResult:
        for mode, zone_size in product(MODES, ZONE_SIZES):
            self._check_optimum(mode, zone_size)
        if not self._comparison.is_well_conditioned:
            self._check_simulated_readings()
        return self._result


def check_network(options: Options, seed: int) -> NetworkResult:
    with create_case(options) as case:
        return NetworkCheck(options, case, seed).run_checks()


def summarize_violations(results: list[NetworkResult]) -> Iterator[Metric]:
    counts = Counter(violation for result in results for violation in result.violations)
    for group, required_criteria in REQUIRED_CRITERIA.items():
        violated_criteria = sorted(criterion for name, criterion in counts if name == group)
        for criterion in dict.fromkeys([*required_criteria, *violated_criteria]):
            maximum = 0 if criterion in required_criteria else math.inf
            yield Metric(f"{group}: {criterion}, networks", counts[group, criterion], maximum=maximum)


def summarize_noise_samples(networks: list[NoiseSamples]) -> Iterator[Metric]:
    errors = np.concatenate([samples.errors_in_published_sigmas for samples in networks], axis=-1)
    errors = errors[np.isfinite(errors)]
    yield Metric("repeated noise: magnitudes", len(errors))
    yield Metric("repeated noise: coverage of the 95% interval, %", 100 * float(np.mean(errors <= 1.96)), 93, 97)
    yield Metric("repeated noise: largest error in sigmas", errors.max(), maximum=OUTLIER_THRESHOLD)
    errors = np.concatenate([samples.errors_in_bound_sigmas for samples in networks], axis=-1)
    for quantity, ratio in zip(("magnitude", "angle"), np.sqrt(np.nanmean(errors**2, axis=(0, 2))), strict=True):
        yield Metric(f"repeated noise: RMS {quantity} error over the bound", ratio, maximum=1.1)


def measure_metrics(options: Options) -> Iterator[Metric]:
    results = map_seeds(check_network, options)
    counts = sum_counters(result.counts for result in results)
    yield from (Metric(name, counts[name]) for name in sorted(counts))
    yield from summarize_violations(results)
    if noise_samples := [result.noise_samples for result in results if result.noise_samples]:
        yield from summarize_noise_samples(noise_samples)


if __name__ == "__main__":
    report_and_exit(measure_metrics(create_parser(__doc__, seed_count=1500).parse_args()))
