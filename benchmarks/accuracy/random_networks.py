"""Compares statuses, voltages and standard deviations with the reference, on random networks with missing sensors.

Where flows are undetermined, the optimum is not unique, and the results for other nodes depend slightly on which one is
linearized. The reference is therefore solved twice, from the flat start and from the truth, and its spread is accepted.
"""

from collections import Counter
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
from gridse_check.reference.observability import SIGMA_LIMIT_PU, BusStatus
from gridse_check.simulation import PowerFlow

References = tuple[ReferenceEstimate, ReferenceEstimate]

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


def compute_voltage_spread(first: ReferenceEstimate, second: ReferenceEstimate) -> FloatArray:
    magnitude_spread = abs(abs(first.voltages) - abs(second.voltages))
    return np.where(first.statuses == BusStatus.ESTIMATED, abs(first.voltages - second.voltages), magnitude_spread)


def find_disagreements(estimate: Estimate, references: References, mode: Mode) -> dict[str, str]:
    """Returns a description of the first disagreeing node, for each attribute that has one."""
    first, second = references
    is_comparable = estimate.has_magnitude & (estimate.statuses == first.statuses)
    errors = estimate.compute_errors(first.voltages)
    tolerances = mode.tolerance_pu + mode.tolerance_in_sigmas * first.sigmas + compute_voltage_spread(first, second)
    sigmas = get_node_column(estimate.output, "u_sigma_pu")
    min_sigmas = np.minimum(first.sigmas, second.sigmas) * (1 - mode.relative_sigma_tolerance)
    max_sigmas = np.maximum(first.sigmas, second.sigmas) * (1 + mode.relative_sigma_tolerance)
    disagreements = {}
    for attribute, disagrees in (
        ("status", estimate.find_status_mismatches(first) & estimate.find_status_mismatches(second)),
        ("voltage", is_comparable & ~(errors <= tolerances)),
        ("sigma", is_comparable & ~((min_sigmas <= sigmas) & (sigmas <= max_sigmas))),
    ):
        for index in np.flatnonzero(disagrees)[:1]:
            node = estimate.output["node"][index]
            disagreements[attribute] = (
                f"{attribute} of {disagrees.sum()} of {len(disagrees)} nodes; node {node['id']} is {node['status']} "
                f"with sigma {sigmas[index]:.3g}, expected {first.statuses[index]} with {first.sigmas[index]:.3g}, "
                f"distance {errors[index]:.2g} pu"
            )
    return disagreements


def count_reference_nodes(first: ReferenceEstimate, second: ReferenceEstimate) -> Counter[str]:
    has_spread = compute_voltage_spread(first, second) > ONE_PASS.tolerance_in_sigmas * first.sigmas
    depends_on_start = (first.statuses != second.statuses) | (has_spread & (first.sigmas <= SIGMA_LIMIT_PU))
    counts = Counter(first.statuses.tolist())
    counts["borderline"] = int(np.not_equal(*first.borderline_statuses).sum())
    counts["determined only through losses or shunts"] = int((first.statuses != first.no_load_statuses).sum())
    counts["dependent on the start"] = int(depends_on_start.sum())
    return Counter({f"reference: nodes that are {name}": count for name, count in counts.items()})


def check_network(options: Options, seed: int) -> Counter[str]:
    network = generate_random_network(seed)
    truth = PowerFlow(network)
    reference = compute_reference_estimate(network)
    references = reference, compute_reference_estimate(network, initial_bus_voltages=truth.voltages)
    counts = count_reference_nodes(*references)
    counts["reference: regularized networks"] = int(not reference.is_optimum)
    with create_case(options) as case:
        for mode, zone_size in product(MODES, ZONE_SIZES):
            estimate = case.estimate_network(network, "--keep-bad-data", f"--zone-size={zone_size}", *mode.arguments)
            # Without an optimum to converge to, the reference is itself approximate.
            disagreements = find_disagreements(estimate, references, mode if reference.is_optimum else ONE_PASS)
            max_error = estimate.compute_normalized_errors(np.abs(truth.node_voltages)).max(initial=0)
            if max_error > OUTLIER_THRESHOLD:
                disagreements["outlier"] = f"a magnitude is {max_error:.3g} sigma from the truth"
            for attribute, message in disagreements.items():
                counts[f"{mode.name} {attribute}"] = 1
                report_failure(options, case, f"seed-{seed}-{mode.name}-zone-size-{zone_size}", message)
            counts["statuses"] += len(reference.statuses)
            counts["identical statuses"] += int((estimate.statuses == reference.statuses).sum())
    return counts


def measure_metrics(options: Options) -> Iterator[Metric]:
    counts = sum_counters(map_seeds(check_network, options))
    yield Metric("networks", options.networks)
    yield from (Metric(name, counts[name]) for name in sorted(counts) if name.startswith("reference"))
    yield Metric(
        "statuses that agree without any allowance, %", 100 * counts["identical statuses"] / counts["statuses"]
    )
    for mode in MODES:
        outlier_count = counts[f"{mode.name} outlier"]
        yield Metric(f"{mode.name}: networks with an error above {OUTLIER_THRESHOLD} sigma", outlier_count, maximum=0)
        for attribute in ("status", "voltage", "sigma"):
            network_count = counts[f"{mode.name} {attribute}"]
            yield Metric(f"{mode.name}: networks with a different {attribute}", network_count, maximum=0)


if __name__ == "__main__":
    report_and_exit(measure_metrics(create_parser(__doc__, seed_count=1000).parse_args()))
