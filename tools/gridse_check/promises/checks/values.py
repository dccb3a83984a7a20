"""Compares an estimate with a centralized solve of the recorded frames, under the labelled topology version.

The cluster's own reports select the readings and give each row's weight. The check `weights` tests those against the
record of the writer.
"""

import numpy as np

from gridse_check.comparison import ONE_PASS_LIMITS, Comparison, Deviation, PublishedNodes
from gridse_check.estimate import find_sensor_zones
from gridse_check.promises.bodies import Document
from gridse_check.promises.checks.findings import Check, Findings
from gridse_check.promises.checks.flows import compare_flows_with_reference, compare_flows_with_voltages
from gridse_check.promises.checks.inputs import FramesByStream, convert_inputs, get_origins
from gridse_check.promises.checks.zones import BusValue, get_feeder_ids, list_stepped_nodes
from gridse_check.promises.grid import Grid, SwitchState
from gridse_check.reference.calibration import Calibration
from gridse_check.reference.dataset import SENSORS, Dataset, apply_snapshot
from gridse_check.reference.error_model import ErrorModel, Tolerances
from gridse_check.reference.estimator import compute_reference_estimate
from gridse_check.reference.weights import parse_weights
from gridse_check.weight_comparison import WeightComparison

DeviationsByCheck = dict[Check, list[Deviation]]


def build_dataset(grid: Grid, state: SwitchState, frames: FramesByStream, inputs: Document) -> Dataset:
    """Returns the network in `state`, with the readings of `frames` that the estimate claims to have received."""
    received_ids = set(inputs["readings"]["id"])
    foreign = convert_inputs(grid, inputs, set(grid.foreign_sensor_ids))
    update = grid.compute_switch_update({}, state)
    for component in SENSORS:
        readings = (reading for frame, *_ in frames.values() for reading in frame.get(component, []))
        update[component] = [reading for reading in readings if reading["id"] in received_ids]
        update[component] += [foreign[item["id"]] for item in grid.dataset.get(component, []) if item["id"] in foreign]
    return apply_snapshot(grid.dataset, update)


def build_error_model(
    dataset: Dataset,
    tolerances: Tolerances,
    calibration: Calibration,
    estimate: Document,
    inputs: Document,
    sensors: Document,
    weights: Document,
    values: dict[int, BusValue],
) -> ErrorModel:
    zones, buses = {zone["id"]: zone for zone in estimate["zones"]}, estimate["buses"]
    zone_by_node = {node_id: zones[key] for node_id, key in zip(buses["id"], buses["zone_id"], strict=True)}
    silent_zone_ids = {zone["id"] for zone in find_sensor_zones(dataset, zone_by_node).values()}
    silent_zone_ids -= set(inputs["readings"]["zone_id"])
    return ErrorModel(
        tolerances,
        feeder_by_node=get_feeder_ids(estimate),
        stale_node_ids={node_id for node_id, value in values.items() if value.status == "stale"},
        silent_node_ids={node_id for node_id, zone in zone_by_node.items() if zone["id"] in silent_zone_ids},
        rejected_sensor_ids={rejected["id"] for rejected in sensors["rejected"]},
        weights=parse_weights(weights),
        calibration=calibration,
        origins=get_origins(inputs),
        stepped_node_ids=list_stepped_nodes(estimate, inputs),
    )


def create_comparison(grid: Grid, dataset: Dataset, model: ErrorModel, values: dict[int, BusValue]) -> Comparison:
    node_ids = [node["id"] for node in dataset["node"]]
    statuses = np.array([values[node_id].status for node_id in node_ids])
    columns = np.array([values[node_id][1:] for node_id in node_ids], dtype=np.float64).T
    reference = compute_reference_estimate(dataset, model, grid.frequency_hz)
    return Comparison(PublishedNodes(node_ids, statuses, *columns), reference)


def list_suspect_nodes(estimate: Document) -> set[int]:
    zone_ids, buses = {zone["id"] for zone in estimate["zones"] if zone["suspect"]}, estimate["buses"]
    return {node_id for node_id, zone_id in zip(buses["id"], buses["zone_id"], strict=True) if zone_id in zone_ids}


def compare_network(
    grid: Grid,
    dataset: Dataset,
    model: ErrorModel,
    values: dict[int, BusValue],
    suspect_node_ids: set[int],
    flows: list[Document],
) -> DeviationsByCheck:
    comparison = create_comparison(grid, dataset, model, values)
    return {
        Check.VOLTAGES: list(comparison.compare_voltages(ONE_PASS_LIMITS)),
        Check.FLOWS: [
            deviation
            for body in flows
            for deviation in (
                compare_flows_with_voltages(dataset, values, body),
                compare_flows_with_reference(comparison.reference, body),
            )
        ],
        Check.OBSERVABILITY: [comparison.compare_statuses()],
        Check.STANDARD_DEVIATIONS: [
            *comparison.compare_sigmas(ONE_PASS_LIMITS, is_upper_bound=False),
            *comparison.compare_sigmas(ONE_PASS_LIMITS, is_upper_bound=True),
        ],
        Check.WEIGHTS: WeightComparison(comparison.reference, values.keys(), suspect_node_ids).list_deviations(),
    }


def add_deviations(snapshot_label: str, deviations_by_check: DeviationsByCheck, findings: Findings) -> None:
    for check, deviations in deviations_by_check.items():
        for deviation in deviations:
            message = f"snapshot {snapshot_label}: {deviation.message}"
            findings.add_result(check, deviation.is_accepted, message, deviation.value_count)
            findings.add_margin(check, deviation.margin)
