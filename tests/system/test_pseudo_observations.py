"""A pseudo voltage or flow is an assumption, and never outvotes a measured reading."""

import json

import pytest

from gridse_check.reference.dataset import apply_update
from gridse_check.simulation import PowerFlow
from small_networks import Feeder, find_element


class LongFeeder(Feeder):
    """Has a voltage sensor at the source, a meter at each load, and by default a drop of about 0.1 pu."""

    def __init__(self, node_count=33):
        super().__init__(node_count)
        self.add_voltage_sensor(self.nodes[0], 0.002)
        for load in self.loads.values():
            self.add_power_sensor(load)

    def estimate_snapshot(self, case, pseudo_values, *options, true_update=None):
        """`pseudo_values` has, by sensor ID, the attributes that replace the true reading."""
        readings = PowerFlow(apply_update(self.dataset, true_update or {})).simulate_readings()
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


def assert_head_power_outvotes_pseudo_loads(case, has_pseudo_label, has_other_flow=False):
    """The pseudo values of the loads are their specified powers, and a third of their true ones."""
    feeder = LongFeeder(node_count=4)
    values = {}
    for meter in feeder.dataset["sym_power_sensor"]:
        meter.update(p_sigma=6e4, q_sigma=2e4)
        values[meter["id"]] = {"p_measured": 3e5, "q_measured": 1e5}
    sensor = feeder.add_power_sensor(feeder.lines[0])
    if has_pseudo_label:
        values[sensor] = {}
    if has_other_flow:
        node = feeder.add_node()
        feeder.add_load(node, 1e4 + 3e3j)
        feeder.add_power_sensor(feeder.add_line(feeder.nodes[-1], node))
    loads = [{"id": load, "p_specified": 9e5} for load in feeder.loads.values()]
    case.tolerances = {"sensor_fault": 0.01}

    estimate = feeder.estimate_snapshot(case, values, true_update={"sym_load": loads})

    assert estimate.elements[feeder.lines[0]].get("p_from") == pytest.approx(2.7e6, rel=0.1)


OTHER_FLOW = pytest.mark.xfail(strict=True, raises=AssertionError, reason="any measured flow lets assumptions test it")


@pytest.mark.parametrize("has_other_flow", [False, pytest.param(True, marks=OTHER_FLOW)])
def test_pseudo_loads_do_not_outvote_a_flow_with_a_pseudo_component(case, has_other_flow):
    assert_head_power_outvotes_pseudo_loads(case, has_pseudo_label=True, has_other_flow=has_other_flow)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a pseudo injection neither widens nor can be faulty")
def test_pseudo_loads_do_not_outvote_a_measured_flow(case):
    assert_head_power_outvotes_pseudo_loads(case, has_pseudo_label=False)
