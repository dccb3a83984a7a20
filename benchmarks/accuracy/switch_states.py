"""Measures how often a wrongly reported switch state marks the affected zones suspect.

A zone is affected if the magnitude of one of its nodes differs by more than 0.005 pu between the power flows of the
true and the reported topology. Only snapshots with an affected zone count.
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
from gridse_check.reference.arrays import FloatArray
from gridse_check.reference.dataset import Dataset, apply_update, read_scenarios
from gridse_check.simulation import PowerFlow

VOLTAGE_CHANGE_THRESHOLD_PU = 0.005


def find_zones_above_threshold(estimate: Estimate, differences: FloatArray) -> set[int]:
    indices = np.flatnonzero(abs(differences) > VOLTAGE_CHANGE_THRESHOLD_PU)
    node_ids = {estimate.output["node"][index]["id"] for index in indices}
    return {zone["id"] for zone in estimate.report["zones"] if not node_ids.isdisjoint(zone["node_ids"])}


def compute_reported_magnitudes(network: Dataset, update: Dataset, true_update: Dataset) -> FloatArray:
    true_powers = {component: true_update[component] for component in ("sym_load", "sym_gen")}
    return np.abs(PowerFlow(apply_update(apply_update(network, true_powers), update)).node_voltages)


def count_detections(options: Options, seed: int) -> Counter[str]:
    counts: Counter[str] = Counter()
    with generate_case(options, seed, "--unreported-switch-every=1", "--power-flow-updates") as case:
        network = case.read_network()
        batches = [
            read_scenarios(case.directory / f"{name}.json") for name in ("updates", "power_flow_updates", "truth")
        ]
        injected_errors = json.loads((case.directory / "errors.json").read_bytes())["snapshots"]
        for index, estimate in enumerate(case.estimate_files()):
            update, true_update, truth = (batch[index] for batch in batches)
            true_magnitudes = get_node_column(truth, "u_pu")
            changes = compute_reported_magnitudes(network, update, true_update) - true_magnitudes
            affected = find_zones_above_threshold(estimate, changes)
            if not affected:
                continue
            inaccurate = find_zones_above_threshold(
                estimate, get_node_column(estimate.output, "u_pu") - true_magnitudes
            )
            suspect = {zone["id"] for zone in estimate.suspect_zones}
            switch_id = injected_errors[index]["unreported_switching"]["id"]
            counts["cases"] += 1
            counts["all_affected"] += affected <= suspect
            counts["any_affected"] += bool(affected & suspect)
            counts["all_inaccurate"] += inaccurate <= suspect
            counts["identified"] += any(zone["suspect_element_id"] == switch_id for zone in estimate.suspect_zones)
            counts["affected_zones"] += len(affected)
            counts["suspect_zones"] += len(suspect)
            if not affected <= suspect:
                message = (
                    f"snapshot {index}: branch {switch_id} changes a magnitude by {abs(changes).max():.3f} pu; "
                    f"{len(affected - suspect)} of {len(affected)} affected zones are not suspect, "
                    f"such as {min(affected - suspect)}"
                )
                report_failure(options, case, f"seed-{seed}", message)
    return counts


def measure_metrics(options: Options) -> Iterator[Metric]:
    counts = sum_counters(map_seeds(count_detections, options))
    means = {name: count / counts["cases"] for name, count in counts.items()}
    yield Metric("wrong switch states with an affected zone", counts["cases"], minimum=1)
    yield Metric("every affected zone is suspect, %", 100 * means.get("all_affected", 0), minimum=99)
    yield Metric("at least one affected zone is suspect, %", 100 * means.get("any_affected", 0))
    yield Metric("every zone with an error above 0.005 pu is suspect, %", 100 * means.get("all_inaccurate", 0))
    yield Metric("a suspect zone names the switch, %", 100 * means.get("identified", 0))
    yield Metric("affected zones, mean", means.get("affected_zones", 0))
    yield Metric("suspect zones, mean", means.get("suspect_zones", 0))


if __name__ == "__main__":
    report_and_exit(measure_metrics(create_preset_parser(__doc__, seed_count=64, snapshot_count=6).parse_args()))
