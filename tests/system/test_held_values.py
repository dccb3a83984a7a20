"""Calm snapshots prove nothing about the next change, and held values never outvote a measured reading."""

import json

import numpy as np
import pytest

from gridse_check.network_builder import NetworkBuilder
from gridse_check.planted_errors import scale_variances
from gridse_check.reference.dataset import apply_update
from gridse_check.simulation import PowerFlow
from small_networks import Feeder, find_element

CALM_SNAPSHOT_COUNT = 20


def write_held_updates(case, dataset, updates, held_ids):
    """Gives each of `held_ids` its first reading in all `updates`, and writes the files of `case`."""
    for update in updates[1:]:
        for sensor_id in held_ids:
            find_element(update, sensor_id).update(find_element(updates[0], sensor_id))
    case.write_files(dataset, updates)
    path = case.directory / "updates.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"gridse": {"held": held_ids}}))


class SolarSubstation(NetworkBuilder):
    """Six feeders with head sensors. Every `meter_spacing`-th customer has held meters of power and voltage."""

    def __init__(self, meter_spacing, has_feeder_voltmeters):
        super().__init__()
        high_node, busbar = self.add_node(110e3), self.add_node()
        self.source = self.add_source(high_node)
        self.add_power_sensor(self.add_transformer(high_node, busbar, 4e7, uk=0.12), 2e5, branch_end=1)
        for node in (high_node, busbar):
            self.add_voltage_sensor(node, 0.002)
        self.held_ids, self.held_voltage_ids = [], []
        for _ in range(6):
            parent = busbar
            for index in range(20):
                node = self.add_node()
                line = self.add_line(parent, node, 1.5)
                appliances = self.add_load(node, 2e5 + 5e4j), self.add_load(node, 3e5 + 0j, "sym_gen")
                if index == 0:
                    self.add_power_sensor(line, 3e4)
                if index == 5 and has_feeder_voltmeters:
                    self.add_voltage_sensor(node, 0.003)
                if index % meter_spacing == meter_spacing - 1:
                    self.held_voltage_ids.append(self.add_voltage_sensor(node, 0.002))
                    self.held_ids += [self.held_voltage_ids[-1], *map(self.add_power_sensor, appliances)]
                parent = node

    def solve_power_flow(self, load=0.5, generation=0.9, supply_pu=1.02):
        update = {"source": [{"id": self.source, "u_ref": supply_pu}]}
        for component, level in (("sym_load", load), ("sym_gen", generation)):
            update[component] = [
                {"id": item["id"], **{key: level * item[key] for key in ("p_specified", "q_specified")}}
                for item in self.dataset[component]
            ]
        return PowerFlow(apply_update(self.dataset, update))

    def estimate_change(self, case, **change):
        """Returns the estimate and the network of the snapshot after `change`, and its true magnitudes."""
        rng, calm, changed = np.random.default_rng(1), self.solve_power_flow(), self.solve_power_flow(**change)
        updates = [flow.simulate_readings(rng) for flow in [calm] * CALM_SNAPSHOT_COUNT + [changed]]
        write_held_updates(case, self.dataset, updates, self.held_ids)
        estimate = case.estimate_files("--weights")[-1]
        return estimate, apply_update(self.dataset, updates[-1]), abs(changed.node_voltages)


@pytest.mark.parametrize("has_feeder_voltmeters", [False, True])
@pytest.mark.parametrize("meter_spacing", [1, 5])
@pytest.mark.parametrize("change", [{}, {"generation": 0.15}, {"load": 0.8}, {"supply_pu": 1.0}], ids=str)
def test_error_bars_cover_a_change_after_calm_snapshots(case, change, meter_spacing, has_feeder_voltmeters):
    substation = SolarSubstation(meter_spacing, has_feeder_voltmeters)

    estimate, network, magnitudes = substation.estimate_change(case, **change)

    assert estimate.has_magnitude.all()
    assert abs(estimate.compute_normalized_errors(magnitudes)).max() < 6
    assert estimate.rejected_sensor_ids <= set(substation.held_ids)
    assert estimate.suspect_zones == []
    assert np.median([estimate.elements[node["id"]]["u_sigma_pu"] for node in network["node"]]) < 0.005
    assert estimate.find_disagreements(network) == {}


@pytest.mark.parametrize(("factor", "finding"), [(0.9, "listed variance"), (2, "doubted reading")])
def test_checker_reports_a_wrong_variance_of_held_voltages_that_nothing_contradicts(case, factor, finding):
    substation = SolarSubstation(meter_spacing=1, has_feeder_voltmeters=True)
    estimate, network, _ = substation.estimate_change(case)

    assert finding in scale_variances(estimate, set(substation.held_voltage_ids), factor).find_disagreements(network)


@pytest.mark.parametrize("supply_pu", [1.02, 0.97, 1.08])
def test_error_bars_cover_a_supply_step_above_the_only_grid_of_held_voltmeters(case, supply_pu):
    feeder, held_ids, rng = Feeder(7), [], np.random.default_rng(1)
    feeder.add_voltage_sensor(feeder.nodes[0], 0.002)
    feeder.add_power_sensor(feeder.lines[0], 3e4)
    feeder.add_transformer(feeder.nodes[-1], busbar := feeder.add_node(400), 4e5)
    for _ in range(3):
        feeder.add_line(busbar, node := feeder.add_node(400), 0.05)
        held_ids += [feeder.add_voltage_sensor(node, 0.002), feeder.add_power_sensor(feeder.add_load(node, 4e3), 100)]
    changed = PowerFlow(apply_update(feeder.dataset, {"source": [{"id": feeder.source, "u_ref": supply_pu}]}))
    updates = [flow.simulate_readings(rng) for flow in [PowerFlow(feeder.dataset)] * CALM_SNAPSHOT_COUNT + [changed]]
    write_held_updates(case, feeder.dataset, updates, held_ids)

    estimate = case.estimate_files()[-1]

    assert estimate.suspect_zones or abs(estimate.compute_normalized_errors(abs(changed.node_voltages))).max() < 6


@pytest.mark.parametrize(("seed", "conditions"), [(7102, "held"), (7101, "field,held")], ids=["losses", "ratios"])
def test_checker_accepts_a_drift_that_the_start_point_shows(case, seed, conditions):
    case.generate_files("--scale=0.02", f"--seed={seed}", "--snapshots=2", f"--conditions={conditions}")

    for estimate, snapshot in zip(case.estimate_files("--weights"), case.iterate_generated_snapshots(), strict=True):
        assert estimate.find_disagreements(snapshot.dataset) == {}
