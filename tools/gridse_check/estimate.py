"""One scenario of a sym_output dataset, and its comparison with the reference and the truth."""

from dataclasses import dataclass, field
from functools import cached_property

import numpy as np

from gridse_check.comparison import ONE_PASS_LIMITS, Comparison, Limits, PublishedNodes, describe_violations
from gridse_check.reference.arrays import BoolArray, ComplexArray, FloatArray, StringArray
from gridse_check.reference.branches import NODE_ATTRIBUTE_BY_TERMINAL
from gridse_check.reference.calibration import NO_CALIBRATION, Calibration
from gridse_check.reference.dataset import SENSORS, Dataset, Element, iterate_elements, remove_elements
from gridse_check.reference.error_model import ErrorModel, Tolerances
from gridse_check.reference.estimator import compute_reference_estimate
from gridse_check.reference.network import find_feeder_end
from gridse_check.reference.observability import BusStatus
from gridse_check.reference.readings import GLOBAL_ANGLE
from gridse_check.reference.weights import parse_weights
from gridse_check.weight_comparison import WeightComparison


def get_node_column(output: Dataset, attribute: str) -> FloatArray:
    """Returns `attribute` of each node, NaN where it is null."""
    return np.array([node.get(attribute, np.nan) for node in output["node"]], dtype=np.float64)


def get_node_voltages(output: Dataset) -> ComplexArray:
    return get_node_column(output, "u_pu") * np.exp(1j * get_node_column(output, "u_angle"))


def _is_switched_off(sensor: Element) -> bool:
    return all(value == np.inf for name, value in sensor.items() if name.endswith("_sigma"))


def _is_delivered(sensor: Element) -> bool:
    return not _is_switched_off(sensor) and any(key.endswith("_measured") for key in sensor)


def find_sensor_zones(dataset: Dataset, zone_by_node: dict[int, Element]) -> dict[int, Element]:
    """Returns the zone that owns each sensor, by the rules of docs/zones.md. Those outside the zones are omitted."""
    elements = {element["id"]: element for element in iterate_elements(dataset, *dataset)}
    node_ids = {node["id"] for node in dataset["node"]}

    def find_zone(sensor: Element) -> Element | None:
        element = elements[sensor["measured_object"]]
        attribute = NODE_ATTRIBUTE_BY_TERMINAL.get(sensor.get("measured_terminal_type", -1), "node")
        zones = [zone_by_node.get(element[end]) for end in ("from_node", "to_node") if end in element]
        feeder_end = find_feeder_end([zone["feeder_id"] if zone else None for zone in zones], node_ids)
        is_closed = element.get("from_status") and element.get("to_status")
        if feeder_end is not None and is_closed and sensor.get("angle_measurement_type") != GLOBAL_ANGLE:
            return zones[feeder_end]
        return zone_by_node.get(element[attribute if attribute in element else "id"])

    return {sensor["id"]: zone for sensor in iterate_elements(dataset, *SENSORS) if (zone := find_zone(sensor))}


@dataclass(frozen=True)
class Estimate:
    """What `gridse estimate` wrote for one snapshot: the elements, and its entry of `gridse.snapshots`.

    The reference solves with `calibration`, and with the held and pseudo labels of `origins`.
    """

    output: Dataset
    report: Element
    solve_ms: float = field(default=np.nan, compare=False)
    calibration: Calibration = field(default=NO_CALIBRATION, compare=False, repr=False)
    origins: dict[int, str] = field(default_factory=dict, compare=False, repr=False)

    @cached_property
    def elements(self) -> dict[int, Element]:
        return {element["id"]: element for element in iterate_elements(self.output, *self.output)}

    @cached_property
    def statuses(self) -> StringArray:
        return np.array([node["status"] for node in self.output["node"]])

    @property
    def has_magnitude(self) -> BoolArray:
        return np.isin(self.statuses, [BusStatus.ESTIMATED, BusStatus.MAGNITUDE_ONLY, BusStatus.INFERRED])

    @property
    def rejected_sensor_ids(self) -> set[int]:
        return {sensor["id"] for sensor in iterate_elements(self.output, *SENSORS) if sensor["rejected"]}

    @property
    def named_element_ids(self) -> set[int]:
        """The elements whose reported state the estimate calls wrong."""
        switch_ids = {zone["suspect_element_id"] for zone in self.suspect_zones} - {None}
        return switch_ids | {state["id"] for state in self.report["rejected_states"]}

    @property
    def suspect_zones(self) -> list[Element]:
        return [zone for zone in self.report["zones"] if zone["suspect"]]

    @property
    def suspect_node_ids(self) -> set[int]:
        return {node_id for zone in self.suspect_zones for node_id in zone["node_ids"]}

    def compute_errors(self, expected_voltages: ComplexArray) -> FloatArray:
        """Returns each node's distance in pu from `expected_voltages`, in what it has: phasor, magnitude or nothing."""
        phasor_errors = abs(get_node_voltages(self.output) - expected_voltages)
        magnitude_errors = abs(get_node_column(self.output, "u_pu") - abs(expected_voltages))
        return np.select([self.statuses == BusStatus.ESTIMATED, self.has_magnitude], [phasor_errors, magnitude_errors])

    def compute_normalized_errors(self, true_magnitudes: FloatArray) -> FloatArray:
        """Returns the error of each published magnitude, in its standard deviations."""
        errors = abs(get_node_column(self.output, "u_pu") - true_magnitudes)
        return errors[self.has_magnitude] / get_node_column(self.output, "u_sigma_pu")[self.has_magnitude]

    @property
    def published_nodes(self) -> PublishedNodes:
        columns = (get_node_column(self.output, attribute) for attribute in ("u_pu", "u_angle", "u_sigma_pu"))
        return PublishedNodes([node["id"] for node in self.output["node"]], self.statuses, *columns)

    def compare_with_reference(self, dataset: Dataset) -> Comparison:
        """Solves `dataset` with this estimate's tolerances, feeders, stale zones, rejected sensors and `--weights`."""
        zones = {node_id: zone for zone in self.report["zones"] for node_id in zone["node_ids"]}
        sensor_zones = find_sensor_zones(dataset, zones)
        silent_zone_ids = {zone["id"] for zone in sensor_zones.values()}
        silent_zone_ids -= {
            sensor_zones[item["id"]]["id"] for item in iterate_elements(dataset, *SENSORS) if _is_delivered(item)
        }
        model = ErrorModel(
            Tolerances(**self.report["tolerances"] or {}),
            feeder_by_node={node_id: zone["feeder_id"] for node_id, zone in zones.items()},
            stale_node_ids={node_id for node_id, zone in zones.items() if zone["status"] == "stale"},
            silent_node_ids={node_id for node_id, zone in zones.items() if zone["id"] in silent_zone_ids},
            rejected_sensor_ids=self.rejected_sensor_ids,
            weights=parse_weights(self.report["weights"]) if "weights" in self.report else None,
            calibration=self.calibration,
            origins=self.origins,
            has_priors=self.report["tolerances"] is not None,
        )
        dataset = remove_elements(dataset, {key for key, zone in sensor_zones.items() if zone["status"] == "stale"})
        return Comparison(self.published_nodes, compute_reference_estimate(dataset, model))

    def find_disagreements(self, dataset: Dataset, limits: Limits = ONE_PASS_LIMITS) -> dict[str, str]:
        """Returns a description of each value, and of each weight of `--weights`, that exceeds its limit."""
        comparison = self.compare_with_reference(dataset)
        disagreements = comparison.find_disagreements(limits)
        if "weights" in self.report:
            tie_ids = {cause["id"] for cause in self.report["causes"] if cause["kind"] == "closed_branch"}
            weights = WeightComparison(
                comparison.reference, set(comparison.published.ids), self.suspect_node_ids, doubted_tie_ids=tie_ids
            )
            disagreements |= describe_violations(weights.list_deviations())
        return disagreements
