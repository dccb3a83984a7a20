"""Two feeders with a tie: unreported switching, and flow readings that contradict pseudo loads."""

import json

import numpy as np
import pytest

from gridse_check.estimate import get_node_column
from gridse_check.network_builder import NetworkBuilder
from gridse_check.reference.dataset import apply_update
from gridse_check.simulation import PowerFlow
from small_networks import find_element

NODES_PER_FEEDER = 40
# The tolerances are learned from the snapshots before the event.
SNAPSHOTS_BEFORE_EVENT = 4
SNAPSHOTS_AFTER_EVENT = 8


class FeederPair(NetworkBuilder):
    """Has a voltage sensor at each busbar, and an open tie between the ends of the feeders.

    `power` and `length_km` are those of each feeder. The indices select its lines and nodes that have sensors.
    """

    def __init__(
        self,
        power=2e6,
        length_km=10,
        flow_indices=(0,),
        voltage_indices=(),
        has_load_meters=False,
        has_transformer_sensor=False,
        substation_count=1,
    ):
        super().__init__()
        self.pseudo_powers, self.flow_sensors, self.metadata = {}, {}, {}
        self.lines, self.nodes = [[], []], [[], []]
        load_power = power / NODES_PER_FEEDER * (1 + 0.3j)
        for feeder in range(2):
            if feeder < substation_count:
                busbar = self.add_substation(has_transformer_sensor)
            node = busbar
            for index in range(NODES_PER_FEEDER):
                line = self.add_line(node, node := self.add_node(), length_km / NODES_PER_FEEDER, i_n=200)
                self.lines[feeder].append(line)
                self.nodes[feeder].append(node)
                sigma = (0.02 if has_load_meters else 0.3) * load_power.real
                meter = self.add_power_sensor(self.add_load(node, load_power), sigma)
                if not has_load_meters:
                    self.pseudo_powers[meter] = load_power * (1 + 0.25 * np.sin(meter**2))
                if index in flow_indices:
                    self.flow_sensors[line] = self.add_power_sensor(line, 2e4)
                if index in voltage_indices:
                    self.add_voltage_sensor(node, 0.002)
        self.tie = self.add_line(self.nodes[0][-1], self.nodes[1][-1], 0.5, to_status=0, i_n=200)
        self.head = self.lines[0][0]

    def add_substation(self, has_transformer_sensor):
        """Returns its busbar."""
        high_node, busbar = self.add_node(110e3), self.add_node()
        self.add_source(high_node, u_ref=1.03)
        transformer = self.add_transformer(high_node, busbar, 2.5e7, uk=0.1, pk=1e5)
        self.add_voltage_sensor(busbar, 0.002)
        if has_transformer_sensor:
            self.add_power_sensor(transformer, 5e4, 1)
        return busbar

    def build_transfer(self, line_index):
        """Returns the update after which the first feeder supplies the second from `line_index` on."""
        return {"line": [{"id": self.tie, "to_status": 1}, {"id": self.lines[1][line_index], "from_status": 0}]}

    def simulate_event(self, reported, unreported, seed=1):
        """Returns the updates before and after the change `unreported`, and the true magnitudes after it."""
        network, rng = apply_update(self.dataset, reported), np.random.default_rng(seed)
        before, after = PowerFlow(network), PowerFlow(apply_update(network, unreported))
        flows = [before] * SNAPSHOTS_BEFORE_EVENT + [after] * SNAPSHOTS_AFTER_EVENT
        updates = [flow.simulate_readings(rng) | reported for flow in flows]
        for update in updates:
            for sensor, power in self.pseudo_powers.items():
                find_element(update, sensor).update(p_measured=power.real, q_measured=power.imag)
        return updates, abs(after.node_voltages)

    def simulate_head_sensor_fault(self, gain):
        updates, _ = self.simulate_event({}, {})
        for update in updates[SNAPSHOTS_BEFORE_EVENT:]:
            reading = find_element(update, self.flow_sensors[self.head])
            reading.update(p_measured=gain * reading["p_measured"], q_measured=gain * reading["q_measured"])
        return updates

    def estimate_event(self, case, updates):
        """Returns the estimates after the event."""
        case.write_files(self.dataset, updates)
        for name, metadata in (("input.json", self.metadata), ("updates.json", {"pseudo": list(self.pseudo_powers)})):
            path = case.directory / name
            if metadata:
                path.write_text(json.dumps(json.loads(path.read_text()) | {"gridse": metadata}))
        return case.estimate_files()[SNAPSHOTS_BEFORE_EVENT:]


def count_misleading_estimates(estimates, true_magnitudes):
    """Counts those with a magnitude that is over 6 sigma and 0.005 pu off outside a suspect zone."""
    count = 0
    for estimate in estimates:
        errors = abs(get_node_column(estimate.output, "u_pu") - true_magnitudes)
        is_wrong = errors > np.fmax(0.005, 6 * get_node_column(estimate.output, "u_sigma_pu"))
        wrong_ids = {estimate.output["node"][index]["id"] for index in np.flatnonzero(is_wrong)}
        count += not wrong_ids <= estimate.suspect_node_ids
    return count


def has_significant_overload(estimate, line):
    values = estimate.elements[line]
    return values.get("loading", 0) - 4 * values.get("loading_sigma", 0) > 1


def count_missed_outages_after_transfer(case, layout):
    grid = FeederPair(flow_indices=(0, 20))
    groups = [[node["id"] for node in grid.dataset["node"][:2]], *grid.nodes]
    if layout != "automatic":
        grid.metadata = {layout: dict(zip(map(str, [1, grid.head, grid.lines[1][0]]), groups, strict=True))}
    outage = {"line": [{"id": grid.lines[0][20], "from_status": 0}]}
    updates, true_magnitudes = grid.simulate_event(grid.build_transfer(25), outage)
    return count_misleading_estimates(grid.estimate_event(case, updates), true_magnitudes)


@pytest.mark.parametrize("layout", ["automatic", "zones", "feeders"])
def test_outage_after_a_reported_transfer_is_suspect_in_every_snapshot(case, layout):
    assert count_missed_outages_after_transfer(case, layout) == 0


@pytest.mark.parametrize("substation_count", [1, 2])
@pytest.mark.parametrize("line_index", [3, 12])
def test_unreported_transfer_between_feeders_with_pseudo_loads_is_suspect(case, line_index, substation_count):
    grid = FeederPair(3e6, 15, flow_indices=(0, 10, 30), substation_count=substation_count)
    updates, true_magnitudes = grid.simulate_event({}, grid.build_transfer(line_index), seed=line_index)

    assert count_misleading_estimates(grid.estimate_event(case, updates), true_magnitudes) == 0


@pytest.mark.parametrize("is_reported", [True, False])
@pytest.mark.parametrize("has_load_meters", [False, True])
def test_transfer_of_most_of_a_feeder_gives_no_misleading_voltage(case, has_load_meters, is_reported):
    voltage_indices = (39,) if has_load_meters else ()
    grid = FeederPair(3e6, 15, flow_indices=(0, 20), voltage_indices=voltage_indices, has_load_meters=has_load_meters)
    transfer = grid.build_transfer(3)
    updates, true_magnitudes = grid.simulate_event(transfer if is_reported else {}, transfer)

    assert count_misleading_estimates(grid.estimate_event(case, updates), true_magnitudes) == 0


@pytest.mark.parametrize("is_reported", [True, False])
def test_open_head_breaker_of_a_ring_gives_no_misleading_voltage(case, is_reported):
    grid = FeederPair(voltage_indices=(10, 30), has_load_meters=True, has_transformer_sensor=True)
    closing, opening = grid.build_transfer(0)["line"]
    reported = {"line": [closing, opening] if is_reported else [closing]}
    updates, true_magnitudes = grid.simulate_event(reported, {"line": [opening]})

    assert count_misleading_estimates(grid.estimate_event(case, updates), true_magnitudes) == 0


@pytest.mark.parametrize("gain", [1, 3])
def test_head_sensor_gets_no_good_transformer_sensor_rejected(case, gain):
    grid = FeederPair(4e6, 12, voltage_indices=(39,), has_transformer_sensor=True)

    estimates = grid.estimate_event(case, grid.simulate_head_sensor_fault(gain))

    assert all(estimate.rejected_sensor_ids <= {grid.flow_sensors[grid.head]} for estimate in estimates)


@pytest.mark.parametrize("gain", [1, 2])
def test_head_sensor_shows_no_false_overload_against_good_voltage_sensors(case, gain):
    grid = FeederPair(4e6, 12, voltage_indices=(9, 19, 29, 39))

    estimates = grid.estimate_event(case, grid.simulate_head_sensor_fault(gain))

    assert not any(has_significant_overload(estimate, grid.head) for estimate in estimates)


def test_overload_that_an_ammeter_with_an_angle_shows_against_pseudo_loads_is_significant(case):
    grid = FeederPair(4e6, flow_indices=())
    grid.add_current_sensor(grid.head, 1)
    loads = [
        {"id": load["id"], "p_specified": 2.5 * load["p_specified"], "q_specified": 2.5 * load["q_specified"]}
        for load in grid.dataset["sym_load"][:NODES_PER_FEEDER]
    ]
    updates, _ = grid.simulate_event({}, {"sym_load": loads})

    assert has_significant_overload(grid.estimate_event(case, updates)[-1], grid.head)
