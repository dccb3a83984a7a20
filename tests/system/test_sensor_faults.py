"""The error bars cover a sensor that is wrong in all its phases, and the loadings cover a listed fault."""

import numpy as np
import pytest

from gridse_check.reference.dataset import apply_update
from gridse_check.simulation import PowerFlow
from phase_cases import PhaseCase, add_noise, read_document, set_exact_readings
from small_networks import Feeder, find_element


@pytest.mark.parametrize("gain", [0.93, 1, 1.06])
def test_phases_of_the_only_voltmeter_do_not_confirm_each_other(run_gridse, case, gain):
    feeder, phase_case = Feeder(6), PhaseCase(run_gridse, case.directory)
    for line in feeder.lines:
        feeder.elements[line] |= {"r0": 0.6, "x0": 0.4, "c0": 3e-7, "tan0": 0}
    feeder.add_element("asym_voltage_sensor", measured_object=feeder.nodes[0], u_sigma=25, u_measured=[11547] * 3)
    for load in feeder.loads.values():
        feeder.add_element("asym_power_sensor", measured_object=load, measured_terminal_type=4, power_sigma=2e3)
    case.write_files(feeder.dataset)
    network = read_document(case.directory / "input.json") | {"gridse": {"three_phase": True}}
    truth = phase_case.solve_power_flow(network)
    set_exact_readings(network, truth)
    add_noise(network, np.random.default_rng(1))
    (sensor,) = network["data"]["asym_voltage_sensor"]
    sensor["u_measured"] = [gain * value for value in sensor["u_measured"]]

    estimate = phase_case.estimate_network(network, truth)

    assert estimate.has_value.all()
    assert not estimate.is_suspect.any()
    assert estimate.count_misleading_values() == 0
    balanced_sigma = 2 * np.hypot(0.05, 1.02 * gain - 1) / 4.5
    np.testing.assert_allclose(estimate.sigmas, balanced_sigma, rtol=0.15)


@pytest.mark.parametrize("gain", [0, 0.5])
def test_loadings_cover_a_listed_fault_of_a_flow_sensor(case, gain):
    feeder = Feeder(30)
    feeder.add_voltage_sensor(feeder.nodes[0], 0.002)
    for line in feeder.lines:
        feeder.elements[line] |= {"i_n": 400, "r1": 0.05, "x1": 0.03}
    sensors = [feeder.add_power_sensor(feeder.lines[index], 2e4) for index in (0, 10, 13)]
    network = apply_update(feeder.dataset, PowerFlow(feeder.dataset).simulate_readings())
    good = case.estimate_network(network)
    for key in ("p_measured", "q_measured"):
        find_element(network, sensors[2])[key] *= gain

    estimate = case.estimate_network(network)

    assert sensors[2] in {cause["id"] for cause in estimate.report["causes"]}
    assert good.elements[feeder.lines[13]]["loading_sigma"] < 0.01
    for line in (feeder.lines[index] for index in (0, 10, 13)):
        error = abs(estimate.elements[line]["loading"] - good.elements[line]["loading"])
        assert error < max(6 * estimate.elements[line]["loading_sigma"], 0.05)
