"""Applies the promise checker's comparison to correct estimates, and to estimates with a planted error."""

from collections import Counter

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

from gridse_check.planted_errors import PLANTED_ERRORS


def check_network(options: Options, seed: int) -> Counter[str]:
    """The errors are planted in the last snapshot."""
    counts = Counter[str]()
    with generate_case(options, seed, "--conditions=field", "--switch-every=2", *options.generate_option) as case:
        for estimate, snapshot in zip(
            case.estimate_files("--weights"), case.iterate_generated_snapshots(), strict=True
        ):
            if disagreements := estimate.find_disagreements(snapshot.dataset):
                counts["refused"] += 1
                report_failure(options, case, f"seed-{seed}", f"snapshot {counts['estimates']}: {disagreements}")
            counts["estimates"] += 1
        case.tolerances = estimate.report["tolerances"]
        for plant_error, quantity in PLANTED_ERRORS.items():
            wrong_estimate = plant_error(case, snapshot.dataset, estimate)
            counts[plant_error.__name__] += quantity in wrong_estimate.find_disagreements(snapshot.dataset)
    return counts


if __name__ == "__main__":
    parser = create_preset_parser(__doc__, seed_count=6, snapshot_count=6)
    parser.add_argument(
        "--generate-option", action="append", default=[], help="as in --generate-option=--meshing=urban"
    )
    options = parser.parse_args()
    totals = sum_counters(map_seeds(check_network, options))
    names = [plant_error.__name__ for plant_error in PLANTED_ERRORS]
    report_and_exit(
        [
            Metric("correct estimates", totals["estimates"]),
            Metric("correct estimates beyond a limit", totals["refused"], maximum=0),
            *(Metric(f"{name}: reported", totals[name], minimum=options.networks) for name in names),
        ]
    )
