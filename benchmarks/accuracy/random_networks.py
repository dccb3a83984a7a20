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

from gridse_check.comparison import CONVERGED_LIMITS, ONE_PASS_LIMITS, Limits
from gridse_check.random_network import generate_random_network
from gridse_check.reference.dataset import Dataset
from gridse_check.reference.error_model import NO_FAULTS, STARTING_TOLERANCES, Tolerances
from gridse_check.reference.estimator import compute_reference_estimate
from gridse_check.reference.solver import ConvergenceError
from gridse_check.simulation import PowerFlow

LIMITS = ONE_PASS_LIMITS._replace(small_sigma=ONE_PASS_LIMITS.sigma)
# The checks of the weights and of a feeder's median sigma count together.
OTHER_CRITERION = "other checks"
CRITERIA = "status", "magnitude", "angle", "relative sigma", "outlier", OTHER_CRITERION
# One linearization leaves an error of (2 sigma)^2 / 2, which equals the limit of one pass at this sigma.
WELL_DETERMINED_SIGMA = 0.01


class Mode(NamedTuple):
    name: str
    arguments: tuple[str, ...]
    limits: Limits
    tolerances: Tolerances = NO_FAULTS
    zone_sizes: tuple[int, ...] = 2, 7, 25, 1000


MODES = (
    Mode("exact-model", (), LIMITS),
    Mode("exact-model-converged", ("--converge",), LIMITS),
    Mode("starting-tolerances", ("--weights",), LIMITS, STARTING_TOLERANCES, zone_sizes=(25, 60, 1000)),
)
PLAIN_WLS_MODES = (
    Mode("plain-wls", ("--keep-bad-data",), LIMITS),
    Mode("plain-wls-converged", ("--keep-bad-data", "--converge"), CONVERGED_LIMITS),
)


def is_well_determined(network: Dataset) -> bool:
    try:
        reference = compute_reference_estimate(network)
        return bool(reference.polar_sigmas[:, reference.voltages != 0].max() <= WELL_DETERMINED_SIGMA)
    except ConvergenceError:
        return False


def check_network(options: Options, seed: int) -> Counter[str]:
    """Returns 1 for each mode that ran, and for each of its criteria that failed at some zone size."""
    network, counts = generate_random_network(seed), Counter[str]()
    true_magnitudes = np.abs(PowerFlow(network).node_voltages)
    modes = MODES + PLAIN_WLS_MODES * is_well_determined(network)
    with create_case(options) as case:
        for mode, zone_size in ((item, size) for item in modes for size in item.zone_sizes):
            case.tolerances = mode.tolerances._asdict()
            estimate = case.estimate_network(network, f"--zone-size={zone_size}", *mode.arguments)
            if estimate.report["causes"] and "weights" not in estimate.report:
                # The error bars cover the listed causes, which the reference learns only from the weights.
                estimate = case.estimate_network(network, f"--zone-size={zone_size}", *mode.arguments, "--weights")
            violations = estimate.find_disagreements(network, mode.limits)
            if (max_error := estimate.compute_normalized_errors(true_magnitudes).max(initial=0)) > OUTLIER_THRESHOLD:
                violations["outlier"] = f"a magnitude is {max_error:.3g} sigma from the truth"
            counts[mode.name] = 1
            for criterion, message in violations.items():
                counts[f"{mode.name}: {criterion if criterion in CRITERIA else OTHER_CRITERION}"] = 1
                report_failure(options, case, f"seed-{seed}-{mode.name}-zone-size-{zone_size}", message)
    return counts


def measure_metrics(options: Options) -> Iterator[Metric]:
    counts = sum_counters(map_seeds(check_network, options))
    for mode in MODES + PLAIN_WLS_MODES:
        yield Metric(f"{mode.name}: networks", counts[mode.name], minimum=1)
        for name in (f"{mode.name}: {criterion}" for criterion in CRITERIA):
            yield Metric(f"{name}, failing networks", counts[name], maximum=0)


if __name__ == "__main__":
    report_and_exit(measure_metrics(create_parser(__doc__, seed_count=1500).parse_args()))
