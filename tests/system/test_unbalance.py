"""The balanced estimate of an unbalanced feeder, whose phase voltages come from power-grid-model's power flow."""

from itertools import pairwise

import numpy as np
import pytest
from power_grid_model import PowerGridModel
from power_grid_model.utils import json_deserialize

from gridse_check.network_builder import NetworkBuilder

METER_SIGMA_PU = 0.002
PHASE_VOLTAGE = 400 / np.sqrt(3)
UNBALANCED_SHARES = 0.6, 0.3, 0.1


def simulate_feeder(case, phase_shares, has_single_phase_meters):
    """Returns a 400 V chain with a power and a voltage meter at each load, and its magnitudes by node and phase."""
    rng, builder = np.random.default_rng(1), NetworkBuilder()
    nodes = [builder.add_node(400) for _ in range(13)]
    builder.add_source(nodes[0])
    for from_node, to_node in pairwise(nodes):
        builder.add_line(from_node, to_node, 0.03, r0=0.018, x0=0.01, c0=0, tan0=0, i_n=400)
        powers = 9e3 * np.array(phase_shares)
        builder.add_element(
            "asym_load", node=to_node, status=1, type=0, p_specified=list(powers), q_specified=list(0.3 * powers)
        )
    case.write_files(builder.dataset)
    model = PowerGridModel(json_deserialize((case.directory / "input.json").read_text()))
    truth = model.calculate_power_flow(symmetric=False)
    for load in truth["asym_load"]:
        builder.elements[builder.add_power_sensor(int(load["id"]), 100)].update(
            measured_terminal_type=4, p_measured=load["p"].sum(), q_measured=load["q"].sum()
        )
    for index, node in enumerate(truth["node"]):
        values = node["u"] + rng.normal(0, METER_SIGMA_PU * PHASE_VOLTAGE, 3)
        is_partial = has_single_phase_meters and index > 0
        builder.add_element(
            "asym_voltage_sensor",
            measured_object=int(node["id"]),
            u_sigma=METER_SIGMA_PU * PHASE_VOLTAGE,
            u_measured=[None if is_partial and phase != index % 3 else value for phase, value in enumerate(values)],
        )
    return builder.dataset, truth["node"]["u_pu"]


@pytest.mark.parametrize("has_single_phase_meters", [False, True])
def test_zone_whose_meters_show_an_unbalance_says_so_and_rejects_none(case, has_single_phase_meters):
    network, magnitudes = simulate_feeder(case, UNBALANCED_SHARES, has_single_phase_meters)
    assert np.ptp(magnitudes[-1]) > 0.04

    estimate = case.estimate_network(network, "--zone-size=4")

    assert estimate.rejected_sensor_ids == set()
    assert {zone["suspect_reason"] for zone in estimate.suspect_zones} == {"unbalance"}
    assert network["node"][-1]["id"] in estimate.suspect_node_ids
    assert estimate.compute_normalized_errors(magnitudes.mean(axis=1)).max() < 4


@pytest.mark.parametrize("has_single_phase_meters", [False, True])
def test_per_phase_meters_of_a_balanced_feeder_leave_no_zone_suspect(case, has_single_phase_meters):
    network, _ = simulate_feeder(case, [1 / 3] * 3, has_single_phase_meters)

    estimate = case.estimate_network(network, "--zone-size=4")

    assert (estimate.suspect_zones, estimate.rejected_sensor_ids) == ([], set())
