"""Scores `gridse estimate` on generated networks with an inexact model and faulty sensors, pooled over all seeds.

Prints one row for each combination of the listed conditions, severities, meshings and meterings.
"""

import itertools
import json
import statistics
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
from harness import Options, create_preset_parser, generate_case, map_seeds

from gridse_check.case import GeneratedSnapshot
from gridse_check.estimate import Estimate, get_node_column
from gridse_check.reference.arrays import BoolArray, FloatArray

INTERVAL_HALF_WIDTH = statistics.NormalDist().inv_cdf(0.975)
# `misleading_share` counts the magnitudes outside suspect zones with an error above the larger of these thresholds.
MISLEADING_SIGMA_COUNT = 6
MISLEADING_ERROR_PU = 0.005


class Variant(NamedTuple):
    """The fields are options of `gridse generate`."""

    conditions: str
    severity: float
    meshing: str
    metering: str


@dataclass(frozen=True)
class SnapshotScore:
    """The arrays have one entry per energized bus with a published magnitude."""

    errors: FloatArray
    baseline_errors: FloatArray
    sigmas: FloatArray
    is_suspect: BoolArray
    energized_count: int
    wrongly_named_count: int
    wrongly_rejected_count: int
    solve_ms: float


def score_snapshot(
    estimate: Estimate, snapshot: GeneratedSnapshot, wrong_element_ids: list[int], *, has_baseline: bool = True
) -> SnapshotScore:
    """`wrong_element_ids` are the elements whose state in the model is wrong. An omitted baseline is NaN."""
    true_magnitudes, wrong_ids = abs(snapshot.true_voltages), snapshot.bad_sensor_ids.union(wrong_element_ids)
    errors = abs(get_node_column(estimate.output, "u_pu") - true_magnitudes)
    is_energized = true_magnitudes > 0
    is_answered = is_energized & np.isfinite(errors)
    baseline = abs(snapshot.compute_baseline().voltages) if has_baseline else np.full_like(true_magnitudes, np.nan)
    return SnapshotScore(
        errors=errors[is_answered],
        baseline_errors=abs(baseline - true_magnitudes)[is_answered],
        sigmas=get_node_column(estimate.output, "u_sigma_pu")[is_answered],
        is_suspect=np.isin(get_node_column(estimate.output, "id"), list(estimate.suspect_node_ids))[is_answered],
        energized_count=int(is_energized.sum()),
        wrongly_named_count=len(estimate.named_element_ids - wrong_ids),
        wrongly_rejected_count=len(estimate.rejected_sensor_ids - wrong_ids),
        solve_ms=estimate.solve_ms,
    )


def score_network(variant: Variant, options: Options, seed: int) -> list[SnapshotScore]:
    with generate_case(options, seed, *(f"--{name}={value}" for name, value in variant._asdict().items())) as case:
        estimates = case.estimate_files(*options.estimate_option, thread_count=1)
        wrong_element_ids = json.loads((case.directory / "errors.json").read_bytes())["wrong_element_ids"]
        return [
            score_snapshot(estimate, snapshot, wrong_element_ids)
            for estimate, snapshot in zip(estimates, case.iterate_generated_snapshots(), strict=True)
        ]


def pool_scores(scores: list[SnapshotScore]) -> dict[str, float]:
    errors = np.concatenate([score.errors for score in scores])
    baseline_errors = np.concatenate([score.baseline_errors for score in scores])
    sigmas = np.concatenate([score.sigmas for score in scores])
    is_suspect = np.concatenate([score.is_suspect for score in scores])
    is_misleading = (errors > np.maximum(MISLEADING_SIGMA_COUNT * sigmas, MISLEADING_ERROR_PU)) & ~is_suspect
    return {
        "rms_error_pu": float(np.sqrt(np.mean(errors**2))),
        "baseline_ratio": float(np.linalg.norm(errors) / np.linalg.norm(baseline_errors)),
        "max_error_pu": float(errors.max(initial=0)),
        "coverage": float(np.mean(errors <= INTERVAL_HALF_WIDTH * sigmas)),
        "answered_share": len(errors) / sum(score.energized_count for score in scores),
        "suspect_share": float(is_suspect.mean()),
        "misleading_share": float(is_misleading.mean()),
        "wrongly_named": statistics.fmean(score.wrongly_named_count for score in scores),
        "wrongly_rejected": statistics.fmean(score.wrongly_rejected_count for score in scores),
        "solve_ms": statistics.median(score.solve_ms for score in scores),
        "max_solve_ms": max(score.solve_ms for score in scores),
    }


def parse_options() -> Options:
    parser = create_preset_parser(__doc__, seed_count=10, snapshot_count=3)
    parser.add_argument(
        "--conditions", nargs="+", default=["field"], help="each a condition or comma-separated effects"
    )
    parser.add_argument("--severity", nargs="+", type=float, default=[1.0], help="factors of all tolerances and rates")
    parser.add_argument("--meshing", nargs="+", default=["normal"], help="normal, dense or urban")
    parser.add_argument("--metering", nargs="+", default=["dense"], help="dense or sparse")
    parser.add_argument(
        "--estimate-option", action="append", default=[], help="as in --estimate-option=--keep-bad-data"
    )
    parser.add_argument("--output", type=Path, help="also write the rows, with each seed's figures, to this JSON file")
    return parser.parse_args()


def run_benchmark(options: Options) -> None:
    rows: list[dict[str, object]] = []
    for values in itertools.product(options.conditions, options.severity, options.meshing, options.metering):
        variant = Variant(*values)
        networks = map_seeds(partial(score_network, variant), options)
        figures = pool_scores(list(itertools.chain.from_iterable(networks)))
        if not rows:
            print(f"{'variant':<32}", *figures, sep="  ")
        cells = (f"{value:>{len(name)}.4g}" for name, value in figures.items())
        print(f"{' '.join(map(str, variant)):<32}", *cells, sep="  ", flush=True)
        seeds = dict(enumerate(map(pool_scores, networks), options.first_seed))
        rows.append({**variant._asdict(), **figures, "seeds": seeds})
    if options.output:
        options.output.write_text(json.dumps(rows, indent=1) + "\n")


if __name__ == "__main__":
    run_benchmark(parse_options())
