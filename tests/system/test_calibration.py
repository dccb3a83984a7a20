"""gridse calibrate and gridse estimate --calibration."""

import copy
import csv
import json

import numpy as np
import pytest

from gridse_check.case import CommandError
from gridse_check.estimate import get_node_column
from gridse_check.reference.dataset import apply_snapshot, read_dataset, read_scenarios, remove_elements
from gridse_check.simulation import PowerFlow
from small_networks import Feeder, find_element

CALIBRATED = "--calibration=calibration.json"


class Village(Feeder):
    """A metered 20 kV feeder with an open capacitor, and a 400 V line behind a transformer."""

    def __init__(self):
        super().__init__(node_count=8)
        self.rng = np.random.default_rng(1)
        self.head_sensor = self.add_power_sensor(self.lines[0])
        self.add_current_sensor(self.lines[3])
        self.capacitor = self.add_element("shunt", node=self.nodes[5], status=0, g1=0, b1=2e-3)
        self.houses = [self.add_node(400) for _ in range(10)]
        self.transformer = self.add_transformer(self.nodes[-1], self.houses[0], 4e5)
        self.cables = [self.add_line(self.houses[index], self.houses[index + 1], 0.05) for index in range(9)]
        for load in self.loads.values():
            self.add_power_sensor(load)
        for house in self.houses:
            self.add_power_sensor(self.add_load(house, 1e4 + 2e3j), sigma=200)
        self.add_power_sensor(self.transformer, sigma=500)
        for index, node in enumerate(self.nodes):
            self.add_voltage_sensor(node, has_angle=index % 4 == 0)
        self.meters = [self.add_voltage_sensor(house, 2e-3) for house in self.houses]

    def change_element(self, element_id, **attributes):
        network = copy.deepcopy(self.dataset)
        find_element(network, element_id).update(attributes)
        return network

    def simulate_history(self, count, true_network=None):
        power_flow = PowerFlow(true_network or self.dataset)
        return [power_flow.simulate_readings(self.rng) for _ in range(count)]


@pytest.fixture
def village(case):
    village = Village()
    case.write_files(village.dataset)
    return village


def calibrate_network(case, village, history, *options):
    case.write_files(village.dataset, history)
    return case.calibrate_files(*options)


def list_findings(calibration):
    return [(finding["id"], finding["kind"]) for finding in calibration["findings"]]


def change_voltages(history, sensor_id, function):
    for update in history:
        reading = find_element(update, sensor_id)
        reading["u_measured"] = function(reading["u_measured"])


def compute_largest_error(case, model, true_network):
    """Returns that of the calibrated estimate of noise-free readings."""
    truth = PowerFlow(true_network)
    case.write_files(model, [truth.simulate_readings()])
    (estimate,) = case.estimate_files(CALIBRATED)
    assert (estimate.named_element_ids, estimate.rejected_sensor_ids, estimate.suspect_zones) == (set(), set(), [])
    return abs(get_node_column(estimate.output, "u_pu") - abs(truth.node_voltages)).max()


def generate_minutes(case, first_minute, count, *options):
    case.generate_files(
        "--scale=0.04", f"--first-snapshot={30 * first_minute}", f"--snapshots={count}", "--snapshot-step=30", *options
    )


def score_estimates(case, *options):
    """Returns the RMS error and the coverage."""
    errors, sigmas = [], []
    for estimate, snapshot in zip(case.estimate_files(*options), case.iterate_generated_snapshots(), strict=True):
        errors += list((get_node_column(estimate.output, "u_pu") - abs(snapshot.true_voltages))[estimate.has_magnitude])
        sigmas += list(get_node_column(estimate.output, "u_sigma_pu")[estimate.has_magnitude])
    return np.sqrt(np.mean(np.square(errors))), np.mean(np.abs(errors) < 1.96 * np.array(sigmas))


@pytest.mark.parametrize("later_options", [[], ["--switch-every=10"]])
def test_calibration_lowers_the_error_under_field_conditions(case, later_options):
    generate_minutes(case, 0, 36, "--conditions=field", "--meshing=dense")
    case.calibrate_files()
    generate_minutes(case, 36, 3, "--conditions=field", "--meshing=dense", *later_options)

    error, coverage = score_estimates(case, CALIBRATED)

    assert error < 0.7 * score_estimates(case)[0]
    assert 0.9 < coverage < 0.999


@pytest.mark.parametrize("meter_indices", [(2, 9), (2, 5, 9)])
def test_flow_into_a_transformer_does_not_confirm_its_wrong_tap(case, meter_indices):
    village = Village()
    absent_ids = set(village.meters) - {village.meters[index] for index in meter_indices}
    sensors = village.dataset["sym_voltage_sensor"]
    sensors[:] = [sensor for sensor in sensors if sensor["id"] not in absent_ids]
    truth = village.change_element(village.transformer, tap_pos=2)
    case.write_files(village.dataset, village.simulate_history(3, truth))

    for estimate in case.estimate_files():
        assert estimate.rejected_sensor_ids == set()
        assert estimate.compute_normalized_errors(abs(PowerFlow(truth).node_voltages)).max() < 4


def test_exact_model_gets_no_entries(case):
    generate_minutes(case, 0, 24)

    calibration = case.calibrate_files()

    assert [calibration[key] for key in ("findings", "branches", "sensors", "shunts", "buses")] == [[]] * 5


def test_wrong_tap_and_capacitor_are_ranked_corrected_and_exported(case, village):
    true_network = village.change_element(village.transformer, tap_pos=-1)
    find_element(true_network, village.capacitor)["status"] = 1
    history = village.simulate_history(24, true_network)

    calibration = calibrate_network(case, village, history, "--findings=list.csv", "--corrected-network=new.json")

    assert list_findings(calibration) == [(village.transformer, "wrong_tap"), (village.capacitor, "wrong_shunt_status")]
    tap, _ = csv.DictReader((case.directory / "list.csv").read_text().splitlines())
    assert (tap["estimated"], tap["effect_pu"], tap["since"]) == ("-1", "0.025", "0")
    exported = read_dataset(case.directory / "new.json")
    assert find_element(exported, village.transformer)["tap_pos"] == -1
    assert abs(PowerFlow(exported).node_voltages - PowerFlow(true_network).node_voltages).max() < 1e-3
    # A model that has been repaired is not corrected twice.
    for model in (village.dataset, true_network, exported):
        assert compute_largest_error(case, model, true_network) < 1e-3


def test_flows_follow_the_calibrated_tap_and_capacitor(case, village):
    true_network = village.change_element(village.transformer, tap_pos=-1)
    find_element(true_network, village.capacitor)["status"] = 1
    calibrate_network(case, village, village.simulate_history(24, true_network))
    readings = PowerFlow(true_network).simulate_readings()
    case.write_files(true_network, [readings])
    (expected,) = case.estimate_files()
    case.write_files(village.dataset, [readings])

    (actual,) = case.estimate_files(CALIBRATED)

    assert actual.elements[village.capacitor]["energized"] == 1
    for element_id, attribute in (village.capacitor, "q"), (village.nodes[5], "q"), (village.transformer, "p_from"):
        assert actual.elements[element_id][attribute] == pytest.approx(expected.elements[element_id][attribute], 5e-3)


def test_reported_tap_and_capacitor_lose_their_findings_and_entries(case, village):
    true_network = village.change_element(village.transformer, tap_pos=-1)
    find_element(true_network, village.capacitor)["status"] = 1
    history = village.simulate_history(26, true_network)
    history[-1] |= {
        "transformer": [{"id": village.transformer, "tap_pos": -1}],
        "shunt": [{"id": village.capacitor, "status": 1}],
    }

    calibration = calibrate_network(case, village, history)

    assert (list_findings(calibration), calibration["shunts"]) == ([], [])
    assert {entry["tap_offset"] for entry in calibration["branches"]} == {0}


@pytest.mark.parametrize("is_replaced", [False, True])
@pytest.mark.parametrize(("tap_side", "tap_size"), [(0, 500), (1, 10)])
def test_entry_outlasts_a_tap_step_only_of_the_same_transformer(case, village, tap_side, tap_size, is_replaced):
    village.elements[village.transformer].update(tap_side=tap_side, tap_size=tap_size)
    case.tolerances = {"ratio": 0.003, "calibrated_ratio": 1e-4, "tap_fault": 0}
    true_network = village.change_element(village.transformer, u1=20100)
    calibrate_network(case, village, village.simulate_history(24, true_network))
    model = village.change_element(village.transformer, tap_pos=2, uk=0.04 if is_replaced else 0.06)
    network = apply_snapshot(model, PowerFlow(model).simulate_readings())

    estimate = case.estimate_network(network, "--weights", CALIBRATED)

    assert estimate.find_disagreements(network) == {}
    del estimate.calibration.branches[village.transformer, 0]
    assert (estimate.find_disagreements(network) == {}) == is_replaced


def test_wrong_impedance_is_listed_and_exported(case, village):
    true_network = village.change_element(village.cables[3], r1=0.06, x1=0.036)
    village.elements[village.cables[3]].update(r1=0.04, x1=0.024)
    case.tolerances = {"impedance": 0.1, "resistance": 0}

    calibration = calibrate_network(
        case, village, village.simulate_history(30, true_network), "--corrected-network=new.json"
    )

    assert list_findings(calibration) == [(village.cables[3], "wrong_impedance")]
    exported = read_dataset(case.directory / "new.json")
    assert find_element(exported, village.cables[3])["r1"] == pytest.approx(0.06, rel=0.1)
    for model in (village.dataset, exported):
        assert compute_largest_error(case, model, true_network) < 1e-3


@pytest.mark.parametrize("kind", ["faulty_sensor", "frozen_sensor", "noisy_sensor"])
def test_bad_sensor_is_listed_until_it_is_repaired(case, village, kind):
    history = village.simulate_history(49)
    first_voltage = find_element(history[0], village.meters[4])["u_measured"]
    faults = {
        "faulty_sensor": lambda voltage: 1.04 * voltage,
        "frozen_sensor": lambda _: first_voltage,
        "noisy_sensor": lambda voltage: voltage + 4 * village.rng.normal(),
    }
    change_voltages(history[:29], village.meters[4], faults[kind])

    assert list_findings(calibrate_network(case, village, history[:29])) == [(village.meters[4], kind)]
    case.write_files(village.dataset, history[:1])
    (estimate,) = case.estimate_files(CALIBRATED)
    assert estimate.rejected_sensor_ids == ({village.meters[4]} if kind == "faulty_sensor" else set())
    assert list_findings(calibrate_network(case, village, history)) == []


def list_findings_around_change(case, village, networks):
    """Returns the findings after 60 snapshots of the first true network, and after three windows of the second."""
    history = village.simulate_history(60, networks[0]) + village.simulate_history(18, networks[1])
    return [list_findings(calibrate_network(case, village, history[:count])) for count in (60, 78)]


@pytest.mark.parametrize("order", [1, -1], ids=["repair", "onset"])
def test_finding_follows_an_unreported_tap_change_within_three_windows(case, village, order):
    village.dataset = remove_elements(village.dataset, set(village.meters[2:]))
    for node in 8 * village.nodes:
        village.add_voltage_sensor(node)
    networks = [village.change_element(village.transformer, tap_pos=2), village.dataset]

    findings = list_findings_around_change(case, village, networks[::order])

    assert findings[::order] == [[(village.transformer, "wrong_tap")], []]


def test_finding_of_a_measured_shunt_ends_within_three_windows_of_its_repair(case, village):
    shunt = village.add_element("shunt", node=village.nodes[0], status=1, g1=0, b1=2e-3)
    village.add_power_sensor(shunt)

    findings = list_findings_around_change(case, village, [village.change_element(shunt, status=0), village.dataset])

    assert findings == [[(shunt, "wrong_shunt_status")], []]


def calibrate_constant_errors(case, seed):
    """Writes three further snapshots, and returns the power flow and the calibration's sensor entries."""
    network, rng = case.read_network(), np.random.default_rng(seed)
    true_network = copy.deepcopy(network)
    for line in true_network["line"]:
        line["r1"] *= rng.normal(1, 0.05)
    truth = PowerFlow(true_network)
    exact, offset = truth.simulate_readings(), truth.simulate_readings(rng)
    history = [truth.simulate_readings(rng) for _ in range(51)]
    for update in history:
        for component, readings in update.items():
            for reading, center, constant in zip(readings, exact[component], offset[component], strict=True):
                for name in reading.keys() - {"id"}:
                    error = 0.97 * (constant[name] - center[name]) + 0.2 * (reading[name] - center[name])
                    reading[name] = center[name] + error
    case.write_files(network, history[:48])
    sensors = case.calibrate_files()["sensors"]
    case.write_files(network, history[48:])
    return truth, sensors


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_constant_errors_within_the_stated_sigmas_do_not_narrow_the_error_bars(case, seed):
    generate_minutes(case, 0, 1)
    truth, sensors = calibrate_constant_errors(case, seed)

    estimates = case.estimate_files(CALIBRATED)

    assert all(entry["variance_factor"] >= 1 for entry in sensors)
    for estimate in estimates:
        assert (estimate.suspect_zones, estimate.rejected_sensor_ids) == ([], set())
    coverage, uncalibrated_coverage = (
        np.mean([estimate.compute_normalized_errors(abs(truth.node_voltages)) < 1.96 for estimate in series])
        for series in (estimates, case.estimate_files())
    )
    assert coverage > uncalibrated_coverage - 0.03


@pytest.mark.parametrize("seed", [18, 23])
def test_constant_errors_within_the_stated_sigmas_stay_within_the_calibrated_error_bars(case, seed):
    """Errors of the model give the same mean readings, so the calibration raises the error of these networks."""
    case.generate_files("--scale=0.03", "--snapshots=1", f"--seed={seed}")
    truth, _ = calibrate_constant_errors(case, seed)

    estimates = case.estimate_files(CALIBRATED)

    errors = np.array([estimate.compute_normalized_errors(abs(truth.node_voltages)) for estimate in estimates])
    assert np.mean(errors < 1.96) > 0.95
    assert errors.max() < 4

    def compute_rms_error(estimates):
        magnitudes = [get_node_column(estimate.output, "u_pu") for estimate in estimates]
        return np.sqrt(np.nanmean(np.subtract(magnitudes, abs(truth.node_voltages)) ** 2))

    assert compute_rms_error(estimates) < 2 * compute_rms_error(case.estimate_files())


def test_biases_of_customer_meters_are_not_taken_for_errors_of_the_model(case):
    def generate_biased_minutes(first_minute, count):
        generate_minutes(case, first_minute, count, "--conditions=lines,transformers")
        network, updates = case.read_network(), read_scenarios(case.directory / "updates.json")
        for update in updates:
            for reading in update["sym_voltage_sensor"]:
                reading["u_measured"] *= 1 + 0.004 * np.sin(reading["id"])
        case.write_files(network, updates)

    generate_biased_minutes(0, 48)
    assert case.calibrate_files()["findings"] == []
    generate_biased_minutes(48, 3)

    error, coverage = score_estimates(case, CALIBRATED)

    assert error < score_estimates(case)[0]
    assert coverage > 0.9


def test_calibration_that_makes_its_feeder_suspect_is_replaced(case, village):
    for house in 3 * village.houses:
        village.add_voltage_sensor(house)
    old_network = copy.deepcopy(village.dataset)
    for cable in village.cables:
        find_element(old_network, cable)["r1"] *= 2
    case.tolerances = {"impedance": 0.3, "resistance": 0, "calibrated_impedance": 0}
    old_history, new_history = village.simulate_history(24, old_network), village.simulate_history(18)
    calibrate_network(case, village, old_history)
    case.write_files(village.dataset, new_history[:1])
    assert case.estimate_files(CALIBRATED)[0].suspect_zones != []

    calibrate_network(case, village, old_history + new_history)

    assert compute_largest_error(case, village.dataset, village.dataset) < 1e-3


def test_finding_dates_from_the_start_of_the_fault(case, village):
    history = village.simulate_history(36)
    change_voltages(history[20:], village.meters[4], lambda voltage: 0.9 * voltage)

    (finding,) = calibrate_network(case, village, history)["findings"]

    assert finding["since"] == 20
    assert finding["reported"] == pytest.approx(0.9 * finding["estimated"], rel=0.005)


def test_spikes_and_gaps_are_no_findings(case, village):
    history = village.simulate_history(24)
    change_voltages(history[::7], village.meters[2], lambda voltage: 1.2 * voltage)
    for update in history[::3]:
        del update["sym_power_sensor"][3]

    assert list_findings(calibrate_network(case, village, history)) == []


def test_spike_that_is_held_is_no_finding(case, village):
    history = village.simulate_history(30)
    change_voltages(history[15:], village.meters[2], lambda _: 330)
    case.write_files(village.dataset, history)
    path = case.directory / "updates.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"gridse": {"held": [village.meters[2]]}}))

    assert list_findings(case.calibrate_files()) == []


@pytest.mark.parametrize(("old_position", "new_position"), [(0, 1), (1, 0)])
def test_unreported_tap_step_is_followed_within_three_windows(case, village, old_position, new_position):
    networks = [village.change_element(village.transformer, tap_pos=tap) for tap in (old_position, new_position)]

    calibration = calibrate_network(
        case, village, village.simulate_history(39, networks[0]) + village.simulate_history(18, networks[1])
    )

    assert list_findings(calibration) == [(village.transformer, "wrong_tap")] * new_position
    assert compute_largest_error(case, village.dataset, networks[1]) < 1.5e-3


@pytest.mark.parametrize(("element", "attribute"), [("source", "u_ref"), ("transformer", "u2")])
def test_slow_drift_of_the_voltage_is_not_learned_away(case, village, element, attribute):
    element_id = getattr(village, element)
    values = village.elements[element_id][attribute] * np.linspace(1, 0.97, 61)
    networks = [village.change_element(element_id, **{attribute: value}) for value in values]
    history = [village.simulate_history(1, network)[0] for network in networks]
    calibrate_network(case, village, history[:-1])
    case.write_files(village.dataset, history[-1:])

    (estimate,) = case.estimate_files(CALIBRATED)

    assert abs(get_node_column(estimate.output, "u_pu") - abs(PowerFlow(networks[-1]).node_voltages)).max() < 2e-3
    assert estimate.rejected_sensor_ids == set()


def test_two_meters_that_agree_outvote_the_model(case, village):
    unused_ids = set(village.meters) - {village.meters[2], village.meters[9]}
    village.dataset = remove_elements(village.dataset, unused_ids)
    true_network = village.change_element(village.transformer, tap_pos=2)

    calibration = calibrate_network(case, village, village.simulate_history(24, true_network))

    assert list_findings(calibration) == [(village.transformer, "wrong_tap")]
    assert compute_largest_error(case, village.dataset, true_network) < 2e-3


def test_agreeing_meters_behind_a_bad_joint_make_their_zone_suspect(case, village):
    case.write_files(village.dataset, village.simulate_history(3, village.change_element(village.cables[4], r1=0.08)))
    case.tolerances = {"impedance": 0.12}

    for estimate in case.estimate_files():
        assert estimate.suspect_node_ids >= set(village.houses[5:])


@pytest.mark.parametrize(("cable_index", "resistance"), [(4, 0.08), (7, 0.2), (8, 0.2)], ids=["five", "two", "one"])
@pytest.mark.parametrize("fixed_tolerances", [{}, {"sensor_fault": 0.01}], ids=["learned", "fixed"])
def test_meters_behind_a_bad_joint_are_not_listed(case, village, cable_index, resistance, fixed_tolerances):
    true_network = village.change_element(village.cables[cable_index], r1=resistance)
    case.tolerances = {"impedance": 0.12, **fixed_tolerances}

    calibration = calibrate_network(case, village, village.simulate_history(24, true_network))

    assert {finding["id"] for finding in calibration["findings"]}.isdisjoint(village.meters)


def test_rejected_voltage_does_not_withhold_its_bus_after_the_calibration(case, village):
    """Without that bus's load reading, a sigma above 0.05 pu would withhold it."""
    history = village.simulate_history(25, village.change_element(village.transformer, u2=404))
    change_voltages(history, village.meters[-1], lambda voltage: 0.55 * voltage)
    case.tolerances = {"impedance": 0.12, "ratio": 0.005}
    calibrate_network(case, village, history[:-1])
    house_loads = {load["id"] for load in village.dataset["sym_load"] if load["node"] in village.houses[-3:]}
    missing_ids = {item["id"] for item in village.dataset["sym_power_sensor"] if item["measured_object"] in house_loads}
    history[-1]["sym_power_sensor"] = [
        item for item in history[-1]["sym_power_sensor"] if item["id"] not in missing_ids
    ]
    case.write_files(village.dataset, history[-1:])

    (estimate,) = case.estimate_files(CALIBRATED)

    assert find_element(estimate.output, village.houses[-1])["status"] == "inferred"
    assert estimate.has_magnitude.all()


def test_short_history_and_overwritten_input_are_refused(case, village):
    with pytest.raises(CommandError, match="at least 12 snapshots, got 11"):
        calibrate_network(case, village, village.simulate_history(11))
    with pytest.raises(CommandError, match=r"--corrected-network: \./input\.json is also an input file"):
        case.calibrate_files("--corrected-network=./input.json")
    assert not (case.directory / "calibration.json").exists()


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"gridse_calibration": None}, "expected the output of gridse calibrate"),
        ({"gridse_calibration": 2}, "expected version 1, got 2"),
        ({"tolerances": {"ratio": 7}}, "ratio"),
        ({"buses": [{"id": 1}]}, r"buses\[0\]: systematic_sigma_pu: missing"),
        ({"buses": [{"id": 1, "systematic_sigma_pu": -1}]}, "expected a number from 0 to 1, got -1"),
        ({"shunts": [{"id": 1, "connected": True}] * 2}, "shunts: duplicate id 1"),
    ],
)
@pytest.mark.usefixtures("village")
def test_malformed_calibration_is_refused(case, change, message):
    empty = {"gridse_calibration": 1, "tolerances": {}, "branches": [], "sensors": [], "shunts": [], "buses": []}
    (case.directory / "calibration.json").write_text(json.dumps(empty | change))

    with pytest.raises(CommandError, match=rf"(?s)exited with 2: .*calibration\.json: .*{message}"):
        case.estimate_files(CALIBRATED)


def test_calibration_keeps_the_coverage_under_sparse_metering(case):
    """Only instrument transformers measure the voltage level, and the error that they share stays."""
    options = "--scale=0.1", "--seed=735", "--conditions=field", "--metering=sparse", "--snapshot-step=30"
    case.generate_files(*options, "--snapshots=60")
    case.calibrate_files()
    case.generate_files(*options, "--first-snapshot=1800", "--snapshots=3")

    assert score_estimates(case, CALIBRATED)[1] > 0.9
