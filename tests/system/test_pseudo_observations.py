"""A pseudo value is an assumption, and never outvotes a measured reading."""

import json

import numpy as np
import pytest

from gridse_check.planted_errors import scale_variances
from gridse_check.reference.dataset import apply_update
from gridse_check.simulation import PowerFlow
from small_networks import Feeder, find_element


def label_pseudo_values(case, sensor_ids):
    path = case.directory / "updates.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"gridse": {"pseudo": list(sensor_ids)}}))


class LongFeeder(Feeder):
    """Has a voltage sensor at the source, a meter at each load, and by default a drop of about 0.1 pu."""

    def __init__(self, node_count=33):
        super().__init__(node_count)
        self.add_voltage_sensor(self.nodes[0], 0.002)
        for load in self.loads.values():
            self.add_power_sensor(load)

    def estimate_snapshot(self, case, pseudo_values, *options, true_update=None, wrong_values=None):
        """`pseudo_values` and `wrong_values` have, by sensor ID, the attributes that replace the true reading."""
        readings = PowerFlow(apply_update(self.dataset, true_update or {})).simulate_readings()
        for sensor, values in (pseudo_values | (wrong_values or {})).items():
            find_element(readings, sensor).update(values)
        case.write_files(apply_update(self.dataset, readings), [readings])
        label_pseudo_values(case, pseudo_values)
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


@pytest.mark.parametrize("has_other_flow", [False, True])
def test_pseudo_loads_do_not_outvote_a_flow_with_a_pseudo_component(case, has_other_flow):
    assert_head_power_outvotes_pseudo_loads(case, has_pseudo_label=True, has_other_flow=has_other_flow)


@pytest.mark.parametrize("has_other_flow", [False, True])
def test_pseudo_loads_do_not_outvote_a_measured_flow(case, has_other_flow):
    assert_head_power_outvotes_pseudo_loads(case, has_pseudo_label=False, has_other_flow=has_other_flow)


class ForecastFeeder(LongFeeder):
    """Has a pseudo value of 30 kW for each of its 99 loads, and a flow sensor at its head."""

    def __init__(self):
        super().__init__(node_count=100)
        for load in self.loads.values():
            self.elements[load].update(p_specified=3e4, q_specified=1e4)
        for line in self.lines:
            self.elements[line].update(r1=0.02, x1=0.012, c1=3e-8, i_n=150)
        meters = self.dataset["sym_power_sensor"]
        self.pseudo_values = {meter["id"]: {"p_measured": 3e4, "q_measured": 1e4} for meter in meters}
        self.head_sensor = self.add_power_sensor(self.lines[0], 3e4)

    def estimate_load_level(self, case, load_level, *options, wrong_values=None):
        """Returns the estimate and its network if each load takes `load_level` times its pseudo value."""
        powers = {"p_specified": 3e4 * load_level, "q_specified": 1e4 * load_level}
        true_update = {"sym_load": [{"id": load} | powers for load in self.loads.values()]}
        case.tolerances = {"sensor_fault": 0.01, "common_load": 0.25}
        estimate = self.estimate_snapshot(
            case, self.pseudo_values, "--weights", *options, true_update=true_update, wrong_values=wrong_values
        )
        return estimate, case.read_network()


@pytest.mark.parametrize("zone_size", [10, 1000])
def test_measured_overload_stands_against_the_pseudo_loads_of_any_zone(case, zone_size):
    feeder = ForecastFeeder()

    estimate, network = feeder.estimate_load_level(case, 2.5, f"--zone-size={zone_size}")

    assert estimate.elements[feeder.lines[0]].get("loading") == pytest.approx(1.5, rel=0.03)
    assert estimate.rejected_sensor_ids == set()
    assert estimate.suspect_zones == []
    assert estimate.find_disagreements(network) == {}


@pytest.mark.parametrize("p_measured", [2**31 - 1, -(2**31), 1e12])
@pytest.mark.parametrize("is_flow", [False, True])
def test_pseudo_value_far_above_the_capacity_is_rejected(case, is_flow, p_measured):
    feeder = ForecastFeeder()
    sensor = feeder.add_power_sensor(feeder.lines[40], 1e5) if is_flow else list(feeder.pseudo_values)[40]
    values = feeder.pseudo_values | {sensor: {"p_measured": p_measured}}

    estimate = feeder.estimate_snapshot(case, values, "--zone-size=10")

    assert estimate.rejected_sensor_ids == {sensor}
    assert estimate.suspect_zones == []
    assert estimate.has_magnitude.all()
    assert estimate.compute_normalized_errors(abs(PowerFlow(feeder.dataset).node_voltages)).max() < 3


def test_flow_above_refutes_a_high_flow(case):
    feeder = ForecastFeeder()
    faulty_sensor = feeder.add_power_sensor(feeder.lines[10], 3e4)

    estimate, _ = feeder.estimate_load_level(case, 1, wrong_values={faulty_sensor: {"p_measured": 7e6}})

    assert estimate.rejected_sensor_ids == {faulty_sensor}


def test_errors_that_widen_pseudo_loads_raise_their_learned_tolerance(case):
    grid, meters = Feeder(node_count=1), []
    grid.add_voltage_sensor(grid.nodes[0])
    for _ in range(80):
        node = grid.add_node()
        grid.add_power_sensor(grid.add_line(grid.nodes[0], node))
        meters.append(grid.add_power_sensor(grid.add_load(node)))
    updates = [grid.simulate_snapshot() for _ in range(40)]
    for update in updates[20:]:
        for meter in meters:
            find_element(update, meter)["p_measured"] *= 0.7
    case.write_files(grid.dataset, updates)
    label_pseudo_values(case, meters)

    tolerances = [estimate.report["tolerances"]["common_load"] for estimate in case.estimate_files()]

    assert tolerances[19] == 0.1  # the lowest learned value
    assert tolerances[-1] > 0.2


@pytest.mark.parametrize(("load_level", "factor"), [(1.2, 1.5), (2.5, 10)])
def test_checker_reports_pseudo_loads_that_are_wider_than_their_error(case, load_level, factor):
    feeder = ForecastFeeder()
    estimate, network = feeder.estimate_load_level(case, load_level)

    disagreements = scale_variances(estimate, set(feeder.pseudo_values), factor).find_disagreements(network)

    assert {"doubted reading", "load factor"} <= disagreements.keys()


@pytest.mark.parametrize(("line_index", "p_measured"), [(10, 0), (95, 3e7)], ids=["lower_flow", "absurd_flow"])
def test_checker_reports_pseudo_loads_that_widen_for_a_flow_that_cannot_widen_them(case, line_index, p_measured):
    feeder = ForecastFeeder()
    wrong_values = {feeder.add_power_sensor(feeder.lines[line_index], 3e4): {"p_measured": p_measured}}
    estimate, network = feeder.estimate_load_level(case, 1, wrong_values=wrong_values)

    assert "doubted reading" not in estimate.find_disagreements(network)
    assert "doubted reading" in scale_variances(estimate, set(feeder.pseudo_values), 2).find_disagreements(network)


def test_measured_overload_in_a_loop_stands_against_pseudo_loads(case):
    feeder = ForecastFeeder()
    feeder.add_line(feeder.nodes[0], feeder.nodes[1], 3)

    estimate, _ = feeder.estimate_load_level(case, 2.5, "--zone-size=1000")

    assert estimate.elements[feeder.lines[0]].get("loading", 0) > 1.3


def test_measured_overload_of_a_substation_stands_against_the_pseudo_loads_of_its_feeder(case):
    feeder = ForecastFeeder()
    feeder.dataset["sym_power_sensor"].remove(feeder.elements[feeder.head_sensor])
    feeder.elements[feeder.source]["node"] = high_node = feeder.add_node(110e3)
    transformer = feeder.add_transformer(high_node, feeder.nodes[0], 5e6)
    feeder.add_power_sensor(transformer, 3e4)

    estimate, _ = feeder.estimate_load_level(case, 2.5)

    assert estimate.elements[transformer].get("loading", 0) > 1.3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K571: only priors contradict the pseudo flow")
def test_error_bars_cover_a_pseudo_flow_that_is_far_from_the_priors(case):
    feeder = LongFeeder(node_count=20)
    feeder.dataset["sym_power_sensor"].clear()
    for _ in range(2):
        feeder.add_voltage_sensor(feeder.nodes[0], 0.002)
    values = {feeder.add_power_sensor(feeder.lines[0], 2e5): {"p_measured": 2.2e7, "q_measured": 7e6}}

    estimate = feeder.estimate_snapshot(case, values)

    errors = estimate.compute_normalized_errors(abs(PowerFlow(feeder.dataset).node_voltages))
    assert estimate.suspect_zones or np.nanmax(errors) < 6
