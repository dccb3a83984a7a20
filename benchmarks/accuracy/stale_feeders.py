"""Compares each published sigma with the reference's, for every subset of stale feeders of a 200-bus network."""

import itertools
from collections.abc import Iterator
from functools import partial

import numpy as np
from harness import Metric, Options, create_parser, generate_case, map_seeds, report_and_exit, report_failure

MAX_RELATIVE_ERROR = 0.1


def measure_sigma_errors(meshing: str, options: Options, seed: int) -> list[float]:
    """Returns the largest relative error for each subset, under the tolerances learned with no feeder stale."""
    errors = []
    with generate_case(options, seed, f"--meshing={meshing}") as case:
        (snapshot,), (complete,) = case.iterate_generated_snapshots(), case.estimate_files()
        case.tolerances = complete.report["tolerances"]
        arguments = sorted({f"--stale-feeder={zone['feeder_id']}" for zone in complete.report["zones"]})
        for count in range(len(arguments)):
            for subset in itertools.combinations(arguments, count):
                comparison = case.estimate_network(snapshot.dataset, *subset).compare_with_reference(snapshot.dataset)
                errors.append(float(np.nan_to_num(abs(comparison.sigma_ratios - 1)).max()))
                if errors[-1] > MAX_RELATIVE_ERROR:
                    name = f"{meshing}-seed-{seed}-subset-{len(errors)}"
                    report_failure(options, case, name, f"a sigma differs by {errors[-1]:.0%}")
    return errors


def measure_metrics(options: Options) -> Iterator[Metric]:
    for meshing in ("normal", "dense"):
        errors = np.concatenate(map_seeds(partial(measure_sigma_errors, meshing), options))
        yield Metric(f"{meshing}: subsets", len(errors))
        yield Metric(f"{meshing}: subsets with a sigma beyond the limit", int(np.sum(errors > MAX_RELATIVE_ERROR)))
        yield Metric(f"{meshing}: largest relative error of a sigma", errors.max(), maximum=MAX_RELATIVE_ERROR)


if __name__ == "__main__":
    parser = create_parser(__doc__, seed_count=6)
    parser.set_defaults(scale=0.005, snapshots=1)
    report_and_exit(measure_metrics(parser.parse_args()))
