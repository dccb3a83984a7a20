"""Estimates feeders that have no voltage reading, and whose voltage level is far from 1 pu."""

import pytest

from gridse_check.case import EXACT_MODEL
from gridse_check.estimate import get_node_column, get_node_voltages
from gridse_check.network_builder import NetworkBuilder
from gridse_check.reference.dataset import apply_update
from gridse_check.simulation import PowerFlow

pytestmark = pytest.mark.parametrize("source_voltage_pu", [0.92, 1.08])


@pytest.fixture(autouse=True)
def declare_exact_model(case):
    case.tolerances = EXACT_MODEL


def build_network(source_voltage_pu, voltage_sigma_pu):
    """Returns three cable feeders with precise, noise-free power readings and one voltage reading, at the source."""
    builder = NetworkBuilder()
    source_node, busbar = builder.add_node(110e3), builder.add_node()
    builder.add_power_sensor(builder.add_source(source_node, u_ref=source_voltage_pu), sigma=10)
    builder.add_voltage_sensor(source_node, voltage_sigma_pu)
    builder.add_transformer(source_node, busbar, rating=40e6)
    for _ in range(3):
        node = busbar
        for _ in range(10):
            parent, node = node, builder.add_node()
            builder.add_line(parent, node, length_km=2)
            builder.add_power_sensor(builder.add_load(node), sigma=10)
    return apply_update(builder.dataset, PowerFlow(builder.dataset).simulate_readings())


# With the larger sigma, the losses and the cables' charging power determine the level.
@pytest.mark.parametrize("voltage_sigma_pu", [1e-5, 1e-2])
def test_one_pass_recovers_the_true_voltages(case, zone_option, source_voltage_pu, voltage_sigma_pu):
    network = build_network(source_voltage_pu, voltage_sigma_pu)

    estimate = case.estimate_network(network, zone_option)

    assert abs(get_node_voltages(estimate.output)) == pytest.approx(abs(PowerFlow(network).node_voltages), abs=1e-4)
    assert estimate.suspect_zones == []


def test_one_pass_has_the_converged_sigmas(case, zone_option, source_voltage_pu):
    network = build_network(source_voltage_pu, voltage_sigma_pu=1e-2)

    sigmas, expected = (
        get_node_column(case.estimate_network(network, zone_option, *arguments).output, "u_sigma_pu")
        for arguments in ([], ["--converge"])
    )

    assert sigmas == pytest.approx(expected, rel=0.02)
