"""Compares a calibration's findings with the errors that the generator has planted.

Plain WLS of the true network judges each faulty sensor, in one snapshot in which it is the only wrong one.
"""

from collections import Counter
from collections.abc import Iterator

import numpy as np

from gridse_check.case import Case
from gridse_check.estimate import Estimate, get_node_column
from gridse_check.reference.dataset import (
    SENSORS,
    Dataset,
    Element,
    read_dataset,
    read_scenarios,
    remove_elements,
)

# A fault is influential if it moves some voltage by this much, and detectable if it also raises the cost by that much.
INFLUENCE_PU = 0.002
DETECTABLE_COST = 16
BATCH_SIZE = 8


def compute_cost(estimate: Estimate) -> float:
    return float(sum(zone["cost"] or 0 for zone in estimate.report["zones"]))


def iterate_estimates(case: Case, network: Dataset, update: Dataset, removals: list[set[int]]) -> Iterator[Estimate]:
    for start in range(0, len(removals), BATCH_SIZE):
        case.write_files(network, [remove_elements(update, ids) for ids in removals[start : start + BATCH_SIZE]])
        yield from case.estimate_files("--keep-bad-data")


def classify_errors(case: Case, errors: Element) -> dict[str, set[int]]:
    """`errors` is errors.json of the history. `case` has one later snapshot, and the true network."""
    planted = (error for snapshot in errors["snapshots"] for error in snapshot["gross_errors"])
    faulty_ids = {error["sensor_id"] for error in planted if error["persistent"]}
    (snapshot,) = case.iterate_generated_snapshots()
    (update,) = read_scenarios(case.directory / "updates.json")
    network = read_dataset(case.directory / "true_network.json")
    network |= {name: sensors for name, sensors in case.read_network().items() if name in SENSORS}
    dead_ids = set(get_node_column(snapshot.dataset, "id")[snapshot.true_voltages == 0])
    idle_ids = {transformer["id"] for transformer in network["transformer"] if transformer["to_node"] in dead_ids}
    expected = {
        "wrong states": set(errors["wrong_element_ids"]) - idle_ids,
        "influential faults": set(),
        "detectable faults": set(),
        "all faults": faulty_ids,
    }
    tested_ids = sorted(faulty_ids & snapshot.bad_sensor_ids)
    removals = [snapshot.bad_sensor_ids - {sensor_id} for sensor_id in (None, *tested_ids)]
    estimates = iterate_estimates(case, network, update, removals)
    baseline = next(estimates)
    for sensor_id, estimate in zip(tested_ids, estimates, strict=True):
        shifts = abs(get_node_column(estimate.output, "u_pu") - get_node_column(baseline.output, "u_pu"))
        if not np.all(shifts[baseline.has_magnitude] <= INFLUENCE_PU):
            expected["influential faults"].add(sensor_id)
            if compute_cost(estimate) - compute_cost(baseline) > DETECTABLE_COST:
                expected["detectable faults"].add(sensor_id)
    return expected


def count_findings(case: Case, findings: list[Element], expected: dict[str, set[int]]) -> Counter[str]:
    network = read_dataset(case.directory / "true_network.json")
    listed_ids = {finding["id"] for finding in findings}
    counts = Counter(
        {
            "entries": len(findings),
            "real entries": len(listed_ids & (expected["all faults"] | expected["wrong states"])),
        }
    )
    for name, ids in expected.items():
        counts.update({name: len(ids), f"listed {name}": len(ids & listed_ids)})
    lines = {line["id"]: abs(complex(line["r1"], line["x1"])) for line in network["line"]}
    for finding in findings:
        if finding["id"] in lines:
            # An impedance must have at least half of the error that is reported.
            true_error = lines[finding["id"]] - finding["reported"]
            counts["real entries"] += true_error / (finding["estimated"] - finding["reported"]) > 0.5
    return counts
