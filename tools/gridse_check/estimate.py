"""One scenario of a sym_output dataset, and its comparison with the reference and the truth."""

from dataclasses import dataclass, field
from functools import cached_property

import numpy as np

from gridse_check.reference.arrays import BoolArray, ComplexArray, FloatArray, StringArray
from gridse_check.reference.dataset import SENSORS, Dataset, Element, iterate_elements
from gridse_check.reference.estimator import ReferenceEstimate
from gridse_check.reference.observability import BusStatus


def get_node_column(output: Dataset, attribute: str) -> FloatArray:
    """Returns `attribute` of each node, NaN where it is null."""
    return np.array([node.get(attribute, np.nan) for node in output["node"]], dtype=np.float64)


def get_node_voltages(output: Dataset) -> ComplexArray:
    return get_node_column(output, "u_pu") * np.exp(1j * get_node_column(output, "u_angle"))


@dataclass(frozen=True)
class Estimate:
    """What `gridse estimate` wrote for one snapshot: the elements, and its entry of `gridse.snapshots`."""

    output: Dataset
    report: Element
    solve_ms: float = field(default=np.nan, compare=False)

    @cached_property
    def elements(self) -> dict[int, Element]:
        return {element["id"]: element for element in iterate_elements(self.output, *self.output)}

    @cached_property
    def statuses(self) -> StringArray:
        return np.array([node["status"] for node in self.output["node"]])

    @property
    def has_magnitude(self) -> BoolArray:
        return np.isin(self.statuses, [BusStatus.ESTIMATED, BusStatus.MAGNITUDE_ONLY])

    @property
    def rejected_sensor_ids(self) -> set[int]:
        return {sensor["id"] for sensor in iterate_elements(self.output, *SENSORS) if sensor["rejected"]}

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

    def find_status_mismatches(self, *references: ReferenceEstimate) -> BoolArray:
        """Returns whether each node's status is none of those that `references` give it."""
        accepted_statuses = np.vstack(
            [
                [
                    reference.statuses,
                    *reference.borderline_statuses,
                    reference.borderline_angle_statuses,
                    reference.no_load_statuses,
                ]
                for reference in references
            ]
        )
        return np.asarray(np.all(accepted_statuses != self.statuses, axis=0))

    def find_undetermined_values(self, reference: ReferenceEstimate) -> BoolArray:
        """Returns whether each node has a published value that a null vector of the Jacobian changes."""
        statuses = reference.null_space_statuses
        return self.has_magnitude & (statuses != BusStatus.ESTIMATED) & (statuses != self.statuses)

    def find_false_rank_deficiencies(self, reference: ReferenceEstimate) -> BoolArray:
        """Returns whether each node withholds a value that no null vector changes, other than for its sigma."""
        is_above_limit = np.array([node.get("reason") == "sigma_above_limit" for node in self.output["node"]])
        statuses = reference.no_load_null_space_statuses
        lacks_magnitude = (statuses == BusStatus.MAGNITUDE_ONLY) & ~self.has_magnitude
        lacks_phasor = (statuses == BusStatus.ESTIMATED) & (self.statuses != statuses)
        return np.asarray((lacks_magnitude | lacks_phasor) & ~is_above_limit)
