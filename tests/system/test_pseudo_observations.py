"""A pseudo voltage or flow is an assumption, and never outvotes a measured reading."""

import json

import pytest

from gridse_check.reference.dataset import apply_update
from gridse_check.simulation import PowerFlow
from small_networks import Feeder, find_element


class LongFeeder(Feeder):
    """Has a voltage sensor at the source, a meter at each load, and a drop of about 0.1 pu."""

    def __init__(self):
        super().__init__(node_count=33)
        self.add_voltage_sensor(self.nodes[0], 0.002)
        for load in self.loads.values():
            self.add_power_sensor(load)

    def estimate_snapshot(self, case, pseudo_values, *options):
        """`pseudo_values` has, by sensor ID, the attributes that replace the true reading."""
        readings = PowerFlow(self.dataset).simulate_readings()
        for sensor, values in pseudo_values.items():
            find_element(readings, sensor).update(values)
        case.write_files(apply_update(self.dataset, readings), [readings])
        path = case.directory / "updates.json"
        path.write_text(json.dumps(json.loads(path.read_text()) | {"gridse": {"pseudo": list(pseudo_values)}}))
        return case.estimate_files(*options)[0]

    def assert_accurate_estimate(self, estimate):
        assert estimate.rejected_sensor_ids == set()
        assert estimate.suspect_zones == []
        assert estimate.has_magnitude.all()
        assert estimate.compute_normalized_errors(abs(PowerFlow(self.dataset).node_voltages)).max() < 3


@pytest.mark.parametrize("zone_size", [10, 60])
@pytest.mark.parametrize(("sensor_count", "sigma_pu"), [(1, 0.02), (1, 0.005), (4, 0.02), (32, 0.02), (32, 0.05)])
def test_nominal_pseudo_voltages_hide_no_undervoltage(case, sensor_count, sigma_pu, zone_size):
    feeder = LongFeeder()
    values = {feeder.add_voltage_sensor(node, sigma_pu): {"u_measured": 20e3} for node in feeder.nodes[-sensor_count:]}

    feeder.assert_accurate_estimate(feeder.estimate_snapshot(case, values, f"--zone-size={zone_size}"))


@pytest.mark.parametrize("zone_size", [10, 60])
def test_wrong_pseudo_flow_rejects_no_measured_flow(case, zone_size):
    feeder = LongFeeder()
    feeder.add_power_sensor(feeder.lines[0], 5e4)
    values = {feeder.add_power_sensor(feeder.lines[5], 1e5): {"p_measured": 4e6, "q_measured": 1e6}}

    feeder.assert_accurate_estimate(feeder.estimate_snapshot(case, values, f"--zone-size={zone_size}"))


@pytest.mark.parametrize("zone_size", [10, 60])
@pytest.mark.parametrize("has_measured_voltage", [False, True])
def test_pseudo_voltage_that_nothing_contradicts_keeps_its_weight(case, has_measured_voltage, zone_size):
    feeder = LongFeeder()
    if not has_measured_voltage:
        feeder.dataset["sym_voltage_sensor"].clear()
    sensor = feeder.add_voltage_sensor(feeder.nodes[-1], 0.002)
    case.tolerances = {"instrument": 0}

    estimate = feeder.estimate_snapshot(case, {sensor: {}}, f"--zone-size={zone_size}")

    feeder.assert_accurate_estimate(estimate)
    assert estimate.elements[feeder.nodes[-1]]["u_sigma_pu"] < 0.00202
