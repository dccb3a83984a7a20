"""Small networks and assertions for the black-box tests of the estimator."""

from itertools import pairwise

import numpy as np

from gridse_check.case import EXACT_MODEL
from gridse_check.estimate import get_node_column
from gridse_check.network_builder import NetworkBuilder
from gridse_check.reference.dataset import apply_update
from gridse_check.reference.estimator import compute_reference_estimate
from gridse_check.simulation import PowerFlow


class Feeder(NetworkBuilder):
    """A chain of nodes with a source at the first and a load at each other one. lines[i] ends at nodes[i + 1]."""

    def __init__(self, node_count):
        super().__init__()
        self.nodes = [self.add_node() for _ in range(node_count)]
        self.lines = [self.add_line(*ends) for ends in pairwise(self.nodes)]
        self.source = self.add_source(self.nodes[0])
        self.loads = {node: self.add_load(node) for node in self.nodes[1:]}

    def simulate_snapshot(self, switching=None):
        """Returns an update with the changes of `switching` and the noisy readings of the resulting power flow."""
        switching = switching or {}
        return PowerFlow(apply_update(self.dataset, switching)).simulate_readings(np.random.default_rng(1)) | switching

    def simulate_network(self):
        return apply_update(self.dataset, self.simulate_snapshot())


class MeteredFeeder(Feeder):
    """Has a power sensor on each appliance and line and a voltage sensor on each node, every third a phasor."""

    def __init__(self):
        super().__init__(node_count=12)
        self.elements[self.source]["u_ref_angle"] = 1.0
        self.load_sensors = {node: self.add_power_sensor(load) for node, load in self.loads.items()}
        self.line_sensors = [self.add_power_sensor(line) for line in self.lines]
        self.voltage_sensors = [
            self.add_voltage_sensor(node, has_angle=index % 3 == 0) for index, node in enumerate(self.nodes)
        ]
        self.source_sensor = self.add_power_sensor(self.source)


def find_element(dataset, element_id):
    return next(element for elements in dataset.values() for element in elements if element["id"] == element_id)


def assert_matches_reference(estimate, network):
    """Asserts the statuses, voltages and standard deviations of the centralized estimate of `network`.

    That is plain WLS if the model is exact, and otherwise the optimum with the tolerances that `estimate` reports.
    """
    reference = compute_reference_estimate(network)
    is_inferred = estimate.statuses == "inferred"
    published = estimate.has_magnitude & ~is_inferred
    assert np.where(is_inferred, "unobservable", estimate.statuses).tolist() == reference.statuses.tolist()
    if is_inferred.any():  # Plain WLS has no value for those.
        assert estimate.find_disagreements(network) == {}
    if not EXACT_MODEL.items() <= estimate.report["tolerances"].items():
        reference, published = estimate.compare_with_reference(network).reference, estimate.has_magnitude
    assert estimate.compute_errors(reference.voltages)[published].max() < 2e-5
    sigmas = get_node_column(estimate.output, "u_sigma_pu")
    np.testing.assert_allclose(sigmas[published], reference.sigmas[published], rtol=0.02)
    assert estimate.rejected_sensor_ids == set()
    assert estimate.suspect_zones == []


def assert_inaccurate_nodes_are_suspect(estimate, feeder):
    errors = estimate.compute_errors(PowerFlow(feeder.dataset).node_voltages)
    inaccurate_nodes = {feeder.dataset["node"][index]["id"] for index in np.flatnonzero(~(errors < 5e-3))}
    assert inaccurate_nodes <= estimate.suspect_node_ids
