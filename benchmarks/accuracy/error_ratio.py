"""Compares the RMS voltage error of one pass with that of converged centralized WLS, for every generator option."""

import math
from collections.abc import Iterator
from functools import partial
from typing import NamedTuple

import numpy as np
from harness import (
    OUTLIER_THRESHOLD,
    Metric,
    Options,
    create_preset_parser,
    generate_case,
    map_seeds,
    report_and_exit,
    report_failure,
)

from gridse_check.case import GeneratedSnapshot
from gridse_check.estimate import Estimate, get_node_column, get_node_voltages
from gridse_check.reference.arrays import FloatArray


class Variant(NamedTuple):
    name: str
    generator_options: tuple[str, ...]
    max_ratio: float = 1.1
    max_distance_pu: float = math.inf
    max_outlier_share: float = 0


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
    """Each squared error is the pair (gridse, baseline), summed over the published values."""

    squared_magnitude_errors: FloatArray
    squared_phasor_errors: FloatArray
    magnitude_count: int
    status_mismatch_count: int
    outlier_count: int
    max_distance_pu: float


def compare_snapshot(estimate: Estimate, snapshot: GeneratedSnapshot) -> Comparison:
    """The baseline is WLS of the sensors without a gross error, with a prior for each appliance without a reading."""
    reference = snapshot.compute_baseline()
    wrong_statuses = estimate.compare_with_reference(snapshot.dataset).find_wrong_statuses()
    has_magnitude, has_phasor = estimate.has_magnitude, np.isfinite(get_node_voltages(estimate.output))
    magnitudes = np.array([get_node_column(estimate.output, "u_pu"), abs(reference.voltages)])
    phasors = np.array([get_node_voltages(estimate.output), reference.voltages])
    truth = snapshot.true_voltages
    is_outlier = estimate.compute_normalized_errors(np.abs(truth)) > OUTLIER_THRESHOLD
    return Comparison(
        squared_magnitude_errors=np.sum((magnitudes - abs(truth))[:, has_magnitude] ** 2, axis=1),
        squared_phasor_errors=np.sum(abs(phasors - truth)[:, has_phasor] ** 2, axis=1),
        magnitude_count=int(has_magnitude.sum()),
        status_mismatch_count=int(wrong_statuses.sum()),
        outlier_count=int(is_outlier.sum()),
        max_distance_pu=estimate.compute_errors(reference.voltages).max(),
    )


def compute_rms_ratio(squared_errors: FloatArray) -> float:
    return math.sqrt(squared_errors[0] / squared_errors[1])


def summarize_comparisons(variant: Variant, comparisons: list[Comparison]) -> list[Metric]:
    total = Comparison._make(map(sum, zip(*comparisons, strict=True)))
    max_distance = max(comparison.max_distance_pu for comparison in comparisons)
    outlier_share = total.outlier_count / total.magnitude_count
    metrics = [
        Metric("RMS magnitude error, pu", math.sqrt(total.squared_magnitude_errors[0] / total.magnitude_count)),
        Metric(
            "RMS magnitude error ratio", compute_rms_ratio(total.squared_magnitude_errors), maximum=variant.max_ratio
        ),
        Metric("RMS phasor error ratio", compute_rms_ratio(total.squared_phasor_errors), maximum=variant.max_ratio),
        Metric("largest distance from centralized, pu", max_distance, maximum=variant.max_distance_pu),
        Metric("nodes with a different status", total.status_mismatch_count, maximum=0),
        Metric(f"share of errors above {OUTLIER_THRESHOLD} sigma", outlier_share, maximum=variant.max_outlier_share),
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
