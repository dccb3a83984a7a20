"""The per-phase estimate under noise, field conditions and unreported events."""

import copy
import itertools

import numpy as np
import pytest

import opendss_circuits
from imported_models import BASES, FEEDER, import_model, write_circuit
from phase_cases import PhaseCase, add_noise, convert_to_phases, index_elements, read_document, set_exact_readings

SMALL_SCALE = "--scale=0.015"


@pytest.fixture
def phase_case(run_gridse, tmp_path):
    return PhaseCase(run_gridse, tmp_path)


def generate_preset(phase_case, *options):
    phase_case.run_gridse("generate", "--preset=cuvara", "--three-phase", "--output", phase_case.directory, *options)


def collect_values(estimates, name):
    return np.concatenate([getattr(estimate, name)[estimate.has_value] for estimate in estimates])


def compute_rms_error(estimates):
    return np.sqrt(np.mean(collect_values(estimates, "errors") ** 2))


def generate_half_loaded_network(phase_case, *options):
    """A small unbalanced grid, at half of its specified powers."""
    generate_preset(phase_case, SMALL_SCALE, "--snapshots=0", *options)
    document = read_document(phase_case.directory / "input.json")
    del document["gridse"]["streams"]
    for appliance in document["data"]["sym_load"] + document["data"]["sym_gen"]:
        appliance |= {name: appliance[name] / 2 for name in ("p_specified", "q_specified")}
    return document


@pytest.fixture
def network(phase_case):
    return generate_half_loaded_network(phase_case)


def estimate_event(phase_case, network, true_network, seed, *options):
    truth = phase_case.solve_power_flow(true_network)
    set_exact_readings(network, truth)
    add_noise(network, np.random.default_rng(seed))
    return phase_case.estimate_network(network, truth, *options)


def select_loaded_line(phase_case, network, seed):
    """Returns a copy of the network, and one of its lines that carries load on three phases."""
    flows = index_elements(phase_case.solve_power_flow(network))
    changed = copy.deepcopy(network)
    lines = [line for line in changed["data"]["line"] if min(power or 0 for power in flows[line["id"]]["s_from"]) > 5e3]
    return changed, lines[np.random.default_rng(seed).integers(len(lines))]


def keep_tenth_of_voltmeters(network, seed):
    """Keeps all phasor sensors."""
    random = np.random.default_rng(seed)
    sensors = network["data"]["asym_voltage_sensor"]
    sensors[:] = [sensor for sensor in sensors if any(sensor["u_angle_measured"] or []) or random.random() < 0.1]


def estimate_open_conductors(phase_case, network, open_conductors, seed):
    true_network, line = select_loaded_line(phase_case, network, seed)
    wiring = {"terminals": [[1, 2, 3], [1, 2, 3]], "open": [open_conductors, []]}
    true_network["gridse"]["wiring"][str(line["id"])] = wiring
    return estimate_event(phase_case, network, true_network, seed), line


def estimate_bad_joint(phase_case, network, seed):
    """The joint drops 0.03 pu in the wire with the largest current, and has the same resistance in the others."""
    true_network, line = select_loaded_line(phase_case, network, seed)
    flows = index_elements(phase_case.solve_power_flow(network))
    resistance = 0.03 * max(flows[line["from_node"]]["u"]) / max(flows[line["id"]]["i_from"])
    line |= {name: line[name] + resistance for name in ("r1", "r0")}
    return estimate_event(phase_case, network, true_network, seed)


def test_error_is_close_to_that_of_centralized_least_squares(phase_case):
    generate_preset(phase_case, "--scale=0.1", "--snapshots=3", "--snapshot-step=200")
    centralized = phase_case.estimate_generated("--converge", "--keep-bad-data")
    assert compute_rms_error(phase_case.estimate_generated()) < 1.1 * compute_rms_error(centralized)


@pytest.mark.parametrize(("scale", "seed"), [(0.05, 3), (0.2, 3)])
def test_symmetric_readings_of_a_balanced_network_show_no_unbalance(phase_case, case, scale, seed):
    """With voltmeters only at the sources, little more than the prior of their unbalance relates the phases."""
    case.generate_files(f"--scale={scale}", f"--seed={seed}", "--snapshots=1")
    (snapshot,) = case.iterate_generated_snapshots()
    dataset = {component: rows for component, rows in snapshot.dataset.items() if "current_sensor" not in component}
    dataset["sym_voltage_sensor"] = [
        {key: value for key, value in sensor.items() if key != "u_angle_measured"}
        for sensor in dataset["sym_voltage_sensor"]
        if sensor["measured_object"] in {source["node"] for source in dataset["source"]}
    ]
    for shunt in dataset.get("shunt", []):
        shunt |= {"g0": shunt["g1"], "b0": shunt["b1"]}
    for transformer in dataset["transformer"]:
        transformer |= {"winding_from": 1, "winding_to": 1, "clock": 0}
    network = convert_to_phases(dataset, has_symmetric_sensors=True)

    estimate = phase_case.estimate_network(network, phase_case.solve_power_flow(network))

    assert np.sqrt(np.mean(np.var(estimate.magnitudes, axis=1))) < 1.5e-4
    assert not estimate.is_suspect.any()


@pytest.mark.parametrize("seed", [11, 12])
def test_field_conditions(phase_case, seed):
    options = ("--scale=0.1", "--snapshots=3", "--snapshot-step=200", "--conditions=field", f"--seed={seed}")
    generate_preset(phase_case, *options)
    estimates = phase_case.estimate_generated()
    errors, sigmas, values, truths = (
        collect_values(estimates, name) for name in ("errors", "sigmas", "magnitudes", "true_magnitudes")
    )
    assert 0.9 < np.mean(errors < 1.96 * sigmas) < 0.99
    assert collect_values(estimates, "is_suspect").mean() <= 0.02
    assert np.mean(abs(values - 1)[abs(truths - 1) > 0.055] > 0.05) >= 0.98


def test_many_closed_ties_make_few_zones_suspect(phase_case):
    generate_preset(phase_case, "--scale=0.05", "--snapshots=1", "--conditions=field", "--meshing=dense", "--seed=904")
    assert collect_values(phase_case.estimate_generated(), "is_suspect").mean() <= 0.02


@pytest.mark.parametrize("addition", ["FOUR_WIRES", "OTHER_BASE_FREQUENCY"])
def test_missing_readings_behind_a_delta_winding_contradict_nothing(phase_case, gridse_binary, tmp_path, addition):
    """The winding's currents are uncertain, and their sum is exact."""
    circuit = write_circuit(tmp_path, FEEDER + getattr(opendss_circuits, addition) + BASES)
    network = phase_case.add_sensors(import_model(gridse_binary, circuit, tmp_path).path, "--seed=1")
    truth = phase_case.solve_power_flow(network)
    random = np.random.default_rng(1)
    set_exact_readings(network, truth)
    add_noise(network, random)
    for sensor in network["data"]["asym_power_sensor"] + network["data"]["asym_voltage_sensor"]:
        name = "u_measured" if "u_sigma" in sensor else "p_measured"
        sensor[name] = [value if value is None or random.random() > 0.35 else None for value in sensor[name]]
    estimate = phase_case.estimate_network(network, truth, "--zone-size=1")
    assert not estimate.is_suspect.any()
    assert estimate.count_misleading_values() == 0


def test_gross_error_is_rejected_on_its_own_phase(phase_case, network):
    truth = phase_case.solve_power_flow(network)
    set_exact_readings(network, truth)
    sensor = [sensor for sensor in network["data"]["asym_voltage_sensor"] if None not in sensor["u_measured"]][20]
    sensor["u_measured"][1] *= 1.08
    estimate = phase_case.estimate_network(network, truth)
    assert estimate.get_rejected_channels() == {(sensor["id"], 2)}
    assert estimate.errors[estimate.has_value].max() < 1e-4


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("open_conductors", [[2], [1, 2, 3]], ids=["one_phase", "all_phases"])
def test_unreported_opening_misleads_nobody(phase_case, network, open_conductors, seed):
    estimate, line = estimate_open_conductors(phase_case, network, open_conductors, seed)
    assert estimate.is_suspect[estimate.node_ids == line["to_node"]].all()
    assert estimate.count_misleading_values() == 0


@pytest.mark.parametrize("seed", [1, 9, 18])
def test_outage_of_one_metered_load_in_each_phase_is_suspect(phase_case, network, seed):
    keep_tenth_of_voltmeters(network, seed)
    estimate, line = estimate_open_conductors(phase_case, network, [1, 2, 3], seed)
    assert estimate.is_suspect[estimate.node_ids == line["to_node"]].all()
    assert estimate.count_misleading_values() == 0


def test_open_phase_is_not_learned_as_a_tolerance(phase_case, network):
    keep_tenth_of_voltmeters(network, seed=8)
    estimate, _ = estimate_open_conductors(phase_case, network, [1], seed=8)
    assert estimate.report["tolerances"]["instrument"] < 0.005
    assert estimate.count_misleading_values() == 0


@pytest.mark.parametrize("seed", [1, 3, 12, 16, 17, 31])
def test_open_phase_above_load_meters_misleads_nobody(phase_case, network, seed):
    keep_tenth_of_voltmeters(network, seed)
    estimate, _ = estimate_open_conductors(phase_case, network, [1], seed)
    assert estimate.count_misleading_values() == 0


def test_open_phase_leaves_no_misleading_value_beside_its_suspect_zones(phase_case, network):
    keep_tenth_of_voltmeters(network, seed=41)
    estimate, _ = estimate_open_conductors(phase_case, network, [1], seed=41)
    assert estimate.count_misleading_values() == 0


def test_error_bars_cover_a_busbar_that_a_joint_in_another_feeder_distorts(phase_case, network):
    assert estimate_bad_joint(phase_case, network, seed=30).count_misleading_values() == 0


def estimate_joint_in_sparse_network(phase_case, seed):
    network = generate_half_loaded_network(phase_case, f"--seed={seed}")
    keep_tenth_of_voltmeters(network, seed)
    return estimate_bad_joint(phase_case, network, seed)


@pytest.mark.parametrize("seed", [704, 798, 846, 996, 998, 1085])
def test_error_bars_cover_a_substation_that_a_joint_in_another_one_distorts(phase_case, seed):
    assert estimate_joint_in_sparse_network(phase_case, seed).count_misleading_values() == 0


def test_joint_is_not_learned_as_a_tolerance(phase_case):
    estimate = estimate_joint_in_sparse_network(phase_case, seed=966)
    assert estimate.report["tolerances"]["instrument"] < 0.005
    assert estimate.count_misleading_values() == 0


@pytest.mark.parametrize("seed", [779, 923, 997, 1003, 1052])
def test_error_bars_cover_a_joint_that_reads_like_a_wrong_tap(phase_case, seed):
    assert estimate_joint_in_sparse_network(phase_case, seed).count_misleading_values() == 0


@pytest.mark.parametrize("seed", [734, 766, 788, 832, 1086])
def test_error_bars_of_each_phase_cover_the_largest_drop_of_a_joint(phase_case, seed):
    assert estimate_joint_in_sparse_network(phase_case, seed).count_misleading_values() == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K110: the error bars omit events that no sensor shows")
def test_error_bars_cover_a_joint_above_no_voltage_sensor(phase_case):
    assert estimate_joint_in_sparse_network(phase_case, seed=700).count_misleading_values() == 0


def test_error_bars_cover_both_coils_that_a_possibly_open_phase_lowers(phase_case):
    network = generate_half_loaded_network(phase_case, "--seed=788")
    keep_tenth_of_voltmeters(network, seed=788)
    estimate, _ = estimate_open_conductors(phase_case, network, [1], seed=788)
    assert estimate.count_misleading_values() == 0


@pytest.mark.parametrize("seed", [12, 15, 21, 25, 29, 112, 133, 152, 154])
def test_error_bars_of_all_phases_cover_a_joint_above_a_rejected_voltage(phase_case, network, seed):
    keep_tenth_of_voltmeters(network, seed)
    estimate = estimate_bad_joint(phase_case, network, seed)
    assert estimate.get_rejected_channels()
    assert estimate.count_misleading_values() == 0


@pytest.mark.parametrize("order", [[1, 2, 0], [1, 0, 2], [2, None, None]], ids=["rotated", "swapped", "single"])
def test_wrong_phase_label_is_named(phase_case, network, order):
    truth = phase_case.solve_power_flow(network)
    set_exact_readings(network, truth)
    add_noise(network, np.random.default_rng(1))
    sensor = max(
        (sensor for sensor in network["data"]["asym_voltage_sensor"] if None not in sensor["u_measured"]),
        key=lambda sensor: (
            min(abs(sensor["u_measured"][0] - value) for value in sensor["u_measured"][1:]) / sensor["u_sigma"]
        ),
    )
    sensor["u_measured"] = [None if phase is None else sensor["u_measured"][phase] for phase in order]
    estimate = phase_case.estimate_network(network, truth)
    labels = {
        cause["id"]: cause["probability"] for cause in estimate.report["causes"] if cause["kind"] == "phase_label"
    }
    assert labels.keys() == {sensor["id"]}
    assert labels[sensor["id"]] > (0.2 if None in order else 0.5)  # a single value may also be a sensor fault
    assert estimate.count_misleading_values() == 0


def test_common_error_of_a_voltage_sensor_is_rejected_in_all_phases(phase_case, network):
    truth = phase_case.solve_power_flow(network)
    set_exact_readings(network, truth)
    add_noise(network, np.random.default_rng(1))
    sensor = next(sensor for sensor in network["data"]["asym_voltage_sensor"] if None not in sensor["u_measured"])
    sensor["u_measured"] = [value * 1.08 for value in sensor["u_measured"]]
    estimate = phase_case.estimate_network(network, truth)
    assert estimate.get_rejected_channels() == {(sensor["id"], phase) for phase in (1, 2, 3)}
    assert estimate.count_misleading_values() == 0


def test_lateral_on_another_phase_misleads_nobody(phase_case, network):
    flows = index_elements(phase_case.solve_power_flow(network))
    wirings = network["gridse"]["wiring"]
    line_ids = [
        line["id"]
        for line in network["data"]["line"]
        if flows[line["id"]]["s_from"].count(None) == 2 and None not in flows[line["from_node"]]["u"]
    ]
    named_count = 0
    for line_id in line_ids[:8]:
        true_network = copy.deepcopy(network)
        [[phase], _] = wirings[str(line_id)]["terminals"]
        true_network["gridse"]["wiring"][str(line_id)]["terminals"][0] = [phase % 3 + 1]
        estimate = estimate_event(phase_case, network, true_network, seed=1)
        assert estimate.count_misleading_values() == 0
        named_count += line_id in estimate.get_named_ids()
    assert named_count >= 4


def build_ring_circuit(bus_count):
    """Returns two feeders of one busbar, with single-phase loads and a closed tie between their ends."""
    commands = [FEEDER.partition("new line.trunk")[0]]
    for feeder in "ab":
        buses = ["head", *(f"{feeder}{number}" for number in range(1, bus_count + 1))]
        for number, (parent, bus) in enumerate(itertools.pairwise(buses), 1):
            phase = number % 3 + 1
            commands.append(f"new line.{bus} bus1={parent} bus2={bus} linecode=three length=0.7 units=km")
            commands.append(f"new load.{bus} bus1={bus}.{phase} phases=1 kv=7.2 kw={120 + 60 * phase} kvar=60")
    commands.append(f"new line.tie bus1=a{bus_count} bus2=b{bus_count} linecode=three length=0.7 units=km")
    return "\n".join([*commands, BASES])


def test_opening_of_a_ring_of_two_feeders_misleads_nobody(phase_case, gridse_binary, tmp_path):
    model = import_model(gridse_binary, write_circuit(tmp_path, build_ring_circuit(10)), tmp_path)
    network = phase_case.add_sensors(model.path, "--seed=77")
    true_network = copy.deepcopy(network)
    index_elements(true_network["data"])[model.get_id("Line.a10")]["from_status"] = 0
    truth = phase_case.solve_power_flow(true_network)
    set_exact_readings(network, truth)
    estimate = phase_case.estimate_network(network, truth, "--zone-size=6")
    assert estimate.count_misleading_values() == 0
    assert model.get_id("Line.a10") in estimate.get_named_ids()


@pytest.mark.parametrize(
    ("seed", "line"),
    [(701, "b5"), (704, "b4"), (704, "b5"), (707, "a7"), (711, "a8"), (734, "a7"), (768, "b5"), (892, "b4")],
)
def test_opening_of_a_ring_with_noisy_readings_misleads_nobody(phase_case, gridse_binary, tmp_path, seed, line):
    model = import_model(gridse_binary, write_circuit(tmp_path, build_ring_circuit(10)), tmp_path)
    network = phase_case.add_sensors(model.path, f"--seed={seed}")
    true_network = copy.deepcopy(network)
    index_elements(true_network["data"])[model.get_id(f"Line.{line}")]["from_status"] = 0
    assert estimate_event(phase_case, network, true_network, seed, "--zone-size=6").count_misleading_values() == 0


def test_wrong_tap_is_named(phase_case, network):
    true_network = copy.deepcopy(network)
    transformer = max(
        (element for element in true_network["data"]["transformer"] if element["u2"] < 1000),
        key=lambda element: element["sn"],
    )
    transformer["tap_pos"] += 1 if transformer["tap_pos"] < max(transformer["tap_min"], transformer["tap_max"]) else -1
    estimate = estimate_event(phase_case, network, true_network, seed=1)
    assert transformer["id"] in estimate.get_named_ids()
    assert estimate.count_misleading_values() == 0
