"""Measures how many sensors are rejected and how many zones are suspect on clean data."""

from collections import Counter
from collections.abc import Iterator
from functools import partial

from harness import (
    Metric,
    Options,
    create_preset_parser,
    generate_case,
    map_seeds,
    report_and_exit,
    report_failure,
    sum_counters,
)

from gridse_check.reference.dataset import SENSORS


def summarize_false_positives(metering: str, counts: Counter[str]) -> list[Metric]:
    return [
        Metric(f"{metering}-clean: rejected sensors, %", 100 * counts["rejected"] / counts["sensors"], maximum=0.01),
        Metric(f"{metering}-clean: suspect zones, %", 100 * counts["suspect"] / counts["zones"], maximum=0.1),
    ]


def count_false_positives(metering: str, options: Options, seed: int) -> Counter[str]:
    counts: Counter[str] = Counter()
    with generate_case(options, seed, f"--metering={metering}") as case:
        for estimate in case.estimate_files():
            counts["sensors"] += sum(len(estimate.output.get(component, [])) for component in SENSORS)
            counts["rejected"] += len(estimate.rejected_sensor_ids)
            counts["zones"] += len(estimate.report["zones"])
            counts["suspect"] += len(estimate.suspect_zones)
        if not all(metric.is_met for metric in summarize_false_positives(metering, counts)):
            report_failure(options, case, f"{metering}-clean-seed-{seed}", str(dict(counts)))
    return counts


def measure_metrics(options: Options) -> Iterator[Metric]:
    for metering in ("dense", "sparse"):
        counts = sum_counters(map_seeds(partial(count_false_positives, metering), options))
        yield from summarize_false_positives(metering, counts)


if __name__ == "__main__":
    report_and_exit(measure_metrics(create_preset_parser(__doc__, seed_count=10, snapshot_count=3).parse_args()))
