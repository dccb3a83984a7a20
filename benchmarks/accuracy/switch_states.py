"""Measures how often a wrongly reported switch state that leaves a voltage wrong marks its zones suspect.

A zone is inaccurate if the magnitude of one of its nodes is off by more than 0.005 pu and 4 sigma, and none is in the
same snapshot with the right state. Only snapshots with an inaccurate zone count.
"""

import json
from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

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

from gridse_check.case import Case
from gridse_check.estimate import Estimate, get_node_column
from gridse_check.reference.arrays import BoolArray, FloatArray
from gridse_check.reference.dataset import iterate_elements, read_scenarios

ERROR_THRESHOLD_PU = 0.005
ERROR_THRESHOLD_SIGMAS = 4


class WrongState(NamedTuple):
    case: Case
    snapshot_index: int
    element_ids: set[int]
    estimate: Estimate
    true_magnitudes: FloatArray
    is_inaccurate_anyway: BoolArray


def find_zone_ids(estimate: Estimate, is_selected: BoolArray) -> set[int]:
    node_ids = {estimate.output["node"][index]["id"] for index in np.flatnonzero(is_selected)}
    return {zone["id"] for zone in estimate.report["zones"] if not node_ids.isdisjoint(zone["node_ids"])}


def find_inaccurate_nodes(estimate: Estimate, true_magnitudes: FloatArray) -> BoolArray:
    limits = np.fmax(ERROR_THRESHOLD_PU, ERROR_THRESHOLD_SIGMAS * get_node_column(estimate.output, "u_sigma_pu"))
    return np.asarray(abs(get_node_column(estimate.output, "u_pu") - true_magnitudes) > limits)


def read_true_magnitudes(case: Case) -> list[FloatArray]:
    return [get_node_column(truth, "u_pu") for truth in read_scenarios(case.directory / "truth.json")]


def iterate_unreported_states(options: Options, seed: int) -> Iterator[WrongState]:
    conditions = f"--conditions={options.conditions}"
    with generate_case(options, seed, conditions) as case:
        reported_truths = read_true_magnitudes(case)
        controls = list(map(find_inaccurate_nodes, case.estimate_files(), reported_truths))
    with generate_case(options, seed, "--unreported-switch-every=2", conditions) as case:
        injected_errors = json.loads((case.directory / "errors.json").read_bytes())["snapshots"]
        for index, (estimate, truth) in enumerate(zip(case.estimate_files(), read_true_magnitudes(case), strict=True)):
            if switching := injected_errors[index]["unreported_switching"]:
                yield WrongState(case, index, {switching["id"]}, estimate, truth, controls[index])


def iterate_late_states(options: Options, seed: int) -> Iterator[WrongState]:
    with generate_case(options, seed, "--switch-every=1", f"--conditions={options.conditions}") as case:
        truths = read_true_magnitudes(case)
        controls = list(map(find_inaccurate_nodes, case.estimate_files(), truths))
        updates_path = case.directory / "updates.json"
        updates = json.loads(updates_path.read_bytes())
        states = [{key: update.pop(key, []) for key in ("line", "transformer")} for update in updates["data"]]
        for update, state in zip(updates["data"], [states[0], *states], strict=False):
            update.update(state)
        changes = [
            {tuple(element.items()) for element in iterate_elements(update, "line", "transformer")}
            for update in read_scenarios(updates_path)
        ]
        updates_path.write_text(json.dumps(updates))
        for index, estimate in enumerate(case.estimate_files()[1:], 1):
            element_ids = {dict(items)["id"] for items in changes[index] ^ changes[index - 1]}
            yield WrongState(case, index, element_ids, estimate, truths[index], controls[index])


def count_detections(options: Options, seed: int) -> Counter[str]:
    counts: Counter[str] = Counter()
    iterate_states = iterate_late_states if options.late else iterate_unreported_states
    for case, index, element_ids, estimate, true_magnitudes, is_inaccurate_anyway in iterate_states(options, seed):
        counts["states"] += 1
        inaccurate = find_zone_ids(estimate, find_inaccurate_nodes(estimate, true_magnitudes))
        inaccurate -= find_zone_ids(estimate, is_inaccurate_anyway)
        if not inaccurate:
            continue
        suspect = {zone["id"] for zone in estimate.suspect_zones}
        named_ids = {zone["suspect_element_id"] for zone in estimate.suspect_zones} - {None}
        counts["cases"] += 1
        counts["marked"] += inaccurate <= suspect
        counts["named"] += not element_ids.isdisjoint(named_ids)
        counts["wrongly_named"] += len(named_ids - element_ids)
        counts["inaccurate_zones"] += len(inaccurate)
        counts["suspect_zones"] += len(suspect)
        if not inaccurate <= suspect:
            largest_error = np.nanmax(abs(get_node_column(estimate.output, "u_pu") - true_magnitudes))
            message = (
                f"snapshot {index}: the states of {sorted(element_ids)} leave an error of {largest_error:.3f} pu; "
                f"{len(inaccurate - suspect)} of {len(inaccurate)} inaccurate zones are "
                f"not among the {len(suspect)} suspect ones, such as {min(inaccurate - suspect)}"
            )
            report_failure(options, case, f"seed-{seed}", message)
    return counts


def measure_metrics(options: Options) -> Iterator[Metric]:
    counts = sum_counters(map_seeds(count_detections, options))
    case_count = max(counts["cases"], 1)
    yield Metric("wrong states", counts["states"])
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
    parser.add_argument("--late", action="store_true", help="report each event of --switch-every one snapshot late")
    report_and_exit(measure_metrics(parser.parse_args()))
