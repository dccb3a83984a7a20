"""Calibrates generated networks on snapshots a minute apart, and scores the next ones, pooled over all seeds.

Exits with 1 if a figure is outside its range.
"""

import itertools
import json
import math
from collections import Counter
from collections.abc import Iterator
from functools import partial
from typing import NamedTuple

import numpy as np
from calibration_findings import classify_errors, count_findings
from field_conditions import SnapshotScore, pool_scores, score_snapshot
from harness import Metric, Options, create_case, create_preset_parser, map_seeds, report_and_exit, sum_counters

from gridse_check.case import Case
from gridse_check.estimate import get_node_column
from gridse_check.reference.dataset import SENSORS, iterate_elements, read_scenarios, write_dataset

SNAPSHOTS_PER_MINUTE = 30
# In the drift test all voltages rise by this fraction per minute.
DRIFT_RATE = 5e-4
VOLTAGE_EXPONENTS = {"u_measured": 1, "i_measured": 1, "p_measured": 2, "q_measured": 2}


class Variant(NamedTuple):
    """The options of `gridse generate` for all snapshots, for the history, and for the scored ones."""

    options: str
    history_options: str = ""
    later_options: str = ""
    error_limit_pu: float = math.inf
    baseline_ratio_limit: float = math.inf
    coverage_range: tuple[float, float] = (-math.inf, math.inf)


VARIANTS = {
    "field": Variant("--conditions=field", error_limit_pu=4e-4, coverage_range=(0.9, 0.99)),
    "dense": Variant("--conditions=field --meshing=dense", error_limit_pu=4e-4, coverage_range=(0.9, 0.99)),
    "harsh": Variant("--conditions=harsh", baseline_ratio_limit=0.5, coverage_range=(0.9, math.inf)),
    "clean": Variant("--conditions=clean"),
    "sparse": Variant("--conditions=field --metering=sparse"),
    "switching": Variant("--conditions=field", later_options="--switch-every=10"),
    "doubled_load": Variant("--conditions=field", history_options="--load-factor=0.5"),
}


class NetworkScore(NamedTuple):
    uncalibrated: list[SnapshotScore]
    calibrated: list[SnapshotScore]


def generate_minutes(case: Case, options: Options, seed: int, minutes: range, generator_options: str) -> None:
    case.generate_files(
        f"--seed={seed}",
        f"--scale={options.scale}",
        f"--snapshots={len(minutes)}",
        f"--first-snapshot={minutes.start * SNAPSHOTS_PER_MINUTE}",
        f"--snapshot-step={SNAPSHOTS_PER_MINUTE}",
        *generator_options.split(),
    )


def score_network(variant: Variant, options: Options, seed: int) -> NetworkScore:
    with create_case(options) as case:
        generate_minutes(case, options, seed, range(options.history), f"{variant.options} {variant.history_options}")
        case.calibrate_files()
        minutes = range(options.history, options.history + options.snapshots)
        generate_minutes(case, options, seed, minutes, f"{variant.options} {variant.later_options}")
        uncalibrated, calibrated = case.estimate_files(), case.estimate_files("--calibration=calibration.json")
        score = NetworkScore([], [])
        for index, snapshot in enumerate(case.iterate_generated_snapshots()):
            has_baseline = math.isfinite(variant.baseline_ratio_limit)
            score.uncalibrated.append(score_snapshot(uncalibrated[index], snapshot, [], has_baseline=False))
            score.calibrated.append(score_snapshot(calibrated[index], snapshot, [], has_baseline=has_baseline))
        return score


def measure_accuracy(name: str, options: Options) -> Iterator[Metric]:
    variant = VARIANTS[name]
    networks = map_seeds(partial(score_network, variant), options)
    before, after = (pool_scores(list(itertools.chain(*scores))) for scores in zip(*networks, strict=True))
    ratios = [pool_scores(new)["rms_error_pu"] / pool_scores(old)["rms_error_pu"] for old, new in networks]
    yield Metric(f"{name}: RMS error, pu", after["rms_error_pu"], maximum=variant.error_limit_pu)
    yield Metric(f"{name}: over the uncalibrated one", after["rms_error_pu"] / before["rms_error_pu"], maximum=1.1)
    yield Metric(f"{name}: the same in the worst network", max(ratios))
    if math.isfinite(variant.baseline_ratio_limit):
        yield Metric(f"{name}: over the baseline's", after["baseline_ratio"], maximum=variant.baseline_ratio_limit)
    yield Metric(
        f"{name}: coverage (uncalibrated {before['coverage']:.3g})", after["coverage"], *variant.coverage_range
    )
    for figure in ("max_error_pu", "answered_share", "suspect_share", "misleading_share"):
        maximum = 0 if figure == "misleading_share" else math.inf
        yield Metric(f"{name}: {figure} (uncalibrated {before[figure]:.3g})", after[figure], maximum=maximum)


def find_errors(conditions: str, options: Options, seed: int) -> Counter[str]:
    with create_case(options) as case:
        generate_minutes(case, options, seed, range(options.history), f"--conditions={conditions}")
        findings = case.calibrate_files()["findings"]
        errors = json.loads((case.directory / "errors.json").read_bytes())
        minutes = range(options.history, options.history + 1)
        generate_minutes(case, options, seed, minutes, f"--conditions={conditions} --power-flow-updates")
        return count_findings(case, findings, classify_errors(case, errors))


def measure_findings(options: Options) -> Iterator[Metric]:
    counts = sum_counters(map_seeds(partial(find_errors, options.findings_conditions), options))
    for name in ("entries", "wrong states", "influential faults", "detectable faults", "all faults"):
        label = "real" if name == "entries" else "listed"
        minimum = 0.95 if name in ("entries", "wrong states", "detectable faults") else -math.inf
        yield Metric(f"findings: {label} of {counts[name]} {name}", counts[f"{label} {name}"] / counts[name], minimum)


def compute_drift_delay(options: Options, seed: int) -> float:
    """Returns by how many minutes the estimate lags behind a drift that has lasted through the history."""
    with create_case(options) as case:
        generate_minutes(case, options, seed, range(options.history + options.snapshots), "--conditions=field")
        updates_path = case.directory / "updates.json"
        scenarios = read_scenarios(updates_path)
        factors = 1 + DRIFT_RATE * np.arange(len(scenarios))
        for factor, scenario in zip(factors, scenarios, strict=True):
            for sensor in iterate_elements(scenario, *SENSORS):
                for name in VOLTAGE_EXPONENTS.keys() & sensor.keys():
                    sensor[name] *= factor ** VOLTAGE_EXPONENTS[name]
        write_dataset(updates_path, scenarios[: options.history], "update")
        case.calibrate_files()
        write_dataset(updates_path, scenarios[options.history :], "update")
        estimates = case.estimate_files("--calibration=calibration.json")
        truths = np.array([get_node_column(truth, "u_pu") for truth in read_scenarios(case.directory / "truth.json")])
        magnitudes = [get_node_column(estimate.output, "u_pu") for estimate in estimates]
        return float(np.nanmean((truths * factors[:, None])[options.history :] - magnitudes)) / DRIFT_RATE


def run_benchmark(options: Options) -> Iterator[Metric]:
    for name in options.tests:
        if name == "findings":
            yield from measure_findings(options)
        elif name == "drift":
            yield Metric("drift: largest delay, minutes", max(map_seeds(compute_drift_delay, options)), maximum=1)
        else:
            yield from measure_accuracy(name, options)


def parse_options() -> Options:
    parser = create_preset_parser(__doc__, seed_count=10, snapshot_count=3)
    names = [*VARIANTS, "drift", "findings"]
    parser.add_argument("--tests", nargs="+", choices=names, default=names, help="the tests to run")
    parser.add_argument("--history", type=int, default=60, help="snapshots to calibrate on")
    parser.add_argument("--findings-conditions", default="field", help="the conditions of the test of the findings")
    return parser.parse_args()


if __name__ == "__main__":
    report_and_exit(run_benchmark(parse_options()))
