"""Measures how often a wrongly reported switch state that leaves a voltage wrong marks its zones suspect.

A zone is inaccurate if the magnitude of one of its nodes is off by more than 0.005 pu and 4 sigma, and none is in the
same snapshot with the right state. Only snapshots with an inaccurate zone count.
"""

import json
from collections import Counter
from collections.abc import Iterator

import numpy as np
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

from gridse_check.estimate import Estimate, get_node_column
from gridse_check.reference.arrays import BoolArray, FloatArray
from gridse_check.reference.dataset import read_scenarios

ERROR_THRESHOLD_PU = 0.005
ERROR_THRESHOLD_SIGMAS = 4


def find_zone_ids(estimate: Estimate, is_selected: BoolArray) -> set[int]:
    node_ids = {estimate.output["node"][index]["id"] for index in np.flatnonzero(is_selected)}
    return {zone["id"] for zone in estimate.report["zones"] if not node_ids.isdisjoint(zone["node_ids"])}


def find_inaccurate_nodes(estimate: Estimate, true_magnitudes: FloatArray) -> BoolArray:
    limits = np.fmax(ERROR_THRESHOLD_PU, ERROR_THRESHOLD_SIGMAS * get_node_column(estimate.output, "u_sigma_pu"))
    return np.asarray(abs(get_node_column(estimate.output, "u_pu") - true_magnitudes) > limits)


def estimate_with_right_states(options: Options, seed: int) -> list[tuple[FloatArray, BoolArray]]:
    """Returns the true magnitudes and the inaccurate nodes of each snapshot."""
    with generate_case(options, seed, f"--conditions={options.conditions}") as case:
        truths = [get_node_column(truth, "u_pu") for truth in read_scenarios(case.directory / "truth.json")]
        return list(zip(truths, map(find_inaccurate_nodes, case.estimate_files(), truths), strict=True))


def count_detections(options: Options, seed: int) -> Counter[str]:
    counts: Counter[str] = Counter()
    controls = estimate_with_right_states(options, seed)
    with generate_case(options, seed, "--unreported-switch-every=2", f"--conditions={options.conditions}") as case:
        truths = read_scenarios(case.directory / "truth.json")
        injected_errors = json.loads((case.directory / "errors.json").read_bytes())["snapshots"]
        for index, estimate in enumerate(case.estimate_files()):
            switching = injected_errors[index]["unreported_switching"]
            if switching is None:
                continue
            true_magnitudes = get_node_column(truths[index], "u_pu")
            reported_magnitudes, is_inaccurate_anyway = controls[index]
            changes = abs(reported_magnitudes - true_magnitudes)
            inaccurate = find_zone_ids(estimate, find_inaccurate_nodes(estimate, true_magnitudes))
            inaccurate -= find_zone_ids(estimate, is_inaccurate_anyway)
            counts["relevant"] += bool(changes.max() > ERROR_THRESHOLD_PU)
            if not inaccurate:
                continue
            suspect = {zone["id"] for zone in estimate.suspect_zones}
            named_ids = {zone["suspect_element_id"] for zone in estimate.suspect_zones}
            counts["cases"] += 1
            counts["marked"] += inaccurate <= suspect
            counts["named"] += switching["id"] in named_ids
            counts["wrongly_named"] += len(named_ids - {switching["id"], None})
            counts["inaccurate_zones"] += len(inaccurate)
            counts["suspect_zones"] += len(suspect)
            if not inaccurate <= suspect:
                message = (
                    f"snapshot {index}: {switching['component']} {switching['id']} changes a magnitude by "
                    f"{changes.max():.3f} pu; {len(inaccurate - suspect)} of {len(inaccurate)} inaccurate zones are "
                    f"not among the {len(suspect)} suspect ones, such as {min(inaccurate - suspect)}"
                )
                report_failure(options, case, f"seed-{seed}", message)
    return counts


def measure_metrics(options: Options) -> Iterator[Metric]:
    counts = sum_counters(map_seeds(count_detections, options))
    case_count = max(counts["cases"], 1)
    yield Metric("wrong states that move a voltage by 0.005 pu", counts["relevant"])
    yield Metric("wrong states that leave a zone inaccurate", counts["cases"], minimum=1)
    minimum = 99 if options.conditions == "clean" else 95
    yield Metric("every inaccurate zone is suspect, %", 100 * counts["marked"] / case_count, minimum=minimum)
    yield Metric("a suspect zone names the switch, %", 100 * counts["named"] / case_count)
    yield Metric("other named elements, mean", counts["wrongly_named"] / case_count)
    yield Metric("inaccurate zones, mean", counts["inaccurate_zones"] / case_count)
    yield Metric("suspect zones, mean", counts["suspect_zones"] / case_count)


if __name__ == "__main__":
    parser = create_preset_parser(__doc__, seed_count=64, snapshot_count=12)
    parser.add_argument("--conditions", default="clean", help="as in gridse generate")
    report_and_exit(measure_metrics(parser.parse_args()))
