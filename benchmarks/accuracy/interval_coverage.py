"""Measures how often u_pu +- 1.96 u_sigma_pu contains the true magnitude, with dense and with sparse metering.

The errors within one snapshot are strongly correlated, so the figure needs many snapshots more than many buses.
"""

from collections import Counter
from collections.abc import Iterator
from functools import partial
from statistics import NormalDist

from harness import (
    OUTLIER_THRESHOLD,
    Metric,
    Options,
    create_preset_parser,
    generate_case,
    map_seeds,
    report_and_exit,
    report_failure,
    sum_counters,
)

from gridse_check.case import EXACT_MODEL
from gridse_check.estimate import get_node_column
from gridse_check.reference.dataset import read_scenarios

INTERVAL_HALF_WIDTH = NormalDist().inv_cdf(0.975)


def count_covered_values(metering: str, options: Options, seed: int) -> Counter[str]:
    counts: Counter[str] = Counter()
    with generate_case(options, seed, f"--metering={metering}") as case:
        case.tolerances = EXACT_MODEL if options.declare_exact_model else {}
        for estimate, truth in zip(case.estimate_files(), read_scenarios(case.directory / "truth.json"), strict=True):
            normalized_errors = estimate.compute_normalized_errors(get_node_column(truth, "u_pu"))
            counts["values"] += len(normalized_errors)
            counts["covered"] += int((normalized_errors <= INTERVAL_HALF_WIDTH).sum())
            counts["outliers"] += int((normalized_errors > OUTLIER_THRESHOLD).sum())
        if counts["outliers"]:
            report_failure(options, case, f"{metering}-seed-{seed}", f"{counts['outliers']} outliers")
    return counts


def measure_metrics(options: Options) -> Iterator[Metric]:
    for metering in ("dense", "sparse"):
        counts = sum_counters(map_seeds(partial(count_covered_values, metering), options))
        yield Metric(f"{metering}: published magnitudes", counts["values"])
        yield Metric(
            f"{metering}: 95% intervals that contain the truth, %", 100 * counts["covered"] / counts["values"], 93, 97
        )
        yield Metric(f"{metering}: errors above {OUTLIER_THRESHOLD} sigma", counts["outliers"], maximum=0)


if __name__ == "__main__":
    parser = create_preset_parser(__doc__, seed_count=30, snapshot_count=3)
    description = "fix the tolerances at 0, which a small, sparsely metered network cannot learn"
    parser.add_argument("--declare-exact-model", action="store_true", help=description)
    report_and_exit(measure_metrics(parser.parse_args()))
