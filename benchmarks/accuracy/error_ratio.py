"""Compares the RMS voltage error of one pass with that of converged centralized WLS, for every generator option."""

import math
from collections.abc import Iterator
from functools import partial
from typing import NamedTuple

from harness import Metric, Options, create_preset_parser, generate_case, map_seeds, report_and_exit, report_failure

from gridse_check.case import GeneratedSnapshot
from gridse_check.estimate import Estimate
from gridse_check.reference.dataset import remove_elements
from gridse_check.reference.estimator import compute_reference_estimate


class Variant(NamedTuple):
    name: str
    generator_options: tuple[str, ...]
    max_ratio: float = 1.1
    max_distance_pu: float = math.inf
    max_status_mismatch_count: float = 0


VARIANTS = (
    Variant("default", (), max_distance_pu=2e-4),
    Variant("sparse-metering", ("--metering=sparse",)),
    Variant("dense-meshing", ("--meshing=dense",)),
    Variant("extreme-loading", ("--loading=extreme",)),
    Variant("sensor-dropout", ("--sensor-dropout=0.1",)),
    Variant("stream-dropout", ("--stream-dropout=0.1",)),
    Variant("switching", ("--switch-every=1",)),
    Variant("combined", ("--metering=sparse", "--meshing=dense", "--loading=extreme")),
)


class Comparison(NamedTuple):
    """Both squared errors are summed over the values that gridse publishes."""

    squared_error: float
    reference_squared_error: float
    value_count: int
    status_mismatch_count: int
    max_distance_pu: float


def compare_snapshot(estimate: Estimate, snapshot: GeneratedSnapshot) -> Comparison:
    """The reference is given only the sensors that have no gross error."""
    reference = compute_reference_estimate(remove_elements(snapshot.dataset, snapshot.bad_sensor_ids))
    return Comparison(
        squared_error=sum(estimate.compute_errors(snapshot.true_voltages) ** 2),
        reference_squared_error=sum(estimate.compute_distances(reference.voltages, snapshot.true_voltages) ** 2),
        value_count=int(estimate.has_magnitude.sum()),
        status_mismatch_count=int(estimate.find_status_mismatches(reference).sum()),
        max_distance_pu=estimate.compute_errors(reference.voltages).max(),
    )


def summarize_comparisons(variant: Variant, comparisons: list[Comparison]) -> list[Metric]:
    total = Comparison._make(map(sum, zip(*comparisons, strict=True)))
    ratio = math.sqrt(total.squared_error / total.reference_squared_error)
    max_distance = max(comparison.max_distance_pu for comparison in comparisons)
    metrics = [
        Metric("RMS error, pu", math.sqrt(total.squared_error / total.value_count)),
        Metric("RMS error / centralized RMS error", ratio, maximum=variant.max_ratio),
        Metric("largest distance from centralized, pu", max_distance, maximum=variant.max_distance_pu),
        Metric("nodes with a different status", total.status_mismatch_count, maximum=variant.max_status_mismatch_count),
    ]
    return [metric._replace(name=f"{variant.name}: {metric.name}") for metric in metrics]


def compare_network(variant: Variant, options: Options, seed: int) -> list[Comparison]:
    with generate_case(options, seed, *variant.generator_options) as case:
        comparisons = list(map(compare_snapshot, case.estimate_files(), case.iterate_generated_snapshots()))
        for metric in summarize_comparisons(variant, comparisons):
            if not metric.is_met:
                report_failure(options, case, f"{variant.name}-seed-{seed}", f"{metric.name} is {metric.value:.4g}")
    return comparisons


def measure_variant(variant: Variant, options: Options) -> list[Metric]:
    results = map_seeds(partial(compare_network, variant), options)
    return summarize_comparisons(variant, [comparison for comparisons in results for comparison in comparisons])


def measure_metrics(options: Options) -> Iterator[Metric]:
    for variant in VARIANTS:
        if options.variant in ("all", variant.name):
            yield from measure_variant(variant, options)


if __name__ == "__main__":
    parser = create_preset_parser(__doc__, seed_count=10, snapshot_count=3)
    parser.add_argument("--variant", choices=["all", *(variant.name for variant in VARIANTS)], default="all")
    report_and_exit(measure_metrics(parser.parse_args()))
